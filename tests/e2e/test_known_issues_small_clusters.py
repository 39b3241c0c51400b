"""With four hosts, two wipes end an old connection within a host if the two other switches were briefly paused."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.vm import Tenant


@intermittent_known_issue
def test_an_old_connection_survives_two_wipes_after_a_reversal(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])
    old_connection, reused_connection = Connection(client, server).open(), Connection(client, server).open()
    cluster.wait_until_replicated()
    with cluster.keep_paused("switch-2", "switch-3"):
        reused_connection.reverse().open()  # Waits for the paused holders.
        time.sleep(3)
        cluster.kill_nodes("switch-0", "switch-1")
    cluster.wipe_nodes("switch-0", "switch-1")
    cluster.start_nodes("switch-0", "switch-1")
    cluster.wait_until_switches_recovered()
    is_delivered = any(old_connection.try_send(from_client) for from_client in [True, False] * 10)
    check_promise(is_delivered, "old_connection ended, although switch-2 and switch-3 were never wiped")
