"""Known issues of packet order."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.vm import Tenant


@intermittent_known_issue
def test_a_packet_from_the_senders_previous_host_is_not_overtaken(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    tenant = Tenant(cluster)
    cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    cluster.wait_until_replicated()
    time.sleep(1.5)  # For the background write of switch-0's policy cache.
    packets = [connection.build_packet(from_client=True) for _ in range(2)]
    cluster.kill_nodes("switch-0")
    connection.client.send(packets[0])
    cluster.admin.update_resource("port", connection.client.id, **{"binding:host_id": "host-2"})
    connection.client.vm_link = cluster.get_node("switch-2")["vm_link"]
    time.sleep(0.05)  # Waiting for the commit would outlast the lease of packets[0].
    connection.client.send(packets[1])
    cluster.start_nodes("switch-0")
    indexes = [packets.index(packet.data) for packet in connection.server.receive_all(1)]
    check_promise(indexes == sorted(indexes), f"the packets arrived in the order {indexes}")
