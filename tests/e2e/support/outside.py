"""The outside of a cluster with gateways: network namespaces with documentation addresses."""

from contextlib import ExitStack
from pathlib import Path

from .api import Json
from .cluster import Cluster
from .namespace_vm import Namespace
from .routers import Router
from .vm import Tenant
from .waiting import wait_until

PUBLIC_PREFIX = "203.0.113.0/24"
OUTSIDE_ADDRESS = "198.51.100.1"
OUTSIDE_ADDRESS6 = "2001:db8:ffff::1"
GATEWAY_BIRD_FILE = Path(__file__).parents[3] / "packaging/bird/gateway.conf"

ROUTER_BIRD_CONFIG = """
router id 198.51.100.1;
protocol device {}
protocol bfd { interface "*" { interval 100 ms; multiplier 3; }; }
protocol static { ipv4; route 0.0.0.0/0 unreachable; }
protocol static { ipv6; route ::/0 unreachable; }
protocol kernel {
  merge paths on;
  ipv4 { export filter { if source != RTS_BGP then reject; krt_prefsrc = 198.51.100.1; accept; }; };
}
protocol kernel { merge paths on; ipv6 { export where source = RTS_BGP; }; }
template bgp session {
  local as 64496; bfd on; passive on; error wait time 1, 1;
  ipv4 { import all; export where source = RTS_STATIC; };
  ipv6 { import all; export where source = RTS_STATIC; };
}
"""


class Outside(Namespace):
    """A router that has the outside's addresses, and a link and a BGP session to each gateway's namespace."""

    def __init__(self, cluster: Cluster, directory: Path, public_prefix: str = PUBLIC_PREFIX) -> None:
        super().__init__()
        self.cluster = cluster
        self.public_prefix = public_prefix
        self.gateways: dict[str, Namespace] = {}
        self._directory = directory
        self._stack = ExitStack()

    def connect_gateways(self) -> None:
        """Also create the external network. Return once every gateway announces its prefix."""
        self.run_ip("link set lo up", f"address add {OUTSIDE_ADDRESS}/32 dev lo",
                    f"address add {OUTSIDE_ADDRESS6}/128 dev lo")
        self.run("sysctl", "net.ipv4.fib_multipath_hash_policy=1", "net.ipv6.fib_multipath_hash_policy=1")
        sessions = [self._connect_gateway(index, name)
                    for index, name in enumerate(self.cluster.get_node_names("gateway"))]
        self._start_bird(self, ROUTER_BIRD_CONFIG + "\n".join(sessions))
        admin = self.cluster.admin
        self.network_id: str = admin.create_resource("network", name="public", **{"router:external": True})["id"]
        admin.create_resource("subnet", network_id=self.network_id, ip_version=4, cidr=self.public_prefix)
        self.wait_for_next_hops(*self.gateways)

    def close(self) -> None:
        self._stack.close()
        super().close()

    def run_ip(self, *commands: str, namespace: Namespace | None = None) -> None:
        for command in commands:
            (namespace or self).run("ip", *command.split())

    def list_next_hops(self, prefix: str | None = None) -> set[str]:
        """Return the gateways to which the router sends the packets for `prefix`."""
        prefix = prefix or self.public_prefix
        words = self.run("ip", "-6" if ":" in prefix else "-4", "route", "show", prefix).stdout.split()
        return set(self.gateways).intersection(words)

    def wait_for_next_hops(self, *names: str, prefix: str | None = None) -> None:
        wait_until(lambda: self.list_next_hops(prefix) == set(names), f"the router's next hops are {names}")

    def set_uplink_lossy(self, name: str, is_lossy: bool) -> None:
        """Make the link of a gateway lose every packet, while it keeps its carrier."""
        rules = "".join(f"add chain inet loss {hook} {{ type filter hook {hook} priority 0; }}; "
                        f"add rule inet loss {hook} {match} uplink drop; "
                        for hook, match in (("prerouting", "iifname"), ("postrouting", "oifname")))
        self.gateways[name].run("nft", f"add table inet loss; {rules}" if is_lossy else "delete table inet loss")

    def create_router(self, tenant: Tenant, enables_snat: bool = False) -> Router:
        self.cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"floatingip": -1}})
        router = Router(tenant)
        self.cluster.admin.update_resource(
            "router", router.id, external_gateway_info={"network_id": self.network_id, "enable_snat": enables_snat})
        self.cluster.admin.wait_until_enforced()
        return router

    def create_floating_ip(self, tenant: Tenant, port_id: str) -> Json:
        floating_ip = tenant.api.create_resource("floatingip", floating_network_id=self.network_id, port_id=port_id)
        tenant.api.wait_until_enforced()
        return floating_ip

    def _connect_gateway(self, index: int, name: str) -> str:
        """Return the router's side of the BGP session."""
        namespace = self.gateways[name] = Namespace()
        self._stack.callback(namespace.close)
        router_address, gateway_address = (f"192.0.2.{4 * index + offset}" for offset in (1, 2))
        self.run_ip(f"link add {name} type veth peer name uplink netns {namespace.name}",
                    f"address add {router_address}/30 dev {name}",
                    f"address add 2001:db8:fffe:{index}::1/64 dev {name} nodad", f"link set {name} up")
        self.run_ip(f"address add {gateway_address}/30 dev uplink",
                    f"address add 2001:db8:fffe:{index}::2/64 dev uplink nodad", "link set uplink up",
                    namespace=namespace)
        self.cluster.run_command("gateway", "attach", name, "--netns", namespace.name)
        self._start_bird(namespace, f"""
            router id {gateway_address};
            include "{GATEWAY_BIRD_FILE}";
            protocol bgp uplink from epochwall_uplink {{ local as 64512; neighbor {router_address} as 64496; }}""")
        return f"protocol bgp from session {{ neighbor {gateway_address} as 64512; }}"

    def _start_bird(self, namespace: Namespace, config: str) -> None:
        path = self._directory / f"{namespace.name[-12:]}.conf"
        path.write_text(config)
        # On a loaded machine, BFD would otherwise end sessions whose gateway works.
        namespace.start("chrt", "--fifo", 1, "bird", "-f", "-c", path, "-s", path.with_suffix(".ctl"))
