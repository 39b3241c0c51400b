"""A deployment whose first two hosts are network namespaces with a veth pair between them, which keeps bursts whole.

The control plane and two more hosts, for replicas, are in the caller's namespace. That must be a PrivateNetwork.
"""

import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .api import Json
from .cluster import Cluster
from .ethernet import get_tap_name, run_ip
from .namespace_vm import Namespace
from .network import enter_namespace
from .programs import run_epochwall

TOPOLOGY = """
tunnel_protection: header
machines:
  - {addresses: [172.31.0.1, 172.31.0.2], hosts: 1}
  - {addresses: 172.30.0.1, roles: [etcd, controller, relay], hosts: 2}
"""


def run_batch(commands: str, *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input=commands, text=True, check=True)


class VethUnderlay:
    """`operator` reaches the API and every node's metrics."""

    def __init__(self, stack: ExitStack, build_directory: Path, worker_count: int) -> None:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="epochwall-underlay-")))
        self.hosts = [Namespace() for _ in range(2)]
        for host in self.hosts:
            stack.callback(host.close)
        self._connect_hosts()
        self.operator = Cluster(root / "operator", build_directory)
        (root / "topology.yaml").write_text(TOPOLOGY)
        run_epochwall("deploy", root / "topology.yaml", "--state-dir", self.operator.directory,
                      build_directory=build_directory)
        control, *self.machines = (
            Cluster(shutil.copytree(self.operator.directory / "machines" / address, root / address), build_directory)
            for address in ("172.30.0.1", "172.31.0.1", "172.31.0.2"))
        stack.callback(control.destroy)
        control.start("--workers", 1)
        for host, machine in zip(self.hosts, self.machines):
            stack.callback(self._destroy_machine, host, machine)
            with enter_namespace(host.name):
                machine.start("--workers", worker_count)
        self.operator.start()

    def attach_device(self, host_index: int, port: Json, peer: str) -> None:
        """Serve `port` on a new veth pair. `peer` has the arguments of `ip link` for the guest's end."""
        host, device = self.hosts[host_index], get_tap_name(port)
        run_batch(f"link add {device} netns {host.name} type veth peer {peer} address {port['mac_address']}")
        with enter_namespace(host.name):
            self.operator.run_command("port", "attach", port["id"], "--device", device, "--state-dir",
                                      self.machines[host_index].directory)

    def _connect_hosts(self) -> None:
        run_batch(f"""address replace 172.30.0.1/32 dev lo
                      link add uplink netns {self.hosts[0].name} type veth peer uplink netns {self.hosts[1].name}""")
        for index, host in enumerate(self.hosts):
            device, address = f"host{host.name[-10:]}", f"172.31.0.{1 + index}"
            run_batch(f"""link add {device} up type veth peer control netns {host.name}
                          route replace {address} dev {device} src 172.30.0.1""")
            run_batch(f"""link set lo up
                          link set uplink up
                          link set control up
                          address add {address}/24 dev uplink
                          route add 172.30.0.1 dev control src {address}""", "-n", host.name)

    @staticmethod
    def _destroy_machine(host: Namespace, machine: Cluster) -> None:
        """A device's holder would keep the namespace until the device is deleted."""
        with enter_namespace(host.name):
            machine.destroy()
            for line in run_ip("-brief", "link", "show", "type", "veth").splitlines():
                subprocess.run(["ip", "link", "delete", line.split("@")[0]], capture_output=True)


@contextmanager
def run_veth_underlay(build_directory: Path, worker_count: int) -> Iterator[VethUnderlay]:
    with ExitStack() as stack:
        yield VethUnderlay(stack, build_directory, worker_count)
