"""Known issues of the path from the relays to the switches."""

from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.preload import build_addresses, limit_control_link
from support.vm import Tenant


@known_issue
def test_a_large_edit_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    neighbour_group_id = neighbour.create_security_group()
    tenant.create_vm(0, [tenant.create_security_group()])
    neighbour.create_vm(0, [neighbour_group_id])
    limit_control_link(cluster, "switch-0")
    tenant.api.create_resource("address_group", name="list", addresses=build_addresses(200_000))
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    check_promise(not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s")
