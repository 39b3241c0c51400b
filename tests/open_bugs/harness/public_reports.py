"""Runs checks against a local cluster, inside private network and mount namespaces."""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from support.cluster import Cluster
from support.ethernet import EthernetGuest, create_bound_port
from support.network import enter_namespace
from support.outside import OUTSIDE_ADDRESS, OUTSIDE_ADDRESS6, Outside
from support.waiting import wait_until

IS_CONTROL = "--control" in sys.argv
EXIT_STACK = ExitStack()


def enter_private_namespaces():
    if "CHECK_IN_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {"CHECK_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.makedirs("/run/netns", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def create_directory():
    return Path(EXIT_STACK.enter_context(tempfile.TemporaryDirectory(prefix="check-")))


def start_cluster(*options, **cluster_options):
    cluster = Cluster(create_directory(), **cluster_options)
    EXIT_STACK.callback(cluster.destroy)
    cluster.start(*options)
    return cluster


def connect_outside(cluster):
    """Attach every gateway to one namespace that has the outside's addresses, and create the external network."""
    outside = EXIT_STACK.enter_context(closing(Outside(cluster, create_directory())))
    outside.run_ip(
        "link set lo up", f"address add {OUTSIDE_ADDRESS}/32 dev lo", f"address add {OUTSIDE_ADDRESS6}/128 dev lo"
    )
    for name in cluster.get_node_names("gateway"):
        cluster.run_command("gateway", "attach", name, "--netns", outside.name)
    outside.network_id = cluster.admin.create_resource("network", name="public", **{"router:external": True})["id"]
    outside.subnet_id = cluster.admin.create_resource(
        "subnet", network_id=outside.network_id, ip_version=4, cidr=outside.public_prefix
    )["id"]
    wait_until(lambda: "ew-" in outside.run("ip", "route").stdout, "the outside has a route to the external subnet")
    return outside


def attach_guest(tenant, host_index, security_groups, configures=True, **fields):
    """Return a network namespace on an Ethernet port. With `configures`, it has run ISC's DHCP client."""
    guest = EthernetGuest(create_bound_port(tenant, host_index, security_groups, **fields), create_directory())
    EXIT_STACK.callback(guest.close)
    tenant.cluster.run_command("port", "attach", guest.id, "--device", guest.host_device)
    if configures:
        guest.lease = guest.run_dhclient()
        if guest.address6:
            guest.configure_ipv6()
    return guest


def create_socket(namespace, kind=socket.SOCK_DGRAM, address=None, family=socket.AF_INET, protocol=0, timeout=2.0):
    with enter_namespace(namespace.name):
        result = EXIT_STACK.enter_context(socket.socket(family, kind, protocol))
    result.settimeout(timeout)
    if address:
        result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        result.bind(address)
    return result


def receive_datagrams(receiver, timeout=0.3):
    """Return the (data, address) pairs that arrive until `timeout` seconds pass without one."""
    datagrams = []
    receiver.settimeout(timeout)
    with suppress(TimeoutError):
        while True:
            datagrams.append(receiver.recvfrom(70000))
    return datagrams


def run_repro(check):
    """`check` returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    enter_private_namespaces()
    try:
        with EXIT_STACK:
            bug = check()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)
