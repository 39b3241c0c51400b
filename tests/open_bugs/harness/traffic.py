"""Runs a local cluster in a private network namespace, optionally with gateways and an outside namespace."""

import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

from support.cluster import Cluster
from support.namespace_vm import Namespace
from support.network import PrivateNetwork, enter_namespace
from support.routers import Router
from support.waiting import wait_until

IS_CONTROL = "--control" in sys.argv
OUTSIDE_ADDRESS, PUBLIC_PREFIX = "198.51.100.1", "203.0.113.0/24"
START_TIME = time.monotonic()
cleanup = ExitStack()


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *values, flush=True)


def run_repro(check):
    """`check` returns (is_broken, description). Exits with 1 or 0 accordingly, or with 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("OS_", "EPOCHWALL_"))}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        os.makedirs("/run/netns", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)  # Only in this mount namespace.
        network = PrivateNetwork()
        with cleanup:
            is_broken, description = check(network)
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print("BUG:" if is_broken else "OK:", description)
    sys.exit(1 if is_broken else 0)


def create_directory():
    directory = Path(tempfile.mkdtemp(prefix="repro-"))
    cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
    return directory


def start_cluster(host_count, *up_options, release=None):
    options = {"build_directory": Path(f"build-releases/{release}/build").resolve()} if release else {}
    cluster = Cluster(create_directory() / "cluster", **options)
    cleanup.callback(cluster.destroy)
    cluster.start("--hosts", host_count, *up_options)
    return cluster


def get_holders(cluster, host_id):
    return next(
        host["holders"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"] if host["host_id"] == host_id
    )


def get_drop_counts(tenant):
    return {reason: count for reason, count in tenant.api.call("GET", "/v1/drops")["counts"].items() if count}


def claim_address(tenant, port_id, address):
    tenant.api.call("PUT", f"/v2.0/ports/{port_id}/claim_addresses", {"addresses": [address]})
    tenant.api.wait_until_enforced()


class Host(Namespace):
    """A network namespace with the kernel's own stack."""

    def __init__(self):
        super().__init__()
        cleanup.callback(self.close)

    def run_ip(self, *commands):
        for command in commands:
            self.run("ip", *command.split())

    def bind_socket(self, kind, address, port=0, timeout_s=3.0):
        with enter_namespace(self.name):
            result = socket.socket(socket.AF_INET, kind)
        result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        result.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        result.settimeout(timeout_s)
        result.bind((address, port))
        return result

    def listen_tcp(self, address, port):
        listener = self.bind_socket(socket.SOCK_STREAM, address, port)
        listener.listen(128)
        return listener


def attach_vm(tenant, host_index, group_id, **fields):
    """Returns a Host that is attached to a new port by `epochwall port attach`."""
    cluster, vm = tenant.cluster, Host()
    port = cluster.admin.create_resource(
        "port",
        **{
            "project_id": tenant.api.project_id,
            "network_id": tenant.network_id,
            "security_groups": [group_id],
            "fixed_ips": [{"subnet_id": tenant.subnet_id}],
            "binding:host_id": f"host-{host_index}",
            **fields,
        },
    )
    cluster.admin.wait_until_enforced()
    vm.id, vm.address = port["id"], port["fixed_ips"][0]["ip_address"]
    vm.device = f"ew{port['binding:vif_details']['port_number']}"
    cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
    return vm


class Outside(Host):
    """The namespace that all gateways share, as in docs/gateways.md, and a router from `tenant` to it."""

    def __init__(self, tenant):
        super().__init__()
        self.tenant, cluster = tenant, tenant.cluster
        self.run_ip("link set lo up", f"address add {OUTSIDE_ADDRESS}/32 dev lo")
        for name in cluster.get_node_names("gateway"):
            cluster.run_command("gateway", "attach", name, "--netns", self.name)
        self.network_id = cluster.admin.create_resource("network", name="public", **{"router:external": True})["id"]
        cluster.admin.create_resource("subnet", network_id=self.network_id, ip_version=4, cidr=PUBLIC_PREFIX)
        tenant.api.update_resource("router", Router(tenant).id, external_gateway_info={"network_id": self.network_id})
        tenant.api.wait_until_enforced()

    def create_floating_ip(self, port_id):
        floating_ip = self.tenant.api.create_resource(
            "floatingip", floating_network_id=self.network_id, port_id=port_id
        )
        self.tenant.api.wait_until_enforced()
        return floating_ip["floating_ip_address"]

    def wait_for_gateways(self):
        cluster = self.tenant.cluster
        for name in cluster.get_node_names("gateway"):
            wait_until(
                lambda: cluster.fetch_metrics(name)["epochwall_gateway_route_preference"] == 2,
                f"{name} has its normal preference",
            )
        cluster.wait_until_switches_recovered()
        time.sleep(0.5)


def receive_datagrams(udp_socket, timeout_s=0.3):
    """Returns the (payload, source) pairs that arrive until `timeout_s` passes without one."""
    datagrams = []
    while select.select([udp_socket], [], [], timeout_s)[0]:
        with suppress(TimeoutError):  # The kernel checks the checksum only now, and discards a damaged datagram.
            datagrams.append(udp_socket.recvfrom(65536))
    return datagrams


def is_stream_flowing(client, server, timeout_s=3.0):
    try:
        for sender, receiver in ((client, server), (server, client)):
            receiver.settimeout(timeout_s)
            sender.sendall(b"x")
            if not receiver.recv(100):
                return False
    except OSError:
        return False
    return True
