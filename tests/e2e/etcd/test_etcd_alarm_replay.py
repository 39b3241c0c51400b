"""etcd 3.4 stores the end of a space alarm without its Raft index. A member that is killed just then replays its log
from its last changed key, without the alarm, and so applies the writes that the other members refused."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import find_etcd_leader
from support.etcd import MEMBERS, make_etcdctl_command, try_create_network, wait_for_log
from support.waiting import wait_until

BACKEND_COMMIT_SECONDS = 0.3


def run_etcdctl(cluster: Cluster, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(make_etcdctl_command(cluster, name, *arguments), capture_output=True, text=True)


def restart_with_quota(cluster: Cluster, name: str, quota_bytes: int) -> None:
    config_file = Path(cluster.get_node(name)["config_file"])
    config = json.loads(config_file.read_text())
    config["etcd"]["quota_bytes"] = quota_bytes
    config_file.write_text(json.dumps(config))
    cluster.restart_nodes(name)


def pause_maintenance(cluster: Cluster, *names: str) -> None:
    for process_id in map(cluster.get_process_id, names):
        for child_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
            os.kill(int(child_id), signal.SIGSTOP)


def raise_alarm(cluster: Cluster) -> tuple[str, str, str]:
    """Return the member that is above its quota, the leader and the third member."""
    leader = find_etcd_leader(cluster)
    full_member, follower = sorted(set(MEMBERS) - {leader})
    wait_until(lambda: run_etcdctl(cluster, leader, "put", "unused", "value").returncode == 0, "the key is written")
    wait_until(lambda: run_etcdctl(cluster, leader, "get", f"replay-barrier/{full_member}").stdout, "it has started")
    restart_with_quota(cluster, full_member, 1)
    wait_until(lambda: try_create_network(cluster).status == 507, "edits are refused")
    pause_maintenance(cluster, full_member)  # Its writes would raise the alarm again, also in a replay.
    time.sleep(2)  # Every writer has then seen the alarm.
    wait_until(lambda: run_etcdctl(cluster, leader, "del", "unused").returncode == 0, "a replay starts in the alarm")
    return full_member, leader, follower


def assert_equal_after_restart(cluster: Cluster, name: str, other_name: str) -> None:
    def fetch_key_revisions(member: str) -> dict[str, int]:
        output = wait_until(lambda: run_etcdctl(cluster, member, "--command-timeout=2s", "get", "", "--from-key",
                                                "--write-out=json").stdout, f"{member} answers")
        return {entry["key"]: entry["mod_revision"] for entry in json.loads(output)["kvs"]}

    time.sleep(BACKEND_COMMIT_SECONDS)
    cluster.restart_nodes(name)
    wait_until(lambda: fetch_key_revisions(name) == fetch_key_revisions(other_name), "the databases are equal")
    assert "is damaged" not in cluster.read_log(name)


def test_no_daemon_proposes_a_write_during_an_alarm(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    _, leader, follower = raise_alarm(cluster)
    assert try_create_network(cluster).status == 507
    time.sleep(1.5)  # Each member would publish its disk stamp.
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    pause_maintenance(cluster, *MEMBERS)
    wait_until(lambda: run_etcdctl(cluster, leader, "alarm", "disarm").returncode == 0, "the alarm is cleared")
    assert_equal_after_restart(cluster, follower, leader)


def test_a_refused_write_is_not_replayed_after_a_member_clears_its_alarm(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    full_member, leader, follower = raise_alarm(cluster)
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    pause_maintenance(cluster, leader, follower)
    wait_until(lambda: "space exceeded" in run_etcdctl(cluster, leader, "put", "refused", "value").stderr,
               "the write is refused")
    restart_with_quota(cluster, full_member, 0)
    wait_for_log(cluster, follower, "alarm disarmed")
    pause_maintenance(cluster, full_member)
    assert_equal_after_restart(cluster, follower, leader)
