"""Known issues of packet order."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.network import PrivateNetwork
from support.packets import build_udp
from support.programs import BUILD_DIRECTORY
from support.traffic import BackgroundTask
from support.vm import Tenant, Vm
from support.waiting import wait_until


def send_into_tunnel(cluster: Cluster, connection: Connection) -> bytes:
    """Return the client's next packet once switch-0 has forwarded it, so that no later edit changes its route."""
    metric = "epochwall_switch_forwarded_packets_total"
    initial_count = cluster.fetch_metrics("switch-0")[metric]
    packet = connection.build_packet(from_client=True)
    connection.client.send(packet)
    wait_until(lambda: cluster.fetch_metrics("switch-0")[metric] > initial_count, "switch-0 has forwarded the packet")
    return packet


@intermittent_known_issue
def test_a_packet_is_not_overtaken_during_two_migrations(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(5))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    tenant.cluster.wait_until_replicated()
    with tenant.cluster.keep_paused("switch-1"):
        first_packet = send_into_tunnel(tenant.cluster, connection)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
        tenant.migrate_vm(connection.server, 1)
    check_promise(not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet")


def open_udp_flows(client: Vm, server: Vm, flow_count: int) -> None:
    for start in range(0, flow_count, 64):
        packets = [build_udp(client.address, server.address, 1024 + start + offset, 53) for offset in range(64)]
        client.send_burst(packets)
        server.is_received(packets[-1], 0.01)


@pytest.mark.parametrize("trigger", ["restart", "many_flows", pytest.param("wipe", marks=known_issue)])
def test_a_packet_is_not_overtaken_after_the_order_record_is_lost(
        start_cluster: Callable[..., Cluster], trigger: str) -> None:
    tenant = Tenant(start_cluster(5))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    tenant.cluster.wait_until_replicated()
    with tenant.cluster.keep_paused("switch-1"):
        first_packet = send_into_tunnel(tenant.cluster, connection)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
        if trigger in ("restart", "wipe"):
            tenant.cluster.restart_nodes("switch-2", wipe=trigger == "wipe")
            tenant.cluster.wait_until_healthy("switch-2")
        else:
            open_udp_flows(connection.client, connection.server, 64_000)
    check_promise(not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet")


def test_a_cut_off_sender_loses_no_packet_in_its_upgrade(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(4, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "switch-2")
    cluster.wait_until_replicated()
    time.sleep(1.5)  # For the background write of switch-0's policy cache.
    private_network.cut_links(cluster, ["switch-0"], cluster.get_node_names("relay"))
    tenant.migrate_vm(connection.server, 2)
    time.sleep(1.5)  # The interval between switch-2's route announcements grows to 640 ms.
    wait_until(lambda: connection.try_send(from_client=True), "a packet reaches the new host")

    def count_overtaken_packets() -> float:
        return sum(value for name, value in cluster.fetch_metrics("switch-2").items() if '"overtaken"' in name)

    initial_count = count_overtaken_packets()
    with BackgroundTask(lambda: connection.client.send(connection.build_packet(from_client=True)), 0.005):
        cluster.restart_nodes("switch-0")
        time.sleep(2)
    drop_count = count_overtaken_packets() - initial_count
    assert drop_count == 0, f"switch-2 dropped {drop_count} packets as overtaken"
