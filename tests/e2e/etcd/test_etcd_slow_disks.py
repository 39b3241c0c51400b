"""etcd loses its leader while the other members' syncs take longer than its election timeout."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.control_plane import find_etcd_leader
from support.etcd import MEMBERS
from support.slow_disk import delay_syncs
from support.waiting import wait_until


def has_leader(cluster: Cluster, *names: str) -> bool:
    try:
        return any(cluster.fetch_metrics(name)["etcd_server_is_leader"] for name in names)
    except (OSError, KeyError):  # A member is restarting.
        return False


def has_short_timeout(cluster: Cluster, name: str) -> bool:
    try:
        return b"--election-timeout=100\0" in Path(f"/proc/{cluster.get_process_id(name)}/cmdline").read_bytes()
    except OSError:
        return False


def test_members_with_slow_disks_elect_a_leader(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    network = cluster.admin.create_resource("network")
    leader = find_etcd_leader(cluster)
    first, second = sorted(set(MEMBERS) - {leader})
    # A member's child becomes its next process, whose disk must be as slow.
    with delay_syncs(cluster, first, includes_children=True), delay_syncs(cluster, second, includes_children=True):
        cluster.kill_nodes(leader)
        if has_leader(cluster, first, second):
            pytest.skip("the leader changed before the syncs were delayed, so no election is needed")
        wait_until(lambda: has_leader(cluster, first, second), "a member leads", timeout=90)
        cluster.admin.create_resource("network")

    cluster.start_nodes(leader)
    for name in (first, second):
        wait_until(lambda: has_short_timeout(cluster, name), f"{name} fails over quickly again", timeout=90)
    assert cluster.admin.get_resource("network", network["id"]) == network
