"""A switch's sockets outlive it, and a planned restart hands everything to a successor."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.packets import ACK, SYN, build_fragments
from support.traffic import BackgroundTask, Traffic, edit_continuously
from support.vm import Tenant, assert_delivered
from support.vm_pair import VmPair
from support.waiting import wait_until


@pytest.fixture(autouse=True)
def recover_switch(cluster: Cluster) -> Iterator[None]:
    cluster.wait_until_switches_recovered()
    yield
    if not cluster.is_healthy("switch-0"):
        cluster.start_nodes("switch-0")


def open_connection(tenant: Tenant, server_host_index: int = 1, protocol: str = "tcp") -> Connection:
    group = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group]), tenant.create_vm(server_host_index, [group]), protocol).open()


def is_bound(endpoint: str) -> bool:
    address, port = endpoint.split(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((address, int(port)))
        except OSError:
            return True
    return False


def start_successor(cluster: Cluster) -> subprocess.Popen[bytes]:
    node = cluster.get_node("switch-0")
    with open(node["log_file"], "a") as log:
        return subprocess.Popen([cluster.build_directory / "bin/epochwall-switch", "--config", node["config_file"],
                                 "--take-over", "--pid-file", node["pid_file"]], stdout=log, stderr=log)


def test_planned_restarts_lose_nothing_during_opens_and_edits(cluster: Cluster, tenant: Tenant) -> None:
    pair = VmPair(tenant, 0, 1).open_connections()
    traffic, opened = Traffic([open_connection(tenant, index) for index in (0, 1)], 0.001), [open_connection(tenant, 0)]
    opens = BackgroundTask(lambda: opened.append(Connection(opened[0].client, opened[0].server).open()), 0.001)
    takeover_count = cluster.read_log("switch-0").count("took over")
    with traffic, opens, edit_continuously(tenant, tenant.create_security_group()):
        for _ in range(3):
            cluster.run_command("node", "restart", "--role", "switch")
    assert traffic.count_lost_packets() == 0
    assert cluster.read_log("switch-0").count("took over") == takeover_count + 3
    for connection in opened:
        connection.assert_flowing()
    pair.revoke()
    pair.assert_orientations_kept()


def test_successor_continues_held_packets_and_fragmented_datagrams(cluster: Cluster, tenant: Tenant) -> None:
    flow = open_connection(tenant, 0, "udp")
    handshake = Connection(flow.client, flow.server)
    in_order, reordered = (build_fragments(flow.build_packet(True, payload=bytes(1500)), 800, identification)
                           for identification in (1, 2))
    with cluster.keep_paused("switch-1", "switch-2", "switch-3"):
        assert_delivered(flow.client, flow.server, in_order[0])
        flow.client.send(reordered[1])
        handshake.assert_delivered(True, SYN)
        held_packet = handshake.build_packet(False, SYN | ACK)
        flow.server.send(held_packet)
        cluster.run_command("node", "restart", "switch-0")
    assert flow.client.is_received(held_packet)
    assert_delivered(flow.client, flow.server, in_order[1])
    flow.client.send(reordered[0])
    assert flow.server.is_received(reordered[1])


def test_failed_successor_leaves_the_switch_running(cluster: Cluster, tenant: Tenant) -> None:
    process_id = cluster.get_process_id("switch-0")
    identity_file = cluster.directory / "nodes/switch-0/identity.pem"
    identity = identity_file.read_text()
    with Traffic([open_connection(tenant)]) as traffic:
        identity_file.write_text("invalid")
        result = cluster.run_command("node", "restart", "switch-0", check=False)
        identity_file.write_text(identity)
    assert result.returncode != 0 and "still running" in result.stderr
    assert cluster.get_process_id("switch-0") == process_id and traffic.count_lost_packets() == 0


def test_switch_resumes_if_a_successor_never_claims_its_state(cluster: Cluster, tenant: Tenant) -> None:
    with Traffic([open_connection(tenant)]) as traffic, socket.socket(socket.AF_UNIX) as successor:
        successor.connect(f"\0epochwall/handover/{cluster.get_node('switch-0')['tunnel_address']}")
        successor.sendall(bytes(8))  # An empty message is the request.
        wait_until(lambda: "forwarding continues" in cluster.read_log("switch-0"), "the switch reclaims its state")
        open_connection(tenant)
        cluster.run_command("node", "restart", "switch-0")
    assert traffic.count_lost_packets() == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("target", ["predecessor", "successor"])
def test_fault_during_a_handover_keeps_the_table(cluster: Cluster, tenant: Tenant, target: str,
                                                 signal_number: int) -> None:
    pair = VmPair(tenant, 0, 1)
    for _ in range(6):
        pair.open_connections()
        entry_count = cluster.fetch_metrics("switch-0")["epochwall_switch_connections"]
        predecessor = os.pidfd_open(cluster.get_process_id("switch-0"))
        successor = start_successor(cluster)
        processes = {"predecessor": predecessor, "successor": os.pidfd_open(successor.pid)}
        wait_until(lambda: "/dev/shm/" in Path(f"/proc/{successor.pid}/maps").read_text(),
                   "the successor has mapped the table", interval=0)
        time.sleep(random.uniform(0, 0.002))
        try:
            signal.pidfd_send_signal(processes[target], signal_number)
            time.sleep(0.1)
            signal.pidfd_send_signal(processes[target], signal.SIGCONT)
        except ProcessLookupError:
            pass
        for descriptor in processes.values():
            os.close(descriptor)
        wait_until(lambda: successor.poll() is not None or cluster.get_process_id("switch-0") == successor.pid,
                   "the handover has ended")
        assert signal_number == signal.SIGKILL or successor.poll() is None
        if successor.poll() is not None and not cluster.is_healthy("switch-0"):
            cluster.start_nodes("switch-0")
        cluster.wait_until_switches_recovered()
        metrics = cluster.fetch_metrics("switch-0")
        assert metrics["epochwall_switch_connections"] == entry_count
        assert metrics["epochwall_switch_restored_connections_total"] == 0
    pair.revoke()
    pair.assert_orientations_kept()


@pytest.mark.parametrize("wipe", [False, True], ids=["killed", "wiped"])
def test_packets_wait_for_a_killed_switch(cluster: Cluster, tenant: Tenant, wipe: bool) -> None:
    connection = open_connection(tenant)
    cluster.wait_until_replicated()
    cluster.kill_nodes("switch-0")
    if wipe:
        cluster.wipe_nodes("switch-0")
    with Traffic([connection]) as traffic:
        cluster.start_nodes("switch-0")
    assert traffic.count_lost_packets() == 0


def test_packets_that_waited_are_judged_by_the_rules_at_delivery(cluster: Cluster, tenant: Tenant) -> None:
    pair = VmPair(tenant, 1, 0).open_connections()
    with cluster.keep_paused("switch-0"):
        revoked, allowed = pair.revocable[0].build_packet(True), pair.allowed[0].build_packet(True)
        pair.client.send(revoked)
        pair.client.send(allowed)
        pair.revoke()
        cluster.restart_nodes("switch-0")
    first = pair.server.receive()
    assert first and first.data == allowed and not pair.server.receive_all()


def test_sockets_close_after_a_long_outage(cluster: Cluster, tenant: Tenant) -> None:
    connection = open_connection(tenant)
    cluster.kill_nodes("switch-0")
    connection.client.send(connection.build_packet(True))
    wait_until(lambda: not is_bound(cluster.get_node("switch-0")["vm_link"]), "the keeper closes the sockets")
    cluster.start_nodes("switch-0")
    assert not connection.server.receive_all()
    connection.assert_flowing()


def test_switch_survives_faults_of_its_keeper(cluster: Cluster, tenant: Tenant) -> None:
    def wait_for_keeper(previous_id: int | None = None) -> int:
        return wait_until(lambda: found if (found := cluster.find_keeper_process_id("switch-0")) != previous_id
                          else None, "a new keeper runs")

    connection, first_id = open_connection(tenant), wait_for_keeper()
    os.kill(first_id, signal.SIGKILL)
    second_id = wait_for_keeper(first_id)
    os.kill(second_id, signal.SIGSTOP)
    cluster.restart_nodes("switch-0")
    wait_for_keeper(second_id)
    connection.assert_flowing()


def test_restart_with_another_address_stops_the_switch_first(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    node = cluster.get_node("switch-0")
    config = json.loads(Path(node["config_file"]).read_text())
    config["switch"]["vm_link_address"] = f"{node['address']}:7999"
    Path(node["config_file"]).write_text(json.dumps(config))
    cluster.run_command("node", "restart", "switch-0")
    assert is_bound(config["switch"]["vm_link_address"]) and not is_bound(node["vm_link"])


def test_down_leaves_no_keeper_and_no_socket(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    cluster.run_command("node", "restart", "switch-1")
    assert all(map(cluster.find_keeper_process_id, cluster.get_node_names("switch")))
    cluster.kill_nodes("switch-0")
    cluster.stop()
    for node in cluster.get_nodes("switch"):
        assert not cluster.find_keeper_process_id(node["name"])
        assert not is_bound(node["vm_link"]) and not is_bound(node["tunnel_address"])
