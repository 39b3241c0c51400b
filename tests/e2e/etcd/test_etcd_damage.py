"""One etcd member's files are damaged while it is stopped."""

import base64
import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import EditStream, find_etcd_leader
from support.etcd import (MEMBERS, fetch_members, get_state_directory, make_etcdctl_command, wait_for_log,
                          wait_for_promotion, wait_for_stamp)
from support.waiting import wait_until


def restart_with_inverted_bit(cluster: Cluster, name: str, key: str) -> None:
    """Invert a bit in the middle of the value of `key`, on that member only. No controller may be running."""
    response = json.loads(subprocess.check_output(make_etcdctl_command(cluster, name, "get", key, "-w", "json")))
    value = base64.b64decode(response["kvs"][0]["value"])
    damaged_value = bytearray(value)
    damaged_value[len(value) // 2] ^= 1
    cluster.run_command("node", "stop", name)
    database_file = get_state_directory(cluster, name) / "data/member/snap/db"
    assert value in database_file.read_bytes()
    database_file.write_bytes(database_file.read_bytes().replace(value, damaged_value))
    cluster.run_command("node", "start", name)


def elect_member(cluster: Cluster, name: str) -> None:
    member_id = next(member["id"] for member in fetch_members(cluster, name) if member["name"] == name)

    def move_leader() -> bool:
        subprocess.run(make_etcdctl_command(cluster, find_etcd_leader(cluster), "move-leader", f"{member_id:x}"),
                       capture_output=True)
        return find_etcd_leader(cluster) == name

    wait_until(move_leader, f"{name} leads")


def test_a_member_with_a_damaged_head_is_passed_over_and_rejoins(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    controllers = cluster.get_node_names("controller")
    cluster.run_command("node", "stop", *controllers)
    restart_with_inverted_bit(cluster, "etcd-0", "head")
    elect_member(cluster, "etcd-0")
    cluster.start_nodes(*controllers)
    with EditStream(cluster) as edits:
        wait_for_log(cluster, "etcd-0", "its database differs from the majority's")
        cluster.run_command("node", "restart", "etcd-0")  # As systemd does.
        wait_for_promotion(cluster, "etcd-0")
        elect_member(cluster, "etcd-0")
        cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))
        edits.wait_for_progress()


def test_a_damaged_log_entry_is_read_from_another_member(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    controllers = cluster.get_node_names("controller")
    cluster.run_command("node", "stop", *controllers)
    restart_with_inverted_bit(cluster, "etcd-0", "log/0000000000000000")
    elect_member(cluster, "etcd-0")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.start_nodes(*controllers)
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_up_recovers_a_member_with_a_damaged_raft_log(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    for name in MEMBERS:
        wait_for_stamp(cluster, name)
    cluster.stop()
    with next(get_state_directory(cluster, "etcd-1").glob("data/member/wal/*.wal")).open("r+b") as log_file:
        log_file.seek(1024)
        log_file.write(b"\xff" * 512)
    cluster.start()
    wait_for_promotion(cluster, "etcd-1")
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_failed_up_of_an_existing_cluster_stops_no_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.stop()
    assert cluster.run_command("up", "--timeout", 0, check=False).returncode == 3
    cluster.wait_until_healthy(*cluster.get_node_names("etcd", "controller", "relay"))
