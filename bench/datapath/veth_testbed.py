"""Epochwall with host 0's tunnel routed over a veth pair, on which it can use UDP or AF_XDP."""

import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from epochwall_testbed import EpochwallTestbed, restart_with_settings, run_epochwall
from guests import run_command
from load_driver import Layout
from support.network import PrivateNetwork

MAC_ADDRESS = "02:00:00:00:00:01"


@contextmanager
def run_epochwall_on_veth(layout: Layout, uses_xdp: bool) -> Iterator[EpochwallTestbed]:
    """Both ends are in one namespace, so routing rules must precede the local table's."""
    with closing(PrivateNetwork()), run_epochwall(layout) as testbed:
        address, *peer_addresses = (node["address"] for node in testbed.cluster.get_nodes("switch"))
        run_command(f"ip link add uplink address {MAC_ADDRESS} type veth peer fabric address {MAC_ADDRESS}")
        for interface in ("uplink", "fabric"):
            for setting in ("route_localnet", "accept_local"):
                Path("/proc/sys/net/ipv4/conf", interface, setting).write_text("1")
            subprocess.run(["ip", "link", "set", interface, "up"], check=True)
        run_command("ip -batch -", "".join(
            f"neighbour add {peer} lladdr {MAC_ADDRESS} dev uplink\n" for peer in peer_addresses) + f"""
            neighbour add {address} lladdr {MAC_ADDRESS} dev fabric
            route add default dev uplink table 1
            route add default dev fabric table 2
            rule add priority 1 iif lo from {address} ipproto udp dport 6081 table 1
            rule add priority 2 iif lo to {address} ipproto udp dport 6081 table 2
            rule add priority 3 table local
            rule delete priority 0
        """)
        if uses_xdp:
            restart_with_settings(testbed.cluster, ["switch-0"], {"xdp_interface": "uplink"})
        yield testbed
