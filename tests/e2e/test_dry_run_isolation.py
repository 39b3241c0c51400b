"""What a dry run costs other projects."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant


def test_dry_run_that_names_large_shared_groups_spares_the_sequencer(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    addresses = [f"10.{index >> 8}.{index & 0xff}.0/24" for index in range(1 << 16)]
    shared_ids = [cluster.admin.call("POST", "/v2.0/address-groups?fields=id", {
        "address_group": {"shared": True, "addresses": addresses}})["address_group"]["id"] for _ in range(6)]
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])).open()

    def get_sequencer_seconds() -> float:
        return sum(cluster.fetch_metrics(name)["epochwall_controller_turn_seconds_sum"]
                   for name in cluster.get_node_names("controller"))

    def measure_dry_run(field: str, remotes: list[str]) -> float:
        rules = [{"security_group_id": group_id, "direction": "ingress", "action": "deny", field: remote}
                 for remote in remotes]
        initial_seconds = get_sequencer_seconds()
        result = cluster.admin.call("POST", "/v1/transactions?dry_run=true", {"operations": [
            {"method": "POST", "path": "/v2.0/security-group-rules", "body": {"security_group_rules": rules}}]})
        assert result["denied_connection_count"] == 1
        return get_sequencer_seconds() - initial_seconds

    # Exporting the groups on that thread takes about 100 times as long. The minimum excludes preemptions.
    prefixes = [f"10.0.0.0/{length}" for length in range(8, 14)]
    assert (min(measure_dry_run("remote_address_group_id", shared_ids) for _ in range(5)) <
            20 * min(measure_dry_run("remote_ip_prefix", prefixes) for _ in range(5)))
