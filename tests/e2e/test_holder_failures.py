"""Replicas and waits while holders, or the hosts that they serve, are down."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import open_replicated_connection
from support.vm import Tenant


def test_replicas_are_refilled_while_their_ports_host_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=0)
    cluster.kill_nodes("switch-0")
    for holder in ("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes(holder, wipe=True)
        cluster.wait_until_healthy(holder)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    assert connection.try_send(from_client=True, timeout=2), "no holder had a replica of the connection"
