"""Known issues of etcd's members."""

import subprocess
import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.control_plane import edit_configs, find_etcd_leader
from support.etcd import MEMBERS, make_etcdctl_command, try_create_network
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.slow_disk import delay_syncs
from support.waiting import wait_until


def has_leader(cluster: Cluster, *names: str) -> bool:
    return any(cluster.fetch_metrics(name)["etcd_server_is_leader"] for name in names)


@known_issue
def test_members_with_slow_disks_elect_a_leader(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    leader = find_etcd_leader(cluster)
    first, second = sorted(set(MEMBERS) - {leader})
    with delay_syncs(cluster, first), delay_syncs(cluster, second):
        cluster.kill_nodes(leader)
        if has_leader(cluster, first, second):
            pytest.skip("the leader changed before the syncs were delayed, so no election is needed")
        time.sleep(8)
        check_promise(has_leader(cluster, first, second), "no member leads after 8 s")


def fetch_first_log_key(cluster: Cluster) -> bytes:
    command = make_etcdctl_command(cluster, "etcd-0", "get", "--keys-only", "--limit=1", "--prefix", "log/")
    return wait_until(lambda: subprocess.run(command, capture_output=True).stdout, "etcd-0 returns a key of the log")


@intermittent_known_issue
def test_a_full_etcd_deletes_the_log_before_its_checkpoint(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    obsolete_key = fetch_first_log_key(cluster)
    edit_configs(cluster, "controller", lambda config: config["controller"].update(checkpoint_log_bytes=4096))
    wait_until(lambda: cluster.admin.create_resource("network")
               and cluster.fetch_metrics("controller-0")["epochwall_controller_checkpoint_epoch"],
               "a checkpoint exists")
    cluster.admin.create_resource("network")  # Its key outlasts the trimming.
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=4096))
    wait_until(lambda: try_create_network(cluster).status == 507, "edits are refused")
    time.sleep(7)  # Trimming starts 5 s after a checkpoint.
    check_promise(fetch_first_log_key(cluster) != obsolete_key, "obsolete_key was not deleted")
