"""A deployment on network namespaces that `delay-network` joins. The caller must be root, in a namespace of its own."""

import shutil
import subprocess
from pathlib import Path

from support.cluster import Cluster
from support.programs import run_epochwall

TOPOLOGY = """
machines:
  - {addresses: [10.88.1.1, 10.88.2.1, 10.88.3.1], roles: [etcd, controller]}
  - {addresses: [10.88.4.1, 10.88.5.1, 10.88.6.1], roles: [relay]}
  - {addresses: 10.88.7.1, hosts: 1}
"""
ADDRESSES = [f"10.88.{index}.1" for index in range(8)]  # The first is the caller's.


def start_until_ready(*command: str) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    assert process.stdout and process.stdout.readline(), f"{command} did not start"
    return process


class DelayedCluster(Cluster):
    def __init__(self, root: Path, topology: str = TOPOLOGY, round_trip_ms: float = 2.3,
                 network_options: tuple[str, ...] = ()) -> None:
        """The machines of `topology` must be among ADDRESSES. `network_options` are for `delay-network`."""
        super().__init__(root / "operator")
        self.root, self.topology, self.round_trip_ms = root, topology, round_trip_ms
        self.network_options = network_options
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # One in each namespace, by its address.

    def start(self, *arguments: object) -> None:
        for index, address in enumerate(ADDRESSES):
            self.processes[address] = (
                start_until_ready("unshare", "--net", "sh", "-c", "echo ready; exec sleep infinity") if index else
                start_until_ready("chrt", "--fifo", "1", f"{self.build_directory}/bin/delay-network",
                                  f"--devices={len(ADDRESSES)}", f"--round-trip-ms={self.round_trip_ms}",
                                  *self.network_options))
            self._run_on_machine(ADDRESSES[0], "ip", "link", "set", f"tun{index}", "netns", self.processes[address].pid)
            for command in ("link set lo up", f"link set tun{index} txqueuelen 5000 up",
                            f"address add {address}/16 dev tun{index}"):
                self._run_on_machine(address, "ip", *command.split())
        (self.root / "topology.yaml").write_text(self.topology)
        run_epochwall("deploy", self.root / "topology.yaml", "--state-dir", self.directory)
        for machine in sorted((self.directory / "machines").iterdir()):
            shutil.copytree(machine, self.root / machine.name)
            self._run_epochwall(machine.name, "up")
        super().start()

    def stop(self) -> None:
        for address, process in self.processes.items():
            if (self.root / address).exists():
                self._run_epochwall(address, "down", "--drop-connections")
            process.kill()
            process.wait()

    def get_process_id(self, name: str) -> int:
        return Cluster(self.root / self.get_node(name)["machine"]).get_process_id(name)

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.run_node_command(name, "start", "--no-wait")

    def run_node_command(self, name: str, *arguments: str) -> None:
        self._run_epochwall(self.get_node(name)["machine"], "node", *arguments, name)

    def _run_epochwall(self, address: str, *arguments: str) -> None:
        self._run_on_machine(address, self.build_directory / "bin" / "epochwall", *arguments,
                             "--state-dir", self.root / address)

    def _run_on_machine(self, address: str, *command: object) -> None:
        subprocess.run(["nsenter", "--net", f"--target={self.processes[address].pid}", *map(str, command)],
                       check=True, stdout=subprocess.DEVNULL)
