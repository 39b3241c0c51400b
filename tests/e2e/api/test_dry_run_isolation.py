"""Dry runs whose queries are built and sent beside other projects' edits."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant


def test_dry_run_sends_large_shared_groups_to_the_switches(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    addresses = [f"10.{index >> 8}.{index & 0xff}.0/24" for index in range(1 << 16)]
    shared_ids = [cluster.admin.call("POST", "/v2.0/address-groups?fields=id", {
        "address_group": {"shared": True, "addresses": addresses}})["address_group"]["id"] for _ in range(2)]
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])).open()
    rules = [{"security_group_id": group_id, "direction": "ingress", "action": "deny",
              "remote_address_group_id": shared_id} for shared_id in shared_ids]
    result = tenant.api.call("POST", "/v1/transactions?dry_run=true", {"operations": [
        {"method": "POST", "path": "/v2.0/security-group-rules", "body": {"security_group_rules": rules}}]})
    assert (result["denied_connection_count"], result["unanswered_hosts"]) == (1, [])
