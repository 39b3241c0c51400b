"""Known issues of the path from the relays to the switches."""

from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.preload import build_addresses, limit_control_link
from support.vm import Tenant


@known_issue
def test_a_rule_with_a_large_shared_group_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    group_id, neighbour_group_id = tenant.create_security_group(), neighbour.create_security_group()
    tenant.create_vm(0, [group_id])
    neighbour.create_vm(0, [neighbour_group_id])
    addresses = build_addresses(200_000)
    shared_group = cluster.admin.create_resource("address_group", name="list", shared=True, addresses=addresses)
    limit_control_link(cluster, "switch-0")
    tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                               remote_address_group_id=shared_group["id"])
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    check_promise(not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s")
