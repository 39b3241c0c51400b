"""Known issues of the path from the relays to the switches."""

import subprocess
from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.vm import Tenant


@known_issue
def test_a_rule_with_a_large_shared_group_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    group_id, neighbour_group_id = tenant.create_security_group(), neighbour.create_security_group()
    tenant.create_vm(0, [group_id])
    neighbour.create_vm(0, [neighbour_group_id])
    addresses = [f"100.{index >> 15}.{index >> 7 & 255}.{index % 128 * 2}/32" for index in range(200_000)]
    shared_group = cluster.admin.create_resource("address_group", name="list", shared=True, addresses=addresses)
    for command in ("qdisc add dev lo root handle 1: htb",
                    "class add dev lo parent 1: classid 1:1 htb rate 1mbit quantum 65536",
                    "filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff "
                    f"match ip dst {cluster.get_node('switch-0')['address']}/32 flowid 1:1"):
        subprocess.run(["tc", *command.split()], check=True)
    tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                               remote_address_group_id=shared_group["id"])
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    check_promise(not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s")
