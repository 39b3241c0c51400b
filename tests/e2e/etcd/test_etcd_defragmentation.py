"""etcd members that defragment their databases during a snapshot or a backup."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.control_plane import EditStream, edit_configs, find_etcd_leader
from support.etcd import (MEMBERS, bind_source_addresses, make_etcdctl_command, try_create_network, wait_for_log,
                          wait_for_promotion)
from support.network import PrivateNetwork
from support.traffic import BackgroundTask
from support.waiting import wait_until

FILLER_BYTES = 1_900_000  # etcdctl sends at most 2 MiB.


def run_etcdctl(cluster: Cluster, name: str, *arguments: object, input_bytes: bytes = b"",
                expected_error: bytes | None = None) -> subprocess.CompletedProcess[bytes]:
    """Repeat the command until it succeeds or reports `expected_error`. An election can drop any request."""
    def try_command() -> subprocess.CompletedProcess[bytes] | None:
        result = subprocess.run(make_etcdctl_command(cluster, name, *arguments), input=input_bytes, capture_output=True)
        print(result.stderr.decode(), end="")
        return result if result.returncode == 0 or (expected_error and expected_error in result.stderr) else None

    return wait_until(try_command, f"etcd answers {arguments}")


def write_filler(cluster: Cluster, name: str, count: int) -> bool:
    """Write `count` large values. Return False if etcd refuses one for lack of space."""
    return all(run_etcdctl(cluster, name, "put", f"filler/{index}", input_bytes=b"x" * FILLER_BYTES,
                           expected_error=b"database space exceeded").returncode == 0 for index in range(count))


def fragment_databases(cluster: Cluster) -> None:
    """Leave every database mostly unused, and less than FILLER_BYTES below its quota."""
    def list_sizes(kind: str) -> list[float]:
        return [cluster.fetch_metrics(name)[f"etcd_mvcc_db_total_size_{kind}"] for name in MEMBERS]

    assert write_filler(cluster, "etcd-0", 32)
    run_etcdctl(cluster, "etcd-0", "del", "--prefix", "filler/")
    wait_until(lambda: max(list_sizes("in_use_in_bytes")) < 8 * FILLER_BYTES, "the filler is compacted", timeout=60)
    sizes = dict(zip(MEMBERS, list_sizes("in_bytes")))
    edit_configs(cluster, "etcd",
                 lambda config: config["etcd"].update(quota_bytes=int(sizes[config["name"]]) + FILLER_BYTES // 2))
    cluster.wait_until_healthy(*MEMBERS)


@contextmanager
def hold_snapshot(cluster: Cluster, name: str, directory: Path) -> Iterator[None]:
    """Keep a snapshot of `name` in progress. Its read transaction stops a defragmentation just before the rename."""
    snapshot_file = directory / f"{name}.db"
    os.mkfifo(f"{snapshot_file}.part")
    reader = os.open(f"{snapshot_file}.part", os.O_RDONLY | os.O_NONBLOCK)
    with subprocess.Popen(make_etcdctl_command(cluster, name, "snapshot", "save", snapshot_file)) as process:
        try:
            wait_for_log(cluster, name, "sending database snapshot to client")
            yield
        finally:
            process.kill()
            os.close(reader)


def compact_raft_log(cluster: Cluster, name: str, min_index: float) -> None:
    """Each read of the API is one Raft entry."""
    while not any(int(index) >= min_index for index in re.findall(r'"compact-index":(\d+)', cluster.read_log(name))):
        for _ in range(100):
            cluster.admin.call("GET", "/v2.0/networks")


def test_a_full_database_is_defragmented_during_backups_and_a_rejoin(start_cluster: Callable[..., Cluster],
                                                                     tmp_path: Path) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster):
        for name in MEMBERS:  # So that a rejoin needs a snapshot.
            compact_raft_log(cluster, name, 1)
    groups = cluster.admin.call("GET", "/v2.0/address-groups?fields=name")
    fragment_databases(cluster)

    follower = min(set(MEMBERS) - {leader := find_etcd_leader(cluster)})
    with BackgroundTask(lambda: cluster.run_command("backup", tmp_path / "backup"), 0.01):
        with hold_snapshot(cluster, leader, tmp_path):
            assert '"defragmenting"' not in cluster.read_log(leader)
            assert not write_filler(cluster, leader, 1)
            wait_for_log(cluster, leader, '"defragmenting"')
            cluster.run_command("backup", tmp_path / "overlapping-backup")
            cluster.restart_nodes(follower, wipe=True)
        wait_for_promotion(cluster, follower)
        wait_until(lambda: try_create_network(cluster).status == 201, "edits resume")
    assert '"applied snapshot"' in cluster.read_log(follower)
    cluster.restart_nodes(*MEMBERS, *cluster.get_node_names("controller", "relay"))
    cluster.wait_until_healthy(*MEMBERS)
    assert cluster.admin.call("GET", "/v2.0/address-groups?fields=name") == groups
    for backup_name in ("overlapping-backup", "backup"):
        cluster.run_command("restore", tmp_path / backup_name)
        assert cluster.admin.call("GET", "/v2.0/address-groups?fields=name") == groups


def test_space_that_is_freed_during_a_read_ends_the_alarm(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(0)
    # etcd then maps 128 MiB. Growing beyond the mapping would wait for the read.
    assert write_filler(cluster, "etcd-0", 36)
    cluster.kill_nodes(*cluster.get_node_names("controller"))  # Their retries cause a Raft snapshot, which commits.
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=8 * FILLER_BYTES))

    with ExitStack() as snapshots:
        for name in MEMBERS:
            wait_for_log(cluster, name, "alarm raised")
            snapshots.enter_context(hold_snapshot(cluster, name, tmp_path))
        deletion = run_etcdctl(cluster, "etcd-0", "del", "--prefix", "filler/", "--write-out=json")
        run_etcdctl(cluster, "etcd-0", "compact", "--physical", json.loads(deletion.stdout)["header"]["revision"],
                    expected_error=b"has been compacted")
        time.sleep(1)  # etcd commits its last batch.
    wait_until(lambda: b"NOSPACE" not in run_etcdctl(cluster, "etcd-0", "alarm", "list").stdout, "the alarm is cleared")
    assert write_filler(cluster, "etcd-0", 1)


def test_a_member_that_installs_a_snapshot_while_defragmenting_recovers(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """etcd 3.4.23 then replaces the snapshot's file with the old database, and cannot start from it."""
    if "Version: 3.4." not in subprocess.check_output(["etcd", "--version"], text=True):
        pytest.skip("these steps reproduce a defect of etcd 3.4")
    cluster = start_cluster(1)
    bind_source_addresses(cluster)
    name = min(set(MEMBERS) - {leader := find_etcd_leader(cluster)})
    assert write_filler(cluster, leader, 16)  # More than the buffers between etcd and `etcdctl snapshot save` hold.
    private_network.isolate_nodes(cluster, name)
    compact_raft_log(cluster, leader, cluster.fetch_metrics(leader)["etcd_server_proposals_committed_total"])
    with EditStream(cluster) as edits:
        with hold_snapshot(cluster, name, tmp_path):
            defragmentation = subprocess.Popen(make_etcdctl_command(cluster, name, "defrag"))
            wait_for_log(cluster, name, '"defragmenting"')
            private_network.heal()
            wait_for_log(cluster, name, "restoring lease store")
        defragmentation.wait()
        edits.wait_for_progress()
        cluster.run_command("node", "restart", name)
        wait_for_log(cluster, name, "failed to recover v3 backend from snapshot")
        wait_for_promotion(cluster, name)
        assert cluster.read_log(name).count("main.main()") == 1
        os.truncate(cluster.get_node(name)["log_file"], 0)  # The fixture would report the expected panic.
