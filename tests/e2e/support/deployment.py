"""A deployment in which each "machine" is one loopback address and a copy of its directory."""

import shutil
from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster
from .programs import run_epochwall

# Local clusters never use 127.5.0.0/16, and only test_deployment.py does outside a private network.
TOPOLOGY = """
machines:
  - addresses: 127.5.{subnet}.{{1..{control_machine_count}}}
    roles: [etcd, controller, relay]
  - addresses: [127.5.{subnet}.10, 127.5.{subnet}.11]
    hosts: 2
"""


class Deployment:
    def __init__(self, root: Path, subnet: int, adopt_cluster: Callable[[Path], Cluster],
                 extra_topology: str = "", control_machine_count: int = 3) -> None:
        self.root = root
        self.adopt_cluster = adopt_cluster
        self.machines: dict[str, Cluster] = {}
        self.operator = Cluster(root / "operator")
        topology = TOPOLOGY.format(subnet=subnet, control_machine_count=control_machine_count)
        (root / "topology.yaml").write_text(topology + extra_topology)
        run_epochwall("deploy", root / "topology.yaml", "--state-dir", self.operator.directory)

    def copy_directories(self) -> None:
        for source in sorted((self.operator.directory / "machines").iterdir()):
            shutil.copytree(source, self.root / source.name, dirs_exist_ok=True)
            if source.name not in self.machines:
                self.machines[source.name] = self.adopt_cluster(self.root / source.name)

    def start(self) -> None:
        self.copy_directories()
        for name, machine in self.machines.items():
            machine.start("--data-dir", self.root / "data" / name)
        self.operator.start()

    def run_on_machines(self, *arguments: str) -> None:
        for machine in self.machines.values():
            # As from a shell that has sourced the operator's openrc: --state-dir takes precedence.
            self.operator.run_command(*arguments, "--state-dir", machine.directory)
