"""etcd members that catch up from a snapshot."""

from collections.abc import Callable

from support.cluster import Cluster
from support.control_plane import EditStream
from support.etcd import MEMBERS, wait_for_promotion

REJOIN_ROUND_COUNT = 3


def test_a_rejoin_does_not_wait_for_the_publish_timeout(start_cluster: Callable[..., Cluster]) -> None:
    """In about half of the rejoins the snapshot covers the learner's publish request, which then never completes."""
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        while not all("compacted Raft logs" in cluster.read_log(name) for name in MEMBERS):
            edits.wait_for_progress()
    for rejoin_count in range(1, REJOIN_ROUND_COUNT + 1):
        for name in MEMBERS:
            cluster.restart_nodes(name, wipe=True)
            wait_for_promotion(cluster, name, rejoin_count)
            cluster.wait_until_healthy(*MEMBERS)
    for name in MEMBERS:
        log = cluster.read_log(name)
        # The learner's first process may be stopped before it logs "applied snapshot".
        assert log.count('"applying snapshot"') >= REJOIN_ROUND_COUNT
        assert "failed to publish" not in log
