"""Runs datapath-load against a testbed, and checks the verdicts."""

import json
import os
import socket
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from support.programs import BUILD_DIRECTORY

Report = dict[str, Any]

SHARD_COUNT = 4
VMS_PER_HOST = 8
PEER_CORE_COUNT = 8
MAX_LOSS_RATIO = 0.001
STEP_SECONDS = 1.0
RATE_STEP = 1.25


def get_vm_address(host_index: int, vm_index: int) -> str:
    """The last byte modulo SHARD_COUNT is the VM's shard."""
    return f"10.{host_index // 256}.{host_index % 256}.{vm_index + 16}"


def allocate_shard_addresses() -> list[str]:
    sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(SHARD_COUNT)]
    for shard_socket in sockets:
        shard_socket.bind(("127.0.0.1", 0))
    return ["%s:%d" % shard_socket.getsockname() for shard_socket in sockets]


@dataclass
class Testbed:
    """Switches that are ready for load. `get_process_id` names the switch of the first host."""

    directory: Path
    hosts: list[Report]
    shard_addresses: list[str]
    get_process_id: Callable[[], int]
    peer_process_ids: list[int] = field(default_factory=list)
    load_cores: list[int] = field(default_factory=lambda: sorted(os.sched_getaffinity(0)))
    default_options: Report = field(default_factory=dict)
    open_rate: float = 100_000
    connection_count: int = 0

    def isolate_switch(self) -> None:
        """Give the switch under test a core of its own, and keep its peers off that core and off the load's.

        On loopback the sender pays for waking the receiver, which between machines it does not. Peers that share few
        cores under SCHED_BATCH are woken without an interrupt, which removes most of that cost.
        """
        *other_cores, own_core = self.load_cores
        self.load_cores = other_cores[:2 * SHARD_COUNT + 1]
        os.sched_setaffinity(self.get_process_id(), [own_core])
        for process_id in self.peer_process_ids:
            os.sched_setaffinity(process_id, other_cores[len(self.load_cores):][:PEER_CORE_COUNT])
            os.sched_setscheduler(process_id, os.SCHED_BATCH, os.sched_param(0))

    def start_load(self, **options: object) -> subprocess.Popen[str]:
        """Return once the first packet is about to be sent. `options` are datapath-load's."""
        plan_file = self.directory / "plan.json"
        plan_file.write_text(json.dumps({"shard_addresses": self.shard_addresses, "hosts": self.hosts}))
        options = {"plan": plan_file, "process_id": self.get_process_id(), "connection_count": self.connection_count,
                   **self.default_options, **options}
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        process = subprocess.Popen([BUILD_DIRECTORY / "bin" / "datapath-load", *arguments], stdout=subprocess.PIPE,
                                   text=True, preexec_fn=lambda: os.sched_setaffinity(0, self.load_cores))
        assert process.stdout and process.stdout.readline() == "started\n", "datapath-load did not start"
        return process

    def run_load(self, **options: object) -> Report:
        return finish_load(self.start_load(**options))

    def open_connections(self, total_count: int) -> None:
        """Complete TCP handshakes until there are `total_count` connections. A phase with losses is repeated."""
        for phase in ("syn", "syn-ack", "ack"):
            reports = (self.run_load(phase=phase, first_connection=self.connection_count, rate=self.open_rate,
                                     connection_count=total_count - self.connection_count) for _ in range(3))
            assert any(report["lost"] == 0 for report in reports), f"handshake phase {phase} lost packets three times"
        self.connection_count = total_count

    def find_peak(self, first_rate: float, **options: object) -> Report:
        """Raise the offered rate until the switch falls behind twice, and return the step with the best rate.

        A step counts only if it lost at most MAX_LOSS_RATIO. Its rate is over the time until the last packet arrived,
        so socket buffers cannot hide an overload.
        """
        steps, rate, failure_count = [], first_rate, 0
        while failure_count < 2:
            step = self.run_load(rate=rate, seconds=STEP_SECONDS, **options)
            if step["lost"] <= MAX_LOSS_RATIO * step["sent"]:
                steps.append(step)
            if step["packets_per_second"] < 0.95 * rate or step not in steps:
                failure_count += 1
                rate *= RATE_STEP ** -0.5
            else:
                rate *= RATE_STEP
        if not steps:
            assert first_rate > 20_000, "the switch loses packets at every rate"
            return self.find_peak(first_rate / 2, **options)
        return max(steps, key=lambda step: step["packets_per_second"])


def finish_load(process: subprocess.Popen[str]) -> Report:
    assert process.stdout
    report = json.loads(process.stdout.read())
    assert process.wait() == 0
    assert report["wrong"] == 0, f"{report['wrong']} denied, damaged or misdelivered packets arrived"
    report["lost"] = report["sent"] - report["received"]
    report["packets_per_second"] = report["received"] / max(report["receive_seconds"], report["send_seconds"])
    report["packets_per_cpu_second"] = report["received"] / report["cpu_seconds"] if report["cpu_seconds"] else 0
    return report
