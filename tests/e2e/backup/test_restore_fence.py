"""A restore stops the controllers' writes, and leaves nothing behind if it fails."""

import ipaddress
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import edit_configs, find_etcd_leader
from support.etcd import MEMBERS, make_etcdctl_command
from support.slow_disk import delay_syncs
from support.traffic import BackgroundTask
from support.vm import Tenant
from support.waiting import wait_until

FIRST_RESTORED_CHUNK_KEY = f"checkpoint/{1 << 44:016x}"
LOCK_TIMEOUT = 5


def list_keys(cluster: Cluster, *key_range: str) -> list[str]:
    return subprocess.check_output(make_etcdctl_command(cluster, "etcd-0", "get", "--keys-only", *key_range),
                                   text=True).split()


def list_restored_chunks(cluster: Cluster) -> list[str]:
    return list_keys(cluster, FIRST_RESTORED_CHUNK_KEY, "checkpoint0")


def put_key(cluster: Cluster, key: str, value: bytes) -> None:
    subprocess.run(make_etcdctl_command(cluster, "etcd-0", "put", key), input=value, check=True)


def damage_store(cluster: Cluster) -> None:
    put_key(cluster, list_keys(cluster, "log/", "log0")[0], b"damaged")


def test_restore_over_a_damaged_store_keeps_concurrent_migrations(start_cluster: Callable[..., Cluster],
                                                                  tmp_path: Path) -> None:
    cluster = start_cluster(2)
    ports = cluster.admin.call("POST", "/v2.0/ports?fields=id", {"ports": [
        {"network_id": Tenant(cluster).network_id, "binding:host_id": "host-0"}] * 1000})["ports"]
    cluster.run_command("backup", tmp_path / "backup")
    damage_store(cluster)
    migrated_ids = set()

    def migrate_port() -> None:
        if ports:
            port = cluster.admin.update_resource("port", ports.pop()["id"], **{"binding:host_id": "host-1"})
            migrated_ids.add(port["id"])

    with BackgroundTask(migrate_port, 0.005):
        wait_until(lambda: migrated_ids, "a port has migrated")
        output = cluster.run_command("restore", tmp_path / "backup").stdout
    assert "stay as relay" in output and "connection ends" not in output
    moved_ports = cluster.admin.call("GET", "/v2.0/ports?binding:host_id=host-1&fields=id")["ports"]
    assert {port["id"] for port in moved_ports} == migrated_ids


def test_restore_that_fills_etcd_deletes_its_chunks(cluster: Cluster, start_cluster: Callable[..., Cluster],
                                                    tmp_path: Path) -> None:
    # The first chunks fit the quota. etcd updates its size only every 100 ms, so the others must take longer than that:
    # each of the 50 waits for a delayed sync.
    for _ in range(8):
        addresses = [str(ipaddress.IPv6Address(b"\x20" + random.randbytes(15))) for _ in range(100_000)]
        cluster.admin.call("POST", "/v2.0/address-groups?fields=id", {"address_group": {"addresses": addresses}})
    cluster.run_command("backup", tmp_path / "backup")
    small_cluster = start_cluster(1)
    network = small_cluster.admin.create_resource("network")
    edit_configs(small_cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=1_500_000))
    small_cluster.wait_until_healthy(*MEMBERS)

    with delay_syncs(small_cluster, "etcd-0", 20), delay_syncs(small_cluster, "etcd-1", 20):
        result = small_cluster.run_command("restore", tmp_path / "backup", "--other-cluster", check=False)
    assert result.returncode == 1 and "quota" in result.stderr
    assert not list_restored_chunks(small_cluster)
    small_cluster.admin.update_resource("network", network["id"], name="edited")


def test_abandoned_lock_stops_edits_until_it_expires_with_its_chunks(cluster: Cluster) -> None:
    key_range = b"".join(bytes([tag, len(key)]) + key.encode()
                         for tag, key in ((0x0A, FIRST_RESTORED_CHUNK_KEY), (0x12, "checkpoint0")))
    start_time = time.monotonic()
    put_key(cluster, FIRST_RESTORED_CHUNK_KEY, b"chunk")
    put_key(cluster, "restore-lock", bytes([0x12, len(key_range)]) + key_range)  # RestoreLock.written_keys
    cluster.admin.create_resource("network")
    assert time.monotonic() - start_time >= LOCK_TIMEOUT
    wait_until(lambda: not list_restored_chunks(cluster), "the chunks are deleted")


def test_restore_whose_lock_has_expired_changes_nothing(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    # The restore then waits for a relay while it holds the lock.
    damage_store(cluster)
    cluster.kill_nodes(*cluster.get_node_names("relay"))
    with subprocess.Popen([cluster.build_directory / "bin/epochwall", "restore", tmp_path / "backup",
                           "--state-dir", cluster.directory]) as restore:
        wait_until(lambda: list_keys(cluster, "restore-lock"), "the restore holds the lock")
        restore.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: not list_keys(cluster, "restore-lock"), "the lock has expired")
        finally:
            restore.send_signal(signal.SIGCONT)
    assert restore.returncode == 1 and not list_restored_chunks(cluster)


def test_stalled_follower_does_not_create_the_lock_after_the_restore(start_cluster: Callable[..., Cluster],
                                                                     tmp_path: Path) -> None:
    cluster = start_cluster(0)
    cluster.run_command("backup", tmp_path / "backup")
    while find_etcd_leader(cluster) == "etcd-0":
        cluster.run_command("node", "restart", "etcd-0")
    with delay_syncs(cluster, "etcd-0", 60_000):  # The end of the block ends the delay.
        cluster.admin.create_resource("network")
        cluster.run_command("restore", tmp_path / "backup")
    put_key(cluster, "after-stall", b"1")  # etcd-0 forwards this after the requests that it has queued.
    assert not list_keys(cluster, "restore-lock")


def test_edit_right_after_a_restore_succeeds(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.kill_nodes("controller-1", "controller-2")  # So that no other takeover interrupts an edit.
    cluster.run_command("backup", tmp_path / "backup")
    for _ in range(8):
        cluster.run_command("restore", tmp_path / "backup")
        assert cluster.admin.send("POST", "/v2.0/networks", {"network": {}}, url=cluster.admin.urls[0]).status == 201
