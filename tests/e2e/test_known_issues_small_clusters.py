"""With four hosts, two wipes end an old connection within a host if the two other switches were briefly paused."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.packets import ACK, SYN
from support.vm import Tenant


@intermittent_known_issue
def test_an_old_connection_survives_two_wipes_after_two_holders_paused(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])
    old_connection, new_connection = Connection(client, server).open(), Connection(client, server)
    cluster.wait_until_replicated()
    with cluster.keep_paused("switch-2", "switch-3"):
        new_connection.assert_delivered(True, SYN)
        server.send(new_connection.build_packet(False, SYN | ACK))  # Waits for the paused holders.
        time.sleep(3)
        cluster.kill_nodes("switch-0", "switch-1")
    cluster.wipe_nodes("switch-0", "switch-1")
    cluster.start_nodes("switch-0", "switch-1")
    cluster.wait_until_switches_recovered()
    is_delivered = any(old_connection.try_send(from_client) for from_client in [True, False] * 10)
    check_promise(is_delivered, "old_connection ended, although switch-2 and switch-3 were never wiped")
