"""Connections survive switches that are killed, wiped, or given old, corrupt or foreign files."""

import itertools
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant
from support.vm_pair import VmPair
from support.waiting import wait_until

HOST_COUNT = 4
SWITCHES = [f"switch-{index}" for index in range(HOST_COUNT)]
# The documented age from which a connection survives two wipes.
BACKUP_DELAY = 0.1


@pytest.fixture(autouse=True)
def recovered_cluster(cluster: Cluster) -> None:
    cluster.wait_until_switches_recovered()


def open_mesh(tenant: Tenant) -> list[Connection]:
    """Connect every pair of hosts, and each host to itself. No rule lets a server open a connection."""
    client_group, server_group = tenant.create_security_group(), tenant.create_security_group(allow_egress=False)
    for ethertype in ("IPv4", "IPv6"):
        tenant.create_rule(server_group, ethertype=ethertype)
    clients = [tenant.create_vm(index, [client_group]) for index in range(HOST_COUNT)]
    servers = [tenant.create_vm(index, [server_group]) for index in range(HOST_COUNT)]
    connections = [Connection(client, server, protocol, ipv6=ipv6).open()
                   for client, server in itertools.product(clients, servers)
                   for protocol, ipv6 in (("tcp", False), ("tcp", True), ("udp", False))]
    time.sleep(BACKUP_DELAY)
    return connections


def assert_recovered(cluster: Cluster, connections: Sequence[Connection]) -> None:
    """The connections were idle meanwhile, and each server speaks first."""
    cluster.wait_until_switches_recovered()
    for connection in connections:
        connection.assert_flowing()


def get_state_directory(cluster: Cluster, name: str) -> Path:
    return Path(cluster.get_node(name)["state_dir"])


def test_killing_every_switch_loses_no_connection(cluster: Cluster, tenant: Tenant) -> None:
    connections = open_mesh(tenant)
    for _ in range(3):
        cluster.restart_nodes(*SWITCHES)
        assert_recovered(cluster, connections)
    assert all(cluster.fetch_metrics(name)["epochwall_switch_attached_connections"] >= 24 for name in SWITCHES)


def test_tables_outlive_a_stop_and_state_dir_has_no_entries(cluster: Cluster, tenant: Tenant) -> None:
    connections = open_mesh(tenant)
    cluster.run_command("node", "stop", *SWITCHES)
    state_directory = get_state_directory(cluster, "switch-0")
    assert sorted(path.name for path in state_directory.iterdir()) == ["policy", "token"]
    assert (state_directory / "token").stat().st_size == 32
    leftover = state_directory / "policy.a1B2c3"
    leftover.touch()
    cluster.start_nodes(*SWITCHES)
    assert_recovered(cluster, connections)
    assert not leftover.exists()
    assert all(cluster.fetch_metrics(name)["epochwall_switch_attached_connections"] >= 24 for name in SWITCHES)


def test_removed_switch_and_dropped_cluster_leave_no_segment(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    paths = [cluster.get_segment_path(name) for name in ("switch-0", "switch-1")]
    cluster.run_command("node", "remove", "switch-1")
    cluster.stop()
    assert [path.exists() for path in paths] == [True, False]
    cluster.destroy()
    assert not paths[0].exists()


def test_wiping_any_two_switches_loses_no_connection(cluster: Cluster, tenant: Tenant) -> None:
    connections = open_mesh(tenant)
    for pair in itertools.combinations(SWITCHES, 2):
        cluster.restart_nodes(*pair, wipe=True)
        cluster.wait_until_switches_recovered()
    assert_recovered(cluster, connections)


def test_packets_sent_right_after_a_wipe_recover_the_connection(cluster: Cluster, tenant: Tenant) -> None:
    connections = open_mesh(tenant)
    cluster.restart_nodes("switch-0", "switch-1", wipe=True)
    for connection in connections:
        connection.wait_until_flowing()


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
@pytest.mark.parametrize("wipe", [False, True])
def test_connection_denied_while_down_stays_denied(cluster: Cluster, tenant: Tenant, protocol: str, wipe: bool) -> None:
    """The rules allow the opposite direction, so a guessed orientation would revive the connection."""
    server_group = tenant.create_security_group()
    rule = tenant.create_rule(server_group, protocol=protocol, dst_port=80)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group])
    connection = Connection(client, server, protocol).open()
    time.sleep(BACKUP_DELAY)

    cluster.kill_nodes("switch-0", "switch-1")
    tenant.delete_rule(rule)
    if wipe:
        cluster.wipe_nodes("switch-0", "switch-1")
    cluster.start_nodes("switch-0", "switch-1")
    connection.assert_blocked()
    cluster.wait_until_switches_recovered()
    connection.assert_blocked()

    tenant.create_rule(server_group, protocol=protocol, dst_port=80)
    connection.assert_flowing()


