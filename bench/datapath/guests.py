"""Network namespaces that run Linux's own TCP stack over the system under test."""

import subprocess
from contextlib import ExitStack
from dataclasses import dataclass

from support.namespace_vm import Namespace

OVERLAY_MTU = 1400
# The destination and the source of the load generator's Ethernet frames.
HOST_MAC_ADDRESS = "02:00:00:00:00:01"
GENERATOR_MAC_ADDRESS = "02:00:00:00:00:02"
SERVICE_PORTS = range(5120, 5152)  # Every system allows connections to these. One OpenFlow mask matches them.


@dataclass
class Guest:
    namespace: Namespace
    device: str
    address: str


GuestPair = tuple[Guest, Guest]  # A client on host 0, and its server on host 1.


def run_command(command: str, input_text: str | None = None) -> str:
    """`command` is split at spaces."""
    result = subprocess.run(command.split(), input=input_text, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


def add_namespace(stack: ExitStack) -> Namespace:
    namespace = Namespace()
    stack.callback(namespace.close)
    return namespace


def configure_guest(namespace: Namespace, address: str, prefix_length: int) -> Guest:
    """`namespace` must have the interface eth0."""
    run_command(f"ip -n {namespace.name} -batch -",
                f"address add {address}/{prefix_length} dev eth0\nlink set eth0 mtu {OVERLAY_MTU} up\n")
    return Guest(namespace, "eth0", address)


def disable_offloads(guest: Guest) -> None:
    """Segmentation offload depends on checksum offload."""
    guest.namespace.run("ethtool", "-K", guest.device, "tx", "off")
