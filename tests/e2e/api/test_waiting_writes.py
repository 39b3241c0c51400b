"""A write that asks to wait for its enforcement."""

from collections.abc import Callable

from support.api import Response
from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.vm import Tenant

WAIT_HEADERS = {"X-Epochwall-Wait": "enforced"}


def get_host_counts(response: Response) -> tuple[int, int]:
    return int(response.headers["X-Epochwall-Host-Count"]), int(response.headers["X-Epochwall-Fenced-Host-Count"])


def test_the_response_follows_enforcement_or_fencing(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(0, [group_id])
    cluster.wait_until_switches_recovered()
    rule = {"security_group_rule": {"security_group_id": group_id, "direction": "ingress"}}
    refusal = tenant.api.request("POST", "/v2.0/security-group-rules", rule, {"X-Epochwall-Wait": "yes"})
    assert refusal.status == 400 and "X-Epochwall-Wait" in str(refusal.body)

    headers = {**WAIT_HEADERS, "Idempotency-Key": "create"}
    for url in cluster.admin.urls:  # The later requests are replays, and two of the controllers forward them.
        response = tenant.api.send("POST", "/v2.0/security-group-rules", rule, headers, url=url)
        assert (response.status, get_host_counts(response)) == (201, (1, 0))
    connection = Connection(client, server).open()
    conflict = tenant.api.request("POST", "/v2.0/security-group-rules", rule, WAIT_HEADERS)
    assert conflict.status == 409 and "X-Epochwall-Host-Count" not in conflict.headers

    with private_network.partition(cluster, ["switch-0"], cluster.get_node_names("relay")):
        path = f"/v2.0/security-group-rules/{response.body['security_group_rule']['id']}"
        response = tenant.api.request("DELETE", path, None, WAIT_HEADERS)
        assert (response.status, get_host_counts(response)) == (204, (1, 1))
        assert not connection.try_send(from_client=True)
