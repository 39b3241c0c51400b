"""Connections keep their orientation while entries are restored from replicas, and every wait fails closed."""

import os
import socket
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.etcd import wait_for_switches
from support.network import PrivateNetwork
from support.packets import build_udp
from support.traffic import BackgroundTask
from support.vm import Tenant
from support.vm_pair import REVOCABLE_PORT, VmPair, assert_all_blocked
from support.waiting import wait_until

HOLDERS = ("switch-1", "switch-2", "switch-3")  # Of switch-0, in a cluster of four.
# The documented limit on how long a packet waits for a restore.
MAX_WAIT_SECONDS = 2.0
LARGE_TABLE_ENTRY_COUNT = min(2_000_000, 62_500 * len(os.sched_getaffinity(0)))
UDP_SEGMENT = 103


@pytest.fixture
def tenant(cluster: Cluster) -> Iterator[Tenant]:
    """Leaves every switch running for the next test."""
    cluster.wait_until_switches_recovered()
    yield Tenant(cluster)
    cluster.start_nodes(*cluster.get_node_names("switch"))


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
@pytest.mark.parametrize("delay", [0, 0.02])
def test_same_host_connection_survives_a_wipe_right_after_it_opens(tenant: Tenant, protocol: str, delay: float) -> None:
    pair = VmPair(tenant, 0, 0)
    pair.allowed.append(Connection(pair.client, pair.server, protocol).open())
    pair.open_revocable(protocol)
    time.sleep(delay)
    tenant.cluster.restart_nodes("switch-0", wipe=True)
    tenant.cluster.wait_until_switches_recovered()
    pair.revoke()
    pair.assert_orientations_kept()


