"""etcd loses its leader while the other members' syncs take longer than its election timeout."""

import signal
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import fetch_health, find_etcd_leader
from support.etcd import MEMBERS
from support.slow_disk import delay_syncs
from support.waiting import wait_until


def has_leader(cluster: Cluster, *names: str) -> bool:
    try:
        return any(cluster.fetch_metrics(name)["etcd_server_is_leader"] for name in names)
    except (OSError, KeyError):  # A member is restarting.
        return False


def has_election_timeout(cluster: Cluster, name: str, milliseconds: int) -> bool:
    try:
        arguments = Path(f"/proc/{cluster.get_process_id(name)}/cmdline").read_text().split("\0")
        return f"--election-timeout={milliseconds}" in arguments
    except OSError:
        return False


def test_members_that_have_adapted_to_slow_disks_elect_a_leader_within_8_seconds(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    with ExitStack() as stack:
        for name in MEMBERS:
            stack.enter_context(delay_syncs(cluster, name, 200, includes_children=True))
        wait_until(lambda: all(has_election_timeout(cluster, name, 2000) for name in MEMBERS),
                   "every member has the long timeout", timeout=150)
        wait_until(lambda: all(member["reachable"] for member in fetch_health(cluster, "controller-0")["etcd_members"]),
                   "every member serves", timeout=60)
    leader = find_etcd_leader(cluster)
    first, second = sorted(set(MEMBERS) - {leader})
    with delay_syncs(cluster, first, includes_children=True), delay_syncs(cluster, second, includes_children=True):
        cluster.kill_nodes(leader)
        wait_until(lambda: has_leader(cluster, first, second), "a member leads", timeout=8)
        cluster.admin.create_resource("network")


def test_members_with_slow_disks_elect_a_leader(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    network = cluster.admin.create_resource("network")
    leader = find_etcd_leader(cluster)
    first, second = sorted(set(MEMBERS) - {leader})
    # A member's child becomes its next process, whose disk must be as slow.
    with delay_syncs(cluster, first, includes_children=True), delay_syncs(cluster, second, includes_children=True):
        cluster.kill_nodes(leader)
        for name, follower in ((first, second), (second, first)):
            if has_leader(cluster, name):  # The leader changed before the syncs were delayed.
                cluster.signal_nodes(signal.SIGSTOP, follower)
                wait_until(lambda: not has_leader(cluster, name), f"{name} steps down without a quorum")
                cluster.resume_nodes(follower)
        wait_until(lambda: has_leader(cluster, first, second), "a member leads", timeout=90)
        cluster.admin.create_resource("network")

    cluster.start_nodes(leader)
    for name in (first, second):
        wait_until(lambda: has_election_timeout(cluster, name, 100), f"{name} fails over quickly again", timeout=90)
    assert cluster.admin.get_resource("network", network["id"]) == network
