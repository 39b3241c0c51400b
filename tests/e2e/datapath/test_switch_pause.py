"""A switch that is stopped with a packet in hand does not deliver it after a deny's deadline."""

import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.vm import Tenant, Vm
from support.waiting import wait_until


@pytest.fixture
def preload_library(tmp_path: Path) -> Path:
    source, library = Path(__file__).parents[1] / "support/stop_before_send.c", tmp_path / "stop_before_send.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(2, "--workers", 4)


def is_stopped(cluster: Cluster, name: str) -> bool:
    return Path(f"/proc/{cluster.get_process_id(name)}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def stop_switch_with_packet(cluster: Cluster, preload_library: Path) -> tuple[Tenant, str, Connection, bytes]:
    """Returns the tenant, the rule that allows the connection, the connection and the packet."""
    tenant = Tenant(cluster)
    group = tenant.create_security_group()
    rule = tenant.create_rule(group, protocol="tcp", dst_port=80)
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    cluster.environment.update(LD_PRELOAD=str(preload_library), ASAN_OPTIONS="verify_asan_link_order=0")
    cluster.restart_nodes("switch-1")
    cluster.wait_until_healthy("switch-1")
    connection.wait_until_flowing()

    in_hand = connection.build_packet(from_client=True, payload=b"STOP-BEFORE-SEND")
    connection.client.send(in_hand)
    wait_until(lambda: is_stopped(cluster, "switch-1"), "switch-1 has stopped")
    return tenant, rule, connection, in_hand


def is_stale_packet_delivered(cluster: Cluster, preload_library: Path) -> bool:
    tenant, rule, connection, _ = stop_switch_with_packet(cluster, preload_library)
    for _ in range(10):  # These wait in the socket, with stamps that were valid when they were sent.
        connection.client.send(connection.build_packet(from_client=True))
    tenant.delete_rule(rule)
    cluster.resume_nodes("switch-1")
    cluster.wait_until_healthy("switch-1")
    return bool(connection.server.receive_all())


def test_pause_between_the_gate_and_the_send_delivers_nothing(
        start_cluster: Callable[..., Cluster], preload_library: Path) -> None:
    cluster = start_cluster(2)
    assert not is_stale_packet_delivered(cluster, preload_library)
    wait_until(lambda: cluster.fetch_metrics("switch-1")['epochwall_switch_voided_packets_total{link="vm"}'] == 1,
               "the packet is counted as voided")


def test_allowed_packet_survives_a_pause_of_the_switch_past_its_lease(
        start_cluster: Callable[..., Cluster], preload_library: Path) -> None:
    cluster = start_cluster(2)
    tenant, _, connection, in_hand = stop_switch_with_packet(cluster, preload_library)
    tenant.create_security_group()
    time.sleep(2.5)
    cluster.resume_nodes("switch-1")
    assert connection.server.is_received(in_hand)


def pause_worker_with_packets(cluster: Cluster, preload_library: Path, pause_file: Path, thread_name: str,
                              client_host_index: int) -> tuple[Tenant, Vm, str]:
    """Returns the tenant, the packets' destination and the rule that allows them."""
    tenant = Tenant(cluster)
    group = tenant.create_security_group()
    rule = tenant.create_rule(group, protocol="tcp", dst_port=80)
    # A VM has one flow class, so it takes many to reach every worker through the tunnel.
    clients = [tenant.create_vm(client_host_index, [group]) for _ in range(32 if client_host_index == 0 else 1)]
    server = tenant.create_vm(1, [group])
    connections = {client: [Connection(client, server).open() for _ in range(64 // len(clients))] for client in clients}
    cluster.environment.update(LD_PRELOAD=str(preload_library), ASAN_OPTIONS="verify_asan_link_order=0",
                               PAUSED_THREAD=thread_name, PAUSE_FILE=str(pause_file))
    cluster.restart_nodes("switch-1")
    cluster.wait_until_healthy("switch-1")

    def send_until_paused() -> bool:
        for client in clients:
            client.send_burst([each.build_packet(True, payload=b"STOP-BEFORE-SEND") for each in connections[client]])
        return pause_file.exists()

    wait_until(send_until_paused, f"{thread_name} has paused", interval=0.001)
    return tenant, server, rule


# A single worker runs on the main thread. Of several, worker 1 reads the first VM, and each reads some tunnel flows.
@pytest.mark.parametrize("thread_name, worker_count, client_host_index", [
    ("epochwall-switc", 1, 0), ("worker-1", 2, 1), ("worker-2", 4, 0), ("worker-3", 4, 0)])
def test_worker_that_is_paused_alone_delivers_nothing_after_the_deadline(
        start_cluster: Callable[..., Cluster], preload_library: Path, tmp_path: Path, thread_name: str,
        worker_count: int, client_host_index: int) -> None:
    cluster, pause_file = start_cluster(2, "--workers", worker_count), tmp_path / "paused"
    tenant, server, rule = pause_worker_with_packets(cluster, preload_library, pause_file, thread_name,
                                                     client_host_index)
    tenant.api.delete_resource("security_group_rule", rule)
    time.sleep(2)
    server.receive_all(timeout=0)
    pause_file.unlink()
    wait_until(lambda: cluster.fetch_metrics("switch-1")['epochwall_switch_voided_packets_total{link="vm"}'] > 0,
               "the worker's batch is voided")
    assert not server.receive_all()


def test_batch_of_a_paused_worker_survives_an_unrelated_edit(
        cluster: Cluster, preload_library: Path, tmp_path: Path) -> None:
    pause_file = tmp_path / "paused"
    tenant, server, _ = pause_worker_with_packets(cluster, preload_library, pause_file, "worker-1", 1)
    tenant.create_security_group()
    time.sleep(2.5)
    pause_file.unlink()
    server.receive_all()
    assert cluster.fetch_metrics("switch-1")['epochwall_switch_drops_total{reason="lease_expired"}'] == 0


@pytest.mark.parametrize("deletes_rule", [True, False], ids=["rule", "connections"])
def test_deletion_is_not_confirmed_while_a_worker_has_its_packets(
        cluster: Cluster, preload_library: Path, tmp_path: Path, deletes_rule: bool) -> None:
    pause_file = tmp_path / "paused"
    # Worker 1 reads the client's frames. The control thread still receives the holders' acknowledgements.
    tenant, server, rule = pause_worker_with_packets(cluster, preload_library, pause_file, "worker-1", 1)
    resumption = threading.Timer(0.7, pause_file.unlink)
    resumption.start()
    if deletes_rule:
        tenant.delete_rule(rule)
    else:
        tenant.api.call("DELETE", "/v1/connections?l4_port=80")
    server.receive_all(timeout=0)
    resumption.join()
    assert not server.receive_all()


def test_pause_before_a_write_to_a_tun_device_delivers_nothing(
        cluster: Cluster, tenant: Tenant, attach_vm: AttachVm, preload_library: Path) -> None:
    group = tenant.create_security_group()
    rule = tenant.create_rule(group, protocol="udp", dst_port=80)
    client, server = attach_vm(1, [group]), attach_vm(1, [group])
    cluster.environment.update(LD_PRELOAD=str(preload_library), ASAN_OPTIONS="verify_asan_link_order=0")
    cluster.restart_nodes("switch-1")
    cluster.wait_until_switches_recovered()

    client.run("bash", "-c", f"echo STOP-BEFORE-SEND > /dev/udp/{server.address}/80")
    wait_until(lambda: is_stopped(cluster, "switch-1"), "switch-1 has stopped")
    tenant.delete_rule(rule)
    cluster.resume_nodes("switch-1")
    wait_until(lambda: cluster.fetch_metrics("switch-1")['epochwall_switch_voided_packets_total{link="tun"}'] == 1,
               "the write is voided")
    assert server.run("cat", f"/sys/class/net/{server.device}/statistics/rx_packets").stdout == "0\n"


def test_mutant_without_batch_voiding_is_caught(
        start_cluster: Callable[..., Cluster], preload_library: Path, mutant_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=mutant_build_directory,
                            environment={"EPOCHWALL_MUTANT": "no_batch_void"})
    assert is_stale_packet_delivered(cluster, preload_library)


def test_a_paused_worker_is_not_overtaken(
        start_cluster: Callable[..., Cluster], preload_library: Path, tmp_path: Path) -> None:
    cluster, pause_file = start_cluster(3, "--workers", 4), tmp_path / "paused"
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(0, [group])
    for thread_name in "epochwall-switc", "worker-1", "worker-2":  # Any thread may replay the held packets.
        cluster.environment.update(LD_PRELOAD=str(preload_library), ASAN_OPTIONS="verify_asan_link_order=0",
                                   PAUSED_THREAD=thread_name, PAUSE_FILE=str(pause_file))
        cluster.restart_nodes("switch-0")
        cluster.wait_until_switches_recovered()
        flows = [Connection(client, server, "udp") for _ in range(16)]
        with cluster.keep_paused("switch-0"):
            for start in range(0, 128, 16):
                for flow in flows:
                    client.send_burst([flow.build_packet(True, payload=b"STOP-BEFORE-SEND%c" % index)
                                       for index in range(start, start + 16)])
        packets = server.receive_all(0.5)
        pause_file.unlink(missing_ok=True)
        packets += server.receive_all()
        for flow in flows:
            indexes = [packet.data[-1] for packet in packets if packet.src_port == flow.src_port]
            assert indexes == list(range(128)), f"a flow was reordered or lost packets while {thread_name} was paused"
