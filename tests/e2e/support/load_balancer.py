"""Runs HAProxy with the packaged configuration."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from .cluster import Cluster
from .programs import REPOSITORY


@contextmanager
def run_load_balancer(cluster: Cluster) -> Iterator[str]:
    """Yield the URL of the API."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"localhost:{listener.getsockname()[1]}"
        cluster.run_command("rotate", "certificates", "--load-balancer", address)
        assert f"OS_ENDPOINT=https://{address}\n" in (cluster.directory / "openrc").read_text()
        environment = {"LISTEN_ADDRESS": f"fd@{listener.fileno()}",
                       **{f"CONTROLLER_{index}": node["service_address"]
                          for index, node in enumerate(cluster.get_nodes("controller"))}}
        haproxy = subprocess.Popen(["/usr/sbin/haproxy", "-f", REPOSITORY / "packaging" / "haproxy.cfg"],
                                   env=environment, pass_fds=[listener.fileno()])
    try:
        yield f"https://{address}"
    finally:
        haproxy.kill()
        haproxy.wait()
