"""Changing a port's host keeps its connections."""

import time
from collections.abc import Callable
from dataclasses import dataclass

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant, Vm, assert_dropped
from support.waiting import wait_until

# For this long, the old host passes packets on to the new one.
REDIRECT_PERIOD = 2.0


@dataclass
class Pair:
    """No rule lets the server open a connection, so its packets pass only on migrated entries."""

    client: Vm
    server: Vm
    rule_id: str
    connections: list[Connection]

    def wait_until_flowing(self) -> None:
        for connection in self.connections:
            connection.wait_until_flowing()


@pytest.fixture
def pair(tenant: Tenant) -> Pair:
    server_group = tenant.create_security_group(allow_egress=False)
    rule_id = tenant.create_rule(server_group)
    client, server = tenant.create_vm(0, [tenant.create_security_group()]), tenant.create_vm(1, [server_group])
    connections = [Connection(client, server, protocol).open() for protocol in ["tcp"] * 40 + ["udp"] * 10]
    return Pair(client, server, rule_id, connections)


def test_either_end_moves_onto_and_off_the_other_ends_host(tenant: Tenant, pair: Pair) -> None:
    for vm, host_index in ((pair.server, 2), (pair.client, 3), (pair.client, 2), (pair.server, 1), (pair.client, 0)):
        tenant.migrate_vm(vm, host_index)
        pair.wait_until_flowing()


@pytest.mark.parametrize("client_host, server_host", [(2, 3), (1, 0), (2, 2)])
def test_both_ends_move_at_once(tenant: Tenant, pair: Pair, client_host: int, server_host: int) -> None:
    tenant.migrate_vms((pair.client, client_host), (pair.server, server_host))
    pair.wait_until_flowing()


def test_idle_connections_survive_two_moves_and_two_wipes(tenant: Tenant, pair: Pair) -> None:
    tenant.migrate_vms((pair.client, 2), (pair.server, 3))
    tenant.migrate_vms((pair.client, 1), (pair.server, 2))
    time.sleep(REDIRECT_PERIOD + 0.5)
    tenant.cluster.restart_nodes("switch-1", "switch-2", wipe=True)
    pair.wait_until_flowing()
    tenant.cluster.wait_until_healthy("switch-1", "switch-2")


def test_old_host_no_longer_accepts_the_ports_packets(tenant: Tenant, pair: Pair) -> None:
    old_vm_link = pair.client.vm_link
    tenant.migrate_vm(pair.client, 2)
    pair.client.vm_link = old_vm_link
    assert_dropped(pair.client, pair.server, pair.connections[0].build_packet(from_client=True))


def test_blocked_connection_stays_blocked_after_a_move(tenant: Tenant, pair: Pair) -> None:
    tenant.delete_rule(pair.rule_id)
    tenant.migrate_vms((pair.client, 2), (pair.server, 3))
    pair.connections[0].assert_blocked()
    pair.connections[-1].assert_blocked()


def test_a_redirected_packet_is_not_overtaken(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    tenant.cluster.wait_until_replicated()
    first_packet = connection.build_packet(from_client=True)
    with tenant.cluster.keep_paused("switch-1"):
        connection.client.send(first_packet)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
    assert not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet"


def test_a_packet_from_the_senders_previous_host_is_not_overtaken(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    tenant = Tenant(cluster)
    cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    cluster.wait_until_replicated()
    time.sleep(1.5)  # For the background write of switch-0's policy cache.
    packets = [connection.build_packet(from_client=True) for _ in range(2)]
    cluster.kill_nodes("switch-0")
    connection.client.send(packets[0])
    cluster.admin.update_resource("port", connection.client.id, **{"binding:host_id": "host-2"})
    connection.client.vm_link = cluster.get_node("switch-2")["vm_link"]
    time.sleep(0.05)  # Waiting for the commit would outlast the lease of packets[0].
    connection.client.send(packets[1])
    cluster.start_nodes("switch-0")
    indexes = [packets.index(packet.data) for packet in connection.server.receive_all(1)]
    assert indexes == sorted(indexes)
