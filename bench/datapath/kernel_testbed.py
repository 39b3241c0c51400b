"""Linux's own overlays: two host namespaces that route over a tunnel, each with an nftables conntrack firewall.

    guests --veth-- host 0, tunnel ==veth== tunnel, host 1 --veth-- guests

VXLAN has no threads: a packet crosses both hosts on its sender's core.
"""

import enum
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from guests import (GENERATOR_MAC_ADDRESS, HOST_MAC_ADDRESS, SERVICE_PORTS, Guest, GuestPair, add_namespace,
                    configure_guest, run_command)
from load_driver import Layout, Testbed, get_vm_address
from support.namespace_vm import Namespace
from support.waiting import wait_until

TUNNEL_PORT = 4789
RULES = f"""
table inet firewall {{
  chain forward {{
    type filter hook forward priority 0; policy drop;
    ct state established,related accept
    ct state new ip saddr 10.0.0.0/8 tcp dport {{ 80, {SERVICE_PORTS[0]}-{SERVICE_PORTS[-1]} }} accept
  }}
}}
"""
NOTRACK_RULES = f"""
table ip underlay {{
  chain prerouting {{ type filter hook prerouting priority raw; iif uplink udp dport {TUNNEL_PORT} notrack; }}
  chain output {{ type filter hook output priority raw; udp dport {TUNNEL_PORT} notrack; }}
}}
"""


class Tunnel(enum.Enum):
    BRIDGED_VXLAN = enum.auto()  # The guests are on a bridge, and conntrack also tracks the underlay.
    TUNED_VXLAN = enum.auto()  # Neither.
    WIREGUARD = enum.auto()  # Likewise, through wireguard-go.


def start_wireguard(stack: ExitStack, host: Namespace, index: int, private_keys: list[str]) -> None:
    """The control socket's path is outside the namespace, so the device starts with a unique name."""
    name = f"wg{host.name[-12:]}"
    socket_path = Path(f"/var/run/wireguard/{name}.sock")
    stack.callback(socket_path.unlink, missing_ok=True)
    host.start("sh", "-c", f"exec wireguard-go --foreground {name} > /dev/null 2>&1")
    wait_until(socket_path.exists, "wireguard-go has created its control socket")
    peer_key = run_command("wg pubkey", private_keys[1 - index]).strip()
    run_command(f"wg set {name} private-key /dev/stdin listen-port {TUNNEL_PORT} peer {peer_key} "
                f"endpoint 172.31.0.{2 - index}:{TUNNEL_PORT} allowed-ips 0.0.0.0/0", private_keys[index])
    run_command(f"ip -n {host.name} -batch -", f"link property add dev {name} altname tunnel\nlink set {name} up\n")


def configure_hosts(stack: ExitStack, tunnel: Tunnel) -> list[Namespace]:
    hosts = [add_namespace(stack) for _ in range(2)]
    run_command(f"ip link add uplink netns {hosts[0].name} type veth peer uplink netns {hosts[1].name}")
    private_keys = [run_command("wg genkey") for _ in hosts] if tunnel == Tunnel.WIREGUARD else []
    for index, host in enumerate(hosts):
        run_command(f"ip -n {host.name} -batch -",
                    f"address add 172.31.0.{1 + index}/24 dev uplink\nlink set uplink up\n")
        if tunnel == Tunnel.WIREGUARD:
            start_wireguard(stack, host, index, private_keys)
        else:
            run_command(f"ip -n {host.name} link add tunnel up type vxlan id 1 dstport {TUNNEL_PORT} "
                        f"local 172.31.0.{1 + index} remote 172.31.0.{2 - index}")
        run_command(f"ip -n {host.name} -batch -", f"""
            address add 172.30.0.{1 + index}/24 dev tunnel
            route add 10.0.{1 - index}.0/24 via 172.30.0.{2 - index}
        """)
        run_command(f"ip netns exec {host.name} tee /proc/sys/net/ipv4/ip_forward", "1")
        is_bridged = tunnel == Tunnel.BRIDGED_VXLAN
        run_command(f"ip netns exec {host.name} nft -f -", RULES + ("" if is_bridged else NOTRACK_RULES))
        if is_bridged:
            run_command(f"ip -n {host.name} -batch -", f"""
                link add guests up address 02:00:00:00:00:01 type bridge
                address add 10.0.{index}.1/24 dev guests
            """)
    return hosts


@contextmanager
def run_tuned_vxlan(layout: Layout) -> Iterator[Testbed]:
    """Host 1 has the VMs of all peers."""
    with ExitStack() as stack:
        hosts = configure_hosts(stack, Tunnel.TUNED_VXLAN)
        interfaces = [f"vm{host.name[-12:]}" for host in hosts]
        for host, interface, prefix in zip(hosts, interfaces, ["10.0.0.0/24", "10.0.0.0/8"]):
            run_command(f"ip link add {interface} up type veth peer vm netns {host.name} address {HOST_MAC_ADDRESS}")
            run_command(f"ip -n {host.name} -batch -", f"""
                link set vm up
                neighbour add 172.29.0.1 dev vm lladdr {GENERATOR_MAC_ADDRESS}
                route add {prefix} via 172.29.0.1 dev vm onlink
            """)
        run_command(f"ip -n {hosts[0].name} route add 10.0.0.0/8 via 172.30.0.2")
        yield Testbed(Path(stack.enter_context(tempfile.TemporaryDirectory())), layout.list_ethernet_hosts(interfaces),
                      layout, lambda: 0, open_rate=30_000)


@contextmanager
def connect_kernel_guests(tunnel: Tunnel, _worker_count: int, pair_count: int) -> Iterator[list[GuestPair]]:
    with ExitStack() as stack:
        def attach_guest(host_index: int, vm_index: int) -> Guest:
            host, namespace = hosts[host_index], add_namespace(stack)
            run_command(f"ip -n {host.name} link add vm{vm_index} up type veth peer eth0 netns {namespace.name}")
            guest = configure_guest(namespace, get_vm_address(host_index, vm_index), prefix_length=24)
            run_command(f"ip -n {host.name} " + (
                f"link set vm{vm_index} master guests" if tunnel == Tunnel.BRIDGED_VXLAN
                else f"address add 10.0.{host_index}.1 peer {guest.address} dev vm{vm_index}"))
            namespace.run("ip", "route", "add", "default", "via", f"10.0.{host_index}.1")
            return guest

        hosts = configure_hosts(stack, tunnel)
        yield [(attach_guest(0, index), attach_guest(1, index)) for index in range(pair_count)]
