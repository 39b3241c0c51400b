"""Steps that the tests of `port attach` share."""

import os
import signal
import subprocess
import sys

from .cluster import Cluster
from .namespace_vm import Namespace, NamespaceVm, list_holder_processes
from .waiting import wait_until


def attach_port(cluster: Cluster, port_id: str, namespace: Namespace,
                check: bool = True) -> subprocess.CompletedProcess[str]:
    return cluster.run_command("port", "attach", port_id, "--netns", namespace.name, check=check)


def wait_for_ping(namespace: Namespace, *addresses: str) -> None:
    for address in addresses:
        wait_until(lambda: namespace.run("ping", "-c", 1, "-W", 0.3, address, check=False).returncode == 0,
                   f"{address} answers")


def kill_holder(vm: NamespaceVm) -> None:
    [holder] = list_holder_processes(vm)
    os.kill(holder, signal.SIGKILL)
    wait_until(lambda: "NO-CARRIER" in vm.run("ip", "link", "show", "type", "tun").stdout, "every queue is closed")


def send_datagrams(vm: NamespaceVm, count: int) -> None:
    """Send to an address of the tenant's subnet that no port owns."""
    vm.run(sys.executable, "-c", "from socket import *\nsender = socket(AF_INET, SOCK_DGRAM)\n"
           f"for _ in range({count}): sender.sendto(b'x', ('10.0.9.9', 9))")