def test_holders_are_listed_when_up_returns(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    cluster.wait_until_switches_recovered()


@pytest.mark.parametrize("wipe", [False, True])
def test_retransmission_passes_after_a_restart_with_17_mib_unacknowledged(tenant: Tenant, wipe: bool) -> None:
    pair = VmPair(tenant, 0, 0)
    connection = Connection(pair.client, pair.server).open()
    payload = bytes(1360)
    first_segment = connection.build_packet(True, payload=payload)
    for from_client, byte_count in ((True, 17 << 20), (False, 1 << 20)):
        for _ in range(byte_count // len(payload)):
            connection.assert_delivered(from_client, payload=payload)
    tenant.cluster.wait_until_replicated()
    tenant.cluster.restart_nodes("switch-0", wipe=wipe)
    tenant.cluster.wait_until_switches_recovered()
    pair.client.send(first_segment)
    assert pair.server.is_received(first_segment, 10)


@pytest.mark.parametrize("client_host_index, server_host_index", [(1, 2), (3, 3)])
def test_both_vms_leave_a_dead_switch(tenant: Tenant, client_host_index: int, server_host_index: int) -> None:
    pair = VmPair(tenant, 0, 0).open_connections()
    pair.revoke()
    tenant.cluster.wait_until_replicated()
    tenant.cluster.kill_nodes("switch-0")
    tenant.migrate_vms((pair.client, client_host_index), (pair.server, server_host_index))
    pair.assert_orientations_kept()
    Connection(pair.client, pair.server).open()


def test_old_table_is_not_used_when_vms_return_to_a_switch_that_was_dead(tenant: Tenant) -> None:
    """switch-0 keeps its table, with the server as the opener, and misses both moves."""
    pair = VmPair(tenant, 0, 0).open_connections()
    old_connection = pair.open_revocable("tcp").reverse().open()
    tenant.cluster.kill_nodes("switch-0")
    tenant.migrate_vms((pair.client, 1), (pair.server, 1))
    pair.revocable[-1] = old_connection.reverse().open()
    pair.revoke()
    tenant.migrate_vms((pair.client, 0), (pair.server, 0))
    tenant.cluster.start_nodes("switch-0")
    pair.assert_orientations_kept()


@pytest.mark.parametrize("is_old_host_killed", [False, True])
def test_cut_off_server_speaks_first_to_a_migrated_client(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], is_old_host_killed: bool) -> None:
    cluster = start_cluster(6)
    pair = VmPair(Tenant(cluster), 0, 1).open_connections()
    cluster.wait_until_replicated()
    private_network.cut_links(cluster, ["switch-1"], cluster.get_node_names("relay"))
    pair.revoke()
    if is_old_host_killed:
        cluster.kill_nodes("switch-0")
    pair.tenant.migrate_vm(pair.client, 2)
    wait_until(lambda: not cluster.fetch_metrics("switch-2")["epochwall_switch_restoring"], "the port is restored")
    for connection in pair.allowed:
        connection.assert_flowing()
    pair.assert_orientations_kept()


def test_denied_packets_do_not_displace_allowed_ones_during_a_restore(tenant: Tenant) -> None:
    pair = VmPair(tenant, 0, 0).open_connections()
    # No rule allows either orientation.
    denied_packets = [Connection(pair.server, pair.client, protocol, 9, src_port).build_packet(True)
                      for protocol in ("tcp", "udp") for src_port in range(30000, 35000)]
    allowed_packets = [connection.build_packet(False) for connection in pair.allowed]
    tenant.cluster.wait_until_replicated()
    with tenant.cluster.keep_paused(*HOLDERS):
        wipe_and_wait_for_policy(tenant.cluster)
        send_from_server(pair, denied_packets + allowed_packets)
    received = [pair.client.receive(10) for _ in allowed_packets] + [*pair.client.receive_all()]
    assert {packet and packet.data for packet in received} == set(allowed_packets)


@pytest.mark.parametrize("pause_seconds", [0, MAX_WAIT_SECONDS + 0.5], ids=["full_queue", "expired_timer"])
def test_waits_for_a_restore_fail_closed(tenant: Tenant, pause_seconds: float) -> None:
    pair = VmPair(tenant, 0, 0).open_connections()
    denied_packets = [pair.open_revocable("udp").build_packet(False, payload=bytes(1300)) for _ in range(3000)]
    pair.revoke()
    tenant.cluster.wait_until_replicated()
    with tenant.cluster.keep_paused(*HOLDERS):
        wipe_and_wait_for_policy(tenant.cluster)
        send_from_server(pair, denied_packets * 4)
        time.sleep(pause_seconds)
        was_healthy = tenant.cluster.is_healthy("switch-0")
    tenant.cluster.wait_until_switches_recovered()
    assert len(pair.client.receive_all()) == 0
    assert not was_healthy
    pair.assert_orientations_kept()


def wipe_and_wait_for_policy(cluster: Cluster) -> None:
    cluster.restart_nodes("switch-0", wipe=True)
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_admits_connections"], "switch-0 has a lease")


def send_from_server(pair: VmPair, packets: list[bytes]) -> None:
    """Send `packets` in bursts that fit a socket buffer of the default size."""
    for index, packet in enumerate(packets):
        pair.server.send(packet)
        if index % 64 == 63:
            time.sleep(0.001)


def open_udp_flows(pair: VmPair, flow_count: int) -> None:
    """Send one datagram on each of at least `flow_count` allowed tuples, 64 in a system call."""
    template = build_udp(pair.client.address, pair.server.address, 0, 0)
    prefix = pair.client.port_number.to_bytes(8, "big") + template[:20]
    address, port = pair.client.vm_link.split(":")
    segmentation = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(prefix) + 8))]
    pair.server.socket.settimeout(10)
    for first_index in range(0, flow_count, 128):
        datagrams = [prefix + struct.pack("!HHHH", 20000 + index % 40000, 100 + index // 40000, 8, 0)
                     for index in range(first_index, first_index + 128)]
        for batch in (datagrams[:64], datagrams[64:]):
            pair.client.socket.sendmsg([b"".join(batch)], segmentation, 0, (address, int(port)))
        for _ in datagrams:
            pair.server.socket.recv(64)


def test_wiped_large_table_is_restored_before_the_switch_is_healthy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    pair = VmPair(Tenant(cluster), 0, 0)
    cluster.admin.call("PUT", f"/v2.0/quotas/{pair.tenant.api.project_id}",
                       {"quota": {"connections_per_host": 2 * LARGE_TABLE_ENTRY_COUNT}})
    cluster.admin.wait_until_enforced()
    open_udp_flows(pair, LARGE_TABLE_ENTRY_COUNT // 2)
    pair.open_connections()
    denied_packets = [pair.open_revocable("udp").build_packet(False) for _ in range(50)]
    pair.revoke()
    cluster.wait_until_replicated()

    with BackgroundTask(lambda: send_from_server(pair, denied_packets), 0.01):
        cluster.restart_nodes("switch-0", wipe=True)
        cluster.wait_until_healthy("switch-0")
        entry_count = cluster.fetch_metrics("switch-0")["epochwall_switch_connections"]
        cluster.wait_until_switches_recovered()
    assert sum(packet.src_port == REVOCABLE_PORT for packet in pair.client.receive_all()) == 0
    assert entry_count >= LARGE_TABLE_ENTRY_COUNT
    pair.assert_orientations_kept()


def restore_policy(cluster: Cluster, backup_path: Path) -> None:
    cluster.run_command("restore", backup_path)
    wait_for_switches(cluster, cluster.admin.create_resource("network")["epoch"])


def test_old_state_dir_does_not_win_after_a_policy_restore(start_cluster: Callable[..., Cluster],
                                                           tmp_path: Path) -> None:
    """Without its generation, the epoch of the old copy is the higher one."""
    cluster = start_cluster(3)
    pair = VmPair(Tenant(cluster), 0, 0)
    cluster.run_command("backup", tmp_path / "backup")
    for _ in range(50):
        pair.tenant.api.update_resource("network", pair.tenant.network_id, name=str(pair.tenant.api.last_epoch))
    pair.tenant.create_rule(pair.tenant.create_security_group())
    old_connections = [Connection(pair.server, pair.client, protocol, 2000, REVOCABLE_PORT).open()
                       for protocol in ("tcp", "udp")]
    cluster.wait_until_replicated()
    cluster.copy_state("switch-0", tmp_path / "old")
    restore_policy(cluster, tmp_path / "backup")
    cluster.restart_nodes(*cluster.get_node_names("switch"), wipe=True)
    cluster.wait_until_switches_recovered()
    pair.open_connections()
    pair.revocable += [connection.reverse().open() for connection in old_connections]
    pair.revoke()
    cluster.wait_until_replicated()

    cluster.kill_nodes("switch-0")
    cluster.replace_state("switch-0", tmp_path / "old")
    cluster.start_nodes("switch-0")
    cluster.wait_until_switches_recovered()
    pair.assert_orientations_kept()


@pytest.mark.parametrize("restores_policy", [False, True])
def test_holder_that_missed_a_reversal_does_not_win(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                    restores_policy: bool) -> None:
    """The backup still lists switch-1 as a holder. Its replica is the only one left, and has the old orientation."""
    cluster = start_cluster(3)
    pair = VmPair(Tenant(cluster), 0, 0)
    old_connection = pair.open_revocable("tcp").reverse().open()
    cluster.wait_until_replicated()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.kill_nodes("switch-1")
    connection = old_connection.reverse().open()
    if restores_policy:
        cluster.run_command("restore", tmp_path / "backup")
    pair.revoke()
    cluster.restart_nodes("switch-0", "switch-2", wipe=True)
    cluster.start_nodes("switch-1")
    cluster.wait_until_switches_recovered()
    assert_all_blocked([connection])
    Connection(pair.client, pair.server).open()
