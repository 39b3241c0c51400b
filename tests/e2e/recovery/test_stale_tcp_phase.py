"""A former host's replica must not shorten the timeout of a connection that has since been established."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.packets import ACK, SYN
from support.vm import Tenant
from support.waiting import wait_until


def test_an_established_connection_gets_no_handshake_timeout_after_two_evacuations(
        start_cluster: Callable[..., Cluster]) -> None:
    def migrate_client(host_index: int) -> None:
        cluster.admin.update_resource("port", client.id, **{"binding:host_id": f"host-{host_index}"})
        client.vm_link = cluster.get_node(f"switch-{host_index}")["vm_link"]

    def list_states() -> list[str]:
        connections = tenant.api.call("GET", "/v1/connections")["connections"]
        return [each["state"] for each in connections if each["host_id"] == "host-2"]

    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(3, [group_id])
    cluster.wait_until_switches_recovered()
    connection = Connection(client, server)
    connection.assert_delivered(True, SYN)
    connection.assert_delivered(False, SYN | ACK)
    cluster.wait_until_replicated()

    cluster.kill_nodes("switch-0")
    migrate_client(1)
    connection.wait_until_flowing()
    cluster.kill_nodes("switch-1")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    migrate_client(2)
    states = wait_until(list_states, "host-2 has restored the entry")
    assert states == ["established"]
