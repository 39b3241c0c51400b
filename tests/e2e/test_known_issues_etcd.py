"""Known issues of etcd's members."""

import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.control_plane import find_etcd_leader
from support.etcd import MEMBERS
from support.known_issues import check_promise, known_issue
from support.slow_disk import delay_syncs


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
