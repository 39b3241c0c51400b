"""Runs echo_peer.py in namespaces."""

import subprocess
import sys

from . import echo_peer
from .namespace_vm import Namespace

ECHO_PORT = 7


def start_echo_server(namespace: Namespace) -> subprocess.Popen[str]:
    return namespace.start_server(ECHO_PORT, sys.executable, echo_peer.__file__, "serve", ECHO_PORT)


def find_observed_address(client: Namespace, source: str, address: str, count: int = 1) -> str:
    """Exchange data on `count` connections, and return the address from which the server saw them."""
    process = client.start(sys.executable, echo_peer.__file__, "connect", source, address, ECHO_PORT, count)
    observed_address, result = process.communicate("\n", timeout=60)[0].split()
    assert result == "ok"
    return observed_address
