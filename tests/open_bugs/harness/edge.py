"""A local cluster with gateways, VMs with the kernel's own stack, and an outside that is a network namespace."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

from support.cluster import Cluster
from support.namespace_vm import Namespace
from support.network import enter_namespace
from support.waiting import wait_until

IS_CONTROL = "--control" in sys.argv
OUTSIDE_ADDRESS, OUTSIDE_ADDRESS6 = "198.51.100.1", "2001:db8:ffff::1"
PUBLIC_PREFIX, POOL_PREFIX = "203.0.113.0/24", "2001:db8:100::/48"
START_TIME = time.monotonic()


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *values, flush=True)


def run_repro(check):
    """`check` returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("OS_", "EPOCHWALL_"))}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.makedirs("/run/netns", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)  # Only in this mount namespace.
        bug = check()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)


class Host(Namespace):
    def run_ip(self, *commands):
        for command in commands:
            self.run("ip", *command.split())

    def open_socket(self, address, kind=socket.SOCK_STREAM, protocol=0, timeout_s=3.0):
        """`address` selects the family."""
        with enter_namespace(self.name):
            result = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind, protocol)
        result.settimeout(timeout_s)
        return result

    def bind_udp(self, address, port=0, timeout_s=1.0):
        result = self.open_socket(address, socket.SOCK_DGRAM, timeout_s=timeout_s)
        result.bind((address, port))
        return result

    def listen_tcp(self, address, port):
        result = self.open_socket(address)
        result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        result.bind((address, port))
        result.listen(4096)
        return result

    def connect_tcp(self, address, port, timeout_s=3.0):
        result = self.open_socket(address, timeout_s=timeout_s)
        result.connect((address, port))
        return result


class Site:
    """With `attaches_gateways`, all gateways share the namespace `outside`, as in docs/gateways.md."""

    def __init__(self, host_count=4, gateway_count=1, up_options=(), attaches_gateways=True):
        self._settings = host_count, gateway_count, up_options, attaches_gateways
        self.stack = ExitStack()

    def __enter__(self):
        host_count, gateway_count, up_options, attaches_gateways = self._settings
        try:
            self.directory = Path(tempfile.mkdtemp(prefix="repro-"))
            self.stack.callback(shutil.rmtree, self.directory, ignore_errors=True)
            self.cluster = cluster = Cluster(self.directory / "cluster")
            self.stack.callback(cluster.destroy)
            cluster.start("--hosts", host_count, "--gateways", gateway_count, *up_options)
            self.admin = admin = cluster.admin
            self.outside = self.create_host()
            self.outside.run_ip(
                "link set lo up",
                f"address add {OUTSIDE_ADDRESS}/32 dev lo",
                f"address add {OUTSIDE_ADDRESS6}/128 dev lo",
            )
            for name in cluster.get_node_names("gateway") if attaches_gateways else []:
                cluster.run_command("gateway", "attach", name, "--netns", self.outside.name)
            self.network_id = admin.create_resource("network", name="public", **{"router:external": True})["id"]
            self.subnet_id = admin.create_resource(
                "subnet", network_id=self.network_id, ip_version=4, cidr=PUBLIC_PREFIX
            )["id"]
            self.pool_id = admin.create_resource("subnetpool", name="public6", prefixes=[POOL_PREFIX], shared=True)[
                "id"
            ]
            cluster.wait_until_switches_recovered()
        except BaseException:
            self.stack.close()
            raise
        return self

    def __exit__(self, *_):
        self.stack.close()

    def create_host(self):
        host = Host()
        self.stack.callback(host.close)
        return host

    def wait_for_gateways(self):
        for name in self.cluster.get_node_names("gateway"):
            wait_until(
                lambda: self.cluster.fetch_metrics(name)["epochwall_gateway_route_preference"] == 2,
                f"{name} has its normal preference",
            )
        self.cluster.wait_until_switches_recovered()


class Project:
    """Its security group allows everything. The methods return once their edit is enforced."""

    def __init__(self, site):
        self.site, self.api = site, site.admin.create_project()
        self.group_id = self.create("security_group", name="open")["id"]
        self.rule_ids = [
            self.create(
                "security_group_rule", security_group_id=self.group_id, direction="ingress", ethertype=ethertype
            )["id"]
            for ethertype in ("IPv4", "IPv6")
        ]

    def call(self, method, path, body=None):
        result = self.api.call(method, path, body)
        self.api.wait_until_enforced()
        return result

    def create(self, kind, **fields):
        return self.call("POST", f"/v2.0/{kind.replace('_', '-')}s", {kind: fields})[kind]

    def create_network(self, cidr, has_routed_ipv6=False, **fields):
        """Returns the network, with its `subnet_ids`."""
        network = self.create("network", **fields)
        network["subnet_ids"] = [self.create("subnet", network_id=network["id"], ip_version=4, cidr=cidr)["id"]]
        if has_routed_ipv6:
            network["subnet_ids"].append(
                self.create("subnet", network_id=network["id"], ip_version=6, subnetpool_id=self.site.pool_id)["id"]
            )
        return network

    def create_router(self, *networks, has_gateway=True):
        fields = {"external_gateway_info": {"network_id": self.site.network_id}} if has_gateway else {}
        router = self.create("router", name="router", **fields)
        for network in networks:
            for subnet_id in network["subnet_ids"]:
                self.add_interface(router, subnet_id)
        return router

    def add_interface(self, router, subnet_id):
        return self.call("PUT", f"/v2.0/routers/{router['id']}/add_router_interface", {"subnet_id": subnet_id})

    def create_port(self, network, host_index, **fields):
        port = self.site.admin.create_resource(
            "port",
            **{
                "project_id": self.api.project_id,
                "network_id": network["id"],
                "security_groups": [self.group_id],
                "binding:host_id": f"host-{host_index}",
                **fields,
            },
        )
        self.site.admin.wait_until_enforced()
        return port

    def create_vm(self, network, host_index, **fields):
        vm = self.site.create_host()
        vm.port = self.create_port(network, host_index, **fields)
        vm.id = vm.port["id"]
        addresses = [each["ip_address"] for each in vm.port["fixed_ips"]]
        vm.address = next(each for each in addresses if ":" not in each)
        vm.address6 = next((each for each in addresses if ":" in each), None)
        self.site.cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        return vm

    def create_floating_ip(self, port_id):
        return self.create("floatingip", floating_network_id=self.site.network_id, port_id=port_id)

    def get_drop_counts(self):
        return self.api.call("GET", "/v1/drops")["counts"]


class TcpPair:
    """Both ends of an established TCP connection."""

    def __init__(self, client, listener, address):
        self.client = client.connect_tcp(address, listener.getsockname()[1])
        self.server, self.observed_address = listener.accept()
        assert self.is_flowing(), "a new connection passes no data"

    def is_flowing(self, timeout_s=3.0):
        try:
            for sender, receiver in ((self.client, self.server), (self.server, self.client)):
                receiver.settimeout(timeout_s)
                sender.sendall(b"x")
                if not receiver.recv(100):
                    return False
        except OSError:
            return False
        return True
