"""Known issues of switches that get little CPU time."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.vm import Tenant


@contextmanager
def pause_switches_alternately(cluster: Cluster, round_trip_seconds: float) -> Iterator[None]:
    """Run either switch-0 or all other switches, so that one exchange between them takes `round_trip_seconds`."""
    names = cluster.get_node_names("switch")
    is_finished = threading.Event()

    def run_cycles() -> None:
        while not is_finished.is_set():
            for running_names in (names[:1], names[1:]):
                cluster.resume_nodes(*running_names)
                time.sleep(round_trip_seconds / 2)
                cluster.pause_nodes(*running_names)

    with cluster.keep_paused(*names), ThreadPoolExecutor() as executor:
        cycles = executor.submit(run_cycles)
        try:
            yield
        finally:
            is_finished.set()
            cycles.result()


def test_a_wiped_switch_with_slow_holders_loses_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=0)
    with cluster.keep_paused("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes("switch-0", wipe=True)
        with pause_switches_alternately(cluster, round_trip_seconds=0.9):
            is_delivered = Connection(connection.client, connection.server, "udp").try_send(from_client=True, timeout=5)
    connection.wait_until_flowing()
    assert is_delivered, "the datagram was dropped, although every holder answered"
