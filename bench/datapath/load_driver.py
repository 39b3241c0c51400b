"""Runs datapath-load against a testbed, and checks the verdicts."""

import ipaddress
import json
import logging
import math
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from support.programs import BUILD_DIRECTORY

Report = dict[str, Any]
Figures = dict[str, float]
Results = Iterator[tuple[str, Figures]]  # Each item is a case's name and its figures.

VMS_PER_HOST = 40
FEW_PEER_COUNT = 3
CHEAP_PEER_PORT = 7200
MAX_LOSS_RATIO = 0.001
RATE_FACTOR = math.sqrt(2)
BISECTION_COUNT = 3
CORES = sorted(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Layout:
    """Host 0 is under test, and has `worker_count` forwarding threads."""

    worker_count: int
    peer_count: int = FEW_PEER_COUNT
    has_one_vm: bool = False  # On host 0. All shards then share one UDP address.
    is_light_load: bool = False
    is_routed: bool = False  # Host 0's VMs are in a network of their own, so every packet crosses a router.
    has_udp_ports: bool = True  # Otherwise the testbed starts without VMs.
    has_cheap_peers: bool = False  # The load generator stands in for their switches. Each has one VM.

    @property
    def shard_count(self) -> int:
        """The load generator's threads: a power of two, which takes at most half of the cores."""
        count = 4 if self.worker_count <= 2 or self.is_light_load else 16 if self.has_cheap_peers else 8
        return min(count, 2 ** int(math.log2(max(len(CORES) // 2, 1))))

    def get_worker_count(self, host_index: int) -> int:
        """Several peers together get at least 1.5 times the workers of host 0, so that it is the bottleneck."""
        if host_index == 0:
            return self.worker_count
        return min(self.worker_count, math.ceil(1.5 * self.worker_count / self.peer_count))

    def list_vm_addresses(self, host_index: int) -> list[str]:
        """The last byte modulo `shard_count` is the VM's shard. A VM that all shards share is repeated."""
        if host_index == 0 and self.has_one_vm:
            return [get_vm_address(0, 0)] * self.shard_count
        vm_count = VMS_PER_HOST if host_index == 0 or self.peer_count <= FEW_PEER_COUNT else 1
        return [get_vm_address(host_index, index) for index in range(vm_count + -vm_count % self.shard_count)]

    def list_ethernet_hosts(self, interfaces: list[str]) -> list[Report]:
        """Return the plan's hosts, if host 0's VMs are behind the first interface and all others behind the second."""
        return [{"interface": interfaces[min(host_index, 1)],
                 "vms": [{"address": address, "port_number": 0} for address in self.list_vm_addresses(host_index)]}
                for host_index in range(1 if self.has_cheap_peers else self.peer_count + 1)]

    def list_cheap_peers(self, first_address: str) -> list[Report]:
        """Return each peer's VM. Peer 1 has the tunnel address `first_address`."""
        return [{"address": get_vm_address(1 + index, 0), "port_number": 0,
                 "tunnel_address": str(ipaddress.ip_address(first_address) + index)}
                for index in range(self.peer_count)]

    def group_cheap_peers(self, vms: list[Report], **host_fields: str) -> list[Report]:
        """Return the plan's hosts after the first."""
        assert len(vms) % self.shard_count == 0, f"peer_count must be a multiple of {self.shard_count}"
        return [{**host_fields, "vms": vms[start:start + self.shard_count]}
                for start in range(0, len(vms), self.shard_count)]

    def list_shard_addresses(self) -> list[str]:
        return [f"127.199.0.{1 if self.has_one_vm else 1 + index}:7100" for index in range(self.shard_count)]


def get_vm_address(host_index: int, vm_index: int) -> str:
    return f"10.{host_index // 256}.{host_index % 256}.{vm_index + 16}"


def find_peak(run_step: Callable[[float], Report], first_rate: float, max_p99_us: float = math.inf) -> Report | None:
    """Raise the offered rate until two steps in a row fail, bisect, and return the best step that passed.

    A step passes if it loses at most MAX_LOSS_RATIO and reaches 95% of its rate, timed until the last packet arrived,
    so that socket buffers cannot hide an overload. Return None if none passes down to an eighth of `first_rate`.
    The result's `failed_below` counts the steps that failed at lower rates.
    """
    passed_steps: dict[float, Report] = {}
    failed_rates: list[float] = []

    def try_rate(rate: float) -> bool:
        step = run_step(rate)
        logging.info("%.3g M/s offered: %.3g M/s, %.2g%% lost, sent in %.2f s, p99 %.2g ms", rate / 1e6,
                     step["packets_per_second"] / 1e6, 100 * step["lost"] / step["sent"], step["send_seconds"],
                     step["p99_us"] / 1e3)
        if (step["packets_per_second"] >= 0.95 * rate and step["lost"] <= MAX_LOSS_RATIO * step["sent"]
                and step["p99_us"] <= max_p99_us):
            passed_steps[rate] = step
        else:
            failed_rates.append(rate)
        return rate in passed_steps

    rate, failure_count = first_rate, 0
    while failure_count < 2:
        failure_count = 0 if try_rate(rate) else failure_count + 1
        rate *= RATE_FACTOR
    if not passed_steps and not any(try_rate(first_rate / RATE_FACTOR ** power) for power in range(1, 7)):
        return None
    for index in range(1, BISECTION_COUNT + 1):
        try_rate(max(passed_steps) * RATE_FACTOR ** 0.5 ** index)
    peak_rate = max(passed_steps)
    return {**passed_steps[peak_rate], "failed_below": sum(rate < peak_rate for rate in failed_rates)}


@contextmanager
def reserve_load_cores(layout: Layout) -> Iterator[None]:
    """Keep the processes that start in the `with` block off the cores of the load generator's threads."""
    os.sched_setaffinity(0, CORES[layout.shard_count:] or CORES)
    try:
        yield
    finally:
        os.sched_setaffinity(0, CORES)


@dataclass
class Testbed:
    """Switches that are ready for load. `get_process_id` names the switch of the first host."""

    directory: Path
    hosts: list[Report]
    layout: Layout
    get_process_id: Callable[[], int]
    peers: Report | None = None  # With cheap peers, their tunnel: see load/plan.h.
    default_options: Report = field(default_factory=dict)
    open_rate: float = 200_000
    connection_count: int = 0

    def start_load(self, **options: object) -> subprocess.Popen[str]:
        """Return once the first packet is about to be sent. `options` are datapath-load's."""
        plan_file = self.directory / "plan.json"
        plan_file.write_text(json.dumps({"shard_addresses": self.layout.list_shard_addresses(), "hosts": self.hosts,
                                         "peers": self.peers}))
        options = {"plan": plan_file, "process_id": self.get_process_id(), "connection_count": self.connection_count,
                   **self.default_options, **options}
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        process = subprocess.Popen([BUILD_DIRECTORY / "bin" / "datapath-load", *arguments], stdout=subprocess.PIPE,
                                   text=True, preexec_fn=lambda: os.sched_setaffinity(0, CORES))
        assert process.stdout and process.stdout.readline() == "started\n", "datapath-load did not start"
        return process

    def run_load(self, **options: object) -> Report:
        return finish_load(self.start_load(**options))

    def open_connections(self, total_count: int) -> None:
        """Complete TCP handshakes until there are `total_count` connections. They are repeated after a loss."""
        if total_count <= self.connection_count:
            return
        reports = (self.run_load(phase="handshake", first_connection=self.connection_count,
                                 rate=self.open_rate / divisor, connection_count=total_count - self.connection_count)
                   for divisor in (1, 2, 4))
        assert any(report["lost"] == 0 for report in reports), "handshakes were lost three times"
        self.connection_count = total_count


def finish_load(process: subprocess.Popen[str]) -> Report:
    assert process.stdout
    report = json.loads(process.stdout.read())
    assert process.wait() == 0
    assert report["wrong"] == 0, f"{report['wrong']} denied, damaged or misdelivered packets arrived"
    report["lost"] = report["sent"] - report["received"]
    report["packets_per_second"] = report["received"] / max(report["receive_seconds"], report["send_seconds"])
    report["packets_per_cpu_second"] = report["received"] / report["cpu_seconds"] if report["cpu_seconds"] else 0
    return report
