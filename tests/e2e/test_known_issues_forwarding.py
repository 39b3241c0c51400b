"""Known issues of established connections."""

from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.packets import build_fragments, build_udp
from support.policy_cache import is_served_with_old_cache
from support.vm import Tenant, send_until_delivered


@known_issue
def test_a_cut_off_switch_serves_a_large_tenant_that_its_cache_lacks(private_network: PrivateNetwork,
                                                                     start_cluster: Callable[..., Cluster]) -> None:
    addresses = [f"100.{index >> 15}.{index >> 7 & 255}.{index % 128 * 2}/32" for index in range(100_000)]
    is_served = is_served_with_old_cache(
        start_cluster(2), private_network,
        lambda tenant: tenant.api.create_resource("address_group", name="list", addresses=addresses))
    check_promise(is_served, "the connection stalled until switch-1 reached a relay")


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
