"""Linux's own overlay: two host namespaces that route over VXLAN, each with an nftables conntrack firewall.

    guests --veth-- bridge, host 0, VXLAN ==veth== VXLAN, host 1, bridge --veth-- guests

It has no threads: a packet crosses both hosts on its sender's core.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from guests import SERVICE_PORTS, Guest, GuestPair, add_namespace, configure_guest, run_command
from load_driver import get_vm_address

RULES = f"""
table inet firewall {{
  chain forward {{
    type filter hook forward priority 0; policy drop;
    ct state established,related accept
    ct state new ip saddr 10.0.0.0/8 tcp dport {SERVICE_PORTS[0]}-{SERVICE_PORTS[-1]} accept
  }}
}}
"""


def configure_host(namespace_name: str, index: int) -> None:
    run_command(f"ip -n {namespace_name} -batch -", f"""
        address add 172.31.0.{1 + index}/24 dev uplink
        link set uplink up
        link add tunnel up type vxlan id 1 dstport 4789 local 172.31.0.{1 + index} remote 172.31.0.{2 - index}
        address add 172.30.0.{1 + index}/24 dev tunnel
        route add 10.0.{1 - index}.0/24 via 172.30.0.{2 - index}
        link add guests up address 02:00:00:00:00:01 type bridge
        address add 10.0.{index}.1/24 dev guests
    """)
    run_command(f"ip netns exec {namespace_name} tee /proc/sys/net/ipv4/ip_forward", "1")
    run_command(f"ip netns exec {namespace_name} nft -f -", RULES)


@contextmanager
def connect_kernel_guests(_worker_count: int, pair_count: int) -> Iterator[list[GuestPair]]:
    with ExitStack() as stack:
        def attach_guest(host_index: int, vm_index: int) -> Guest:
            namespace = add_namespace(stack)
            run_command(f"ip -n {host_names[host_index]} link add vm{vm_index} up master guests type veth "
                        f"peer eth0 netns {namespace.name}")
            guest = configure_guest(namespace, get_vm_address(host_index, vm_index), prefix_length=24)
            namespace.run("ip", "route", "add", "default", "via", f"10.0.{host_index}.1")
            return guest

        host_names = [add_namespace(stack).name for _ in range(2)]
        run_command(f"ip link add uplink netns {host_names[0]} type veth peer uplink netns {host_names[1]}")
        for index, name in enumerate(host_names):
            configure_host(name, index)
        yield [(attach_guest(0, index), attach_guest(1, index)) for index in range(pair_count)]
