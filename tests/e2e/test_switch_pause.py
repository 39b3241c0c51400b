"""A switch that is stopped with a packet in hand does not deliver it after a deny's deadline."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture
def preload_library(tmp_path: Path) -> Path:
    source, library = Path(__file__).parent / "support" / "stop_before_send.c", tmp_path / "stop_before_send.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def is_stopped(cluster: Cluster, name: str) -> bool:
    return Path(f"/proc/{cluster.get_process_id(name)}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def is_stale_packet_delivered(cluster: Cluster, preload_library: Path) -> bool:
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
    assert cluster.fetch_metrics("switch-1")['epochwall_switch_voided_packets_total{link="vm"}'] == 1


def test_mutant_without_batch_voiding_is_caught(
        start_cluster: Callable[..., Cluster], preload_library: Path, mutant_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=mutant_build_directory,
                            environment={"EPOCHWALL_MUTANT": "no_batch_void"})
    assert is_stale_packet_delivered(cluster, preload_library)
