"""Known issues of holders, and of entries that are restored from their replicas."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import open_replicated_connection
from support.known_issues import check_promise, known_issue
from support.vm import Tenant


@known_issue
def test_replicas_are_refilled_after_a_migration_to_a_host_that_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, server_host_index=1, client_host_index=1)
    cluster.kill_nodes("switch-0")
    tenant.migrate_vms((connection.client, 0), (connection.server, 0))
    for holder in ("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes(holder, wipe=True)
        cluster.wait_until_healthy(holder)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    check_promise(connection.try_send(from_client=True, timeout=2), "no holder had a replica of the connection")