def test_old_files_neither_lose_new_connections_nor_revive_denied_ones(
        cluster: Cluster, tenant: Tenant, tmp_path: Path) -> None:
    group = tenant.create_security_group()
    rule = tenant.create_rule(group, protocol="tcp", dst_port=22)
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    denied = Connection(client, server, dst_port=22).open()
    cluster.kill_nodes("switch-0", "switch-1")
    for name in ("switch-0", "switch-1"):
        cluster.copy_state(name, tmp_path / name)
    cluster.start_nodes("switch-0", "switch-1")
    cluster.wait_until_switches_recovered()
    tenant.delete_rule(rule)
    connections = open_mesh(tenant)

    cluster.kill_nodes("switch-0", "switch-1")
    for name in ("switch-0", "switch-1"):
        cluster.replace_state(name, tmp_path / name)
    cluster.start_nodes("switch-0", "switch-1")
    denied.assert_blocked()
    assert_recovered(cluster, connections)
    denied.assert_blocked()


def overwrite_with_noise(contents: bytes) -> bytes:
    return random.Random(1).randbytes(len(contents))


def truncate_to_a_third(contents: bytes) -> bytes:
    return contents[:len(contents) // 3]


def flip_scattered_bits(contents: bytes) -> bytes:
    generator, damaged = random.Random(2), bytearray(contents)
    used_offsets = [offset for offset, byte in enumerate(contents) if byte]
    for offset in generator.sample(used_offsets, len(used_offsets) // 100):
        damaged[offset] ^= 1 << generator.randrange(8)
    return bytes(damaged)


@pytest.mark.parametrize("damage", [overwrite_with_noise, truncate_to_a_third, flip_scattered_bits])
def test_corrupt_files_lose_no_connection(cluster: Cluster, tenant: Tenant, damage: Callable[[bytes], bytes]) -> None:
    connections = open_mesh(tenant)
    cluster.kill_nodes("switch-2")
    for path in get_state_directory(cluster, "switch-2").iterdir():
        path.write_bytes(damage(path.read_bytes()))
    cluster.start_nodes("switch-2")
    assert_recovered(cluster, connections)


def test_foreign_files_are_discarded(cluster: Cluster, tenant: Tenant, start_cluster: Callable[..., Cluster]) -> None:
    other_cluster = start_cluster(HOST_COUNT)
    open_mesh(Tenant(other_cluster))
    other_cluster.stop()
    connections = open_mesh(tenant)
    cluster.kill_nodes("switch-0", "switch-1")
    cluster.replace_state("switch-1", get_state_directory(cluster, "switch-0"))
    cluster.replace_state("switch-0", get_state_directory(other_cluster, "switch-0"))
    cluster.start_nodes("switch-0", "switch-1")
    assert_recovered(cluster, connections)
    for name in ("switch-0", "switch-1"):
        assert cluster.fetch_metrics(name)["epochwall_switch_attached_connections"] == 0


@pytest.fixture
def full_state_directory(cluster: Cluster) -> Iterator[None]:
    """Runs switch-3 on a file system with room for one page."""
    directory = get_state_directory(cluster, "switch-3")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", directory], capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    yield
    cluster.kill_nodes("switch-3")
    subprocess.run(["umount", directory], check=True)
    cluster.start_nodes("switch-3")


def test_full_disk_is_reported_and_loses_no_connection(cluster: Cluster, tenant: Tenant,
                                                       full_state_directory: None) -> None:
    connections = open_mesh(tenant)
    cluster.restart_nodes("switch-3")
    for connection in connections:
        connection.wait_until_flowing()
    assert not cluster.is_healthy("switch-3")


@pytest.mark.parametrize("mount_options", ["size=256k", "size=4k", "ro"], ids=["fills_up", "full", "read_only"])
def test_unusable_shared_memory_stops_no_packet_and_leaves_no_stale_table(cluster: Cluster, tenant: Tenant,
                                                                          mount_options: str) -> None:
    """One process sees another /dev/shm, and the next finds its predecessor's segment again."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("a mount namespace needs CAP_SYS_ADMIN")
    pair = VmPair(tenant, 0, 0).open_connections()
    old_connection = pair.open_revocable("tcp").reverse().open()
    cluster.kill_nodes("switch-0")
    subprocess.run(["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o {mount_options} tmpfs /dev/shm && "$@"', "sh",
                    cluster.build_directory / "bin/epochwall", "node", "start", "switch-0",
                    "--state-dir", cluster.directory], check=True)
    pair.allowed[0].wait_until_flowing()
    for _ in range(2000):
        Connection(pair.client, pair.server, "udp").assert_delivered(True)
    pair.revocable[-1] = old_connection.reverse().open()
    assert not cluster.is_healthy("switch-0")

    pair.revoke()
    cluster.restart_nodes("switch-0")
    pair.assert_orientations_kept()


def test_second_switch_on_one_state_directory_is_refused(cluster: Cluster) -> None:
    command = Path(f"/proc/{cluster.get_process_id('switch-0')}/cmdline").read_text().split("\0")[:-1]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "another switch is using state_dir" in result.stderr


def test_invalid_key_file_on_reload_keeps_the_old_keys(cluster: Cluster, tenant: Tenant) -> None:
    connections = open_mesh(tenant)
    key_files = {path: path.read_bytes() for path in cluster.directory.rglob("tunnel*key*") if path.is_file()}
    try:
        for path in key_files:
            path.write_text("1 too-short\n")
        cluster.signal_nodes(signal.SIGHUP, "switch-0")
        wait_until(lambda: "64 hexadecimal digits" in cluster.read_log("switch-0"), "the reload fails")
    finally:
        for path, contents in key_files.items():
            path.write_bytes(contents)
    assert_recovered(cluster, connections)
