"""A restarted relay copies the policy from another node."""

import signal
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.preload import build_addresses
from support.traffic import BackgroundTask
from support.vm import Tenant

# The interval between two relays' restarts in machines-2000-full.
RESTART_INTERVAL_SECONDS = 4
PAUSE_SECONDS = 0.2


def test_a_relay_restarts_in_time_while_the_other_relays_are_slow(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    for first_octet in range(100, 104):
        Tenant(cluster).api.create_resource("address_group", addresses=build_addresses(200_000, first_octet))

    def pause_other_relays() -> None:
        """Lengthen the iterations of their event loops, as overload does."""
        cluster.signal_nodes(signal.SIGSTOP, "relay-1", "relay-2")
        try:
            time.sleep(PAUSE_SECONDS)
        finally:
            cluster.signal_nodes(signal.SIGCONT, "relay-1", "relay-2")

    cluster.kill_nodes("relay-0")
    with BackgroundTask(pause_other_relays, 0.001):
        # So that a relay is the first source to answer. Afterwards three idle controllers have the policy too.
        with cluster.keep_paused(*cluster.get_node_names("controller")):
            cluster.start_nodes("relay-0")
            time.sleep(5 * PAUSE_SECONDS)
        time.sleep(RESTART_INTERVAL_SECONDS)
        is_healthy = cluster.is_healthy("relay-0")
    cluster.wait_until_healthy("relay-0")
    assert is_healthy, f"relay-0 granted no lease within {RESTART_INTERVAL_SECONDS} s"
