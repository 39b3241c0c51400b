"""Drops what gateway-0 sends to the hosts, but not what they send to it. gateway-1 is healthy.

With --control the packets are dropped in both directions.
"""

import time

from harness.edge import IS_CONTROL, OUTSIDE_ADDRESS, Project, Site, TcpPair, log, run_repro
from support.network import PrivateNetwork


def check():
    underlay = PrivateNetwork()
    with Site(gateway_count=2) as site:
        cluster, project = site.cluster, Project(site)
        network = project.create_network("10.0.0.0/24")
        project.create_router(network)
        vm = project.create_vm(network, 0)
        site.wait_for_gateways()
        connection = TcpPair(vm, site.outside.listen_tcp(OUTSIDE_ADDRESS, 80), OUTSIDE_ADDRESS)
        underlay.cut_links(cluster, ["gateway-0"], cluster.get_node_names("switch"), one_way=not IS_CONTROL)
        time.sleep(5)
        is_flowing = connection.is_flowing(timeout_s=10)
        preference = cluster.fetch_metrics("gateway-0")["epochwall_gateway_route_preference"]
        log(cluster.run_command("status", check=False).stdout.split("\n\n")[0])
        if not is_flowing:
            return (
                "expected the connection to move to gateway-1; it passes nothing inbound after 15 s, and "
                "gateway-0's route "
                f"preference is {preference:.0f}"
            )


run_repro(check)
