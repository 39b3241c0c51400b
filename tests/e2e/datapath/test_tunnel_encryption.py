"""What an observer of the underlay can read and replay."""

import socket
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.network import PrivateNetwork
from support.packets import pack_addresses
from support.traffic import Traffic
from support.tunnel import capture_tunnel
from support.vm import Tenant, assert_delivered


def test_a_new_cluster_sends_no_cleartext_and_repeats_no_nonce(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    with capture_tunnel() as capture:
        cluster = start_cluster(4, "--workers", 2)
        connection = open_replicated_connection(Tenant(cluster), 1)
        cluster.copy_state("switch-0", tmp_path / "state")

        def start_with_old_state() -> None:
            cluster.kill_nodes("switch-0")
            cluster.replace_state("switch-0", tmp_path / "state")
            cluster.start_nodes("switch-0")

        restarts: list[Callable[[], object]] = [
            lambda: cluster.restart_nodes("switch-0"), lambda: cluster.run_command("node", "restart", "switch-0"),
            start_with_old_state, lambda: cluster.restart_nodes("switch-0", wipe=True), start_with_old_state]
        for restart in restarts:
            restart()
            connection.wait_until_flowing()
        datagrams = capture.read_datagrams()

    assert not any(datagram.has_previous_format for datagram in datagrams)
    for secret in b"packet-0", pack_addresses(*connection.addresses):
        assert not any(secret in datagram.data for datagram in datagrams)
        assert any(secret in datagram.decrypt_packet(cluster) for datagram in datagrams if datagram.has_packet)
    assert len({datagram.key_and_sequence for datagram in datagrams}) == len(datagrams)
    sessions = {datagram.data[12:18] for datagram in datagrams
                if datagram.source_address == cluster.get_node("switch-0")["address"]}
    assert len(sessions) > len(restarts)


def test_a_replayed_datagram_is_not_delivered_by_any_worker(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--workers", 4)
    connection = open_replicated_connection(Tenant(cluster), 1)
    with capture_tunnel() as capture:
        connection.assert_delivered(from_client=True)
        [datagram] = [each for each in capture.read_datagrams() if each.has_packet]
    for _ in range(50):
        with socket.socket(type=socket.SOCK_DGRAM) as duplicator:
            duplicator.bind((datagram.source_address, 0))
            duplicator.sendto(datagram.data, datagram.receiver)
    assert not connection.server.receive_all()
    assert cluster.fetch_metrics("switch-1")['epochwall_switch_drops_total{reason="replayed"}'] == 50


def test_the_protection_changes_without_loss(private_network: PrivateNetwork,
                                             start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, 1)
    other = Connection(connection.client, connection.server, "udp").open()
    for protection in "header", "encrypt":
        with Traffic([connection]) as traffic:
            cluster.start("--tunnel-protection", protection)
            cluster.run_command("node", "restart", "--role", "switch")
        assert traffic.count_lost_packets() == 0
        packet = other.build_packet(from_client=True)
        with capture_tunnel() as capture:
            assert_delivered(other.client, other.server, packet)
            assert any(packet in datagram.data for datagram in capture.read_datagrams()) == (protection == "header")
    result = cluster.run_command("up", "--tunnel-protection", "none", check=False)
    assert result.returncode == 2 and "encrypt" in result.stderr
