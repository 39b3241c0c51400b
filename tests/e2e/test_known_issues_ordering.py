"""Known issues of packet order."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.vm import Tenant
from support.waiting import wait_until


@intermittent_known_issue
def test_a_packet_is_not_overtaken_during_two_migrations(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(5))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    tenant.cluster.wait_until_replicated()
    first_packet = connection.build_packet(from_client=True)
    with tenant.cluster.keep_paused("switch-1"):
        connection.client.send(first_packet)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
        tenant.migrate_vm(connection.server, 1)
    check_promise(not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet")
