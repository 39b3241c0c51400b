"""Fragments across a kill of their switch."""

from collections.abc import Callable

from support.cluster import Cluster
from support.packets import build_fragments, build_udp
from support.vm import Tenant, send_until_delivered


def test_a_killed_switch_forwards_the_rest_of_a_datagram(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    flow = client.address, server.address, 700, 80
    first_fragment, last_fragment = build_fragments(build_udp(*flow, bytes(2000)), 1200, identification=1)
    send_until_delivered(client, server, first_fragment)
    cluster.restart_nodes("switch-0")
    send_until_delivered(client, server, build_udp(*flow))
    client.send(last_fragment)
    assert server.is_received(last_fragment, 2), "last_fragment was dropped"
