#!/usr/bin/python3
"""Overloads one machine of a scaled region, and measures its overhead and its recovery. It needs root and four cores.

Four machines in network namespaces run the hosts. The first has a core of its own, of which a real-time process takes
a part, as a hypervisor would. Its packets pass a tunnel that needs the same core. Each overload takes more of that
core, or limits the packets that the machine sends.
"""

import argparse
import json
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from ctypes import c_double
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from delayed_cluster import ADDRESSES, DelayedCluster  # noqa: E402

OVERLOADED_INDEX = 4
OVERLOADED_ADDRESS = ADDRESSES[OVERLOADED_INDEX]
MACHINE_COUNT = 4
SAMPLE_SECONDS = 2.0
STEAL_PERIOD_SECONDS = 0.005
MAX_OVERHEAD_FACTOR = 2
MAX_RECOVERY_SECONDS = 10
NORMAL_FACTOR = 1.3
MAX_LOSS_SHARE = 0.02


def format_topology(hosts_per_machine: int) -> str:
    machines = [{"addresses": f"10.88.{1 + zone}.1", "roles": ["etcd", "controller", "relay"], "zone": f"zone-{zone}"}
                for zone in range(3)]
    return json.dumps({"machines": machines + [
        {"addresses": f"10.88.{4 + index}.1", "roles": ["leaf"], "hosts": hosts_per_machine,
         "zone": f"zone-{index % 3}"} for index in range(MACHINE_COUNT)]})


def scale_region(host_count: int, opens_per_host: float, is_setup: bool) -> dict[str, Any]:
    """Return region.json with the same figures for each host, but without its hot hosts, events and faults."""
    workload: dict[str, Any] = json.loads((Path(__file__).parent / "workloads" / "region.json").read_text())
    scale = host_count / workload["host_count"]
    for name in ("hot_hosts", "events", "faults", "revocable_groups", "steady_duration_s"):
        del workload[name]
    del workload["edits"]["measured"]
    for item in (workload, workload["edits"], *workload["featured_tenants"], *workload["traffic"]):
        for name in ("host_count", "vm_count", "tenant_count", "connection_count"):
            if name in item:
                item[name] = round(item[name] * scale / (1 if is_setup or name != "connection_count" else 10))
        for name in ("packets_per_second", "new_connections_per_second", "edits_per_second"):
            if name in item:
                item[name] *= scale
    return workload | {"duration_s": 600, "setup_connections_per_second": round(opens_per_host * host_count)}


def steal_cpu(core: int, stolen_share: c_double) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        end_time = time.monotonic() + stolen_share.value * STEAL_PERIOD_SECONDS
        while time.monotonic() < end_time:
            pass
        time.sleep((1 - stolen_share.value) * STEAL_PERIOD_SECONDS)


@dataclass
class Sample:
    """Rates for each host of the overloaded machine, except for the cluster's placement epochs."""
    cpu_ms: float
    time_slices: float
    offered_packets: float
    dropped_packets: float
    admitted_entries: float
    placement_epochs: float

    def is_within(self, factor: float, normal: "Sample") -> bool:
        return self.cpu_ms <= factor * normal.cpu_ms and self.offered_packets <= factor * normal.offered_packets

    def __str__(self) -> str:
        return ", ".join(f"{name} {value:.1f}" for name, value in vars(self).items())


def average_samples(samples: list[Sample]) -> Sample:
    return Sample(*map(fmean, zip(*(vars(sample).values() for sample in samples))))


class Machine:
    def __init__(self, cluster: DelayedCluster, core: int, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.namespace_process_id = cluster.processes[OVERLOADED_ADDRESS].pid
        nodes = [node for node in cluster.manifest["nodes"] if node["machine"] == OVERLOADED_ADDRESS]
        self.switch_names = [node["name"] for node in nodes if node["role"] == "switch"]
        self.switch_process_ids = [cluster.get_process_id(name) for name in self.switch_names]
        for node in nodes:
            for task in Path(f"/proc/{cluster.get_process_id(node['name'])}/task").iterdir():
                os.sched_setaffinity(int(task.name), {core})
        subprocess.run(["nsenter", "--net", f"--target={self.namespace_process_id}", "ip", "link", "set",
                        f"tun{OVERLOADED_INDEX}", "txqueuelen", str(options.queue_packets)], check=True)
        self.network = cluster.processes[ADDRESSES[0]]
        self.tunnel_microseconds: float = options.tunnel_microseconds
        tunnel_id = next(int(path.parent.name) for path in Path(f"/proc/{self.network.pid}/task").glob("*/comm")
                         if path.read_text() == "tunnel\n")
        os.sched_setscheduler(tunnel_id, os.SCHED_OTHER, os.sched_param(0))
        os.sched_setaffinity(tunnel_id, {core})

    def limit_packet_rate(self, packets_per_second: float) -> None:
        assert self.network.stdin
        self.network.stdin.write(f"{packets_per_second} {self.tunnel_microseconds}\n".encode())
        self.network.stdin.flush()

    def read_counters(self) -> list[float]:
        statistics = [[int(field) for field in path.read_text().split()] for process_id in self.switch_process_ids
                      for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
        device = next(line.split() for line in Path(f"/proc/{self.namespace_process_id}/net/dev").open()
                      if f"tun{OVERLOADED_INDEX}:" in line)
        host_count = len(self.switch_names)
        other_names = self.cluster.get_node_names("switch")[host_count::8]
        return [sum(row[0] for row in statistics) / 1e6 / host_count, sum(row[2] for row in statistics) / host_count,
                (int(device[10]) + int(device[12])) / host_count, int(device[12]) / host_count,
                fmean(self.cluster.fetch_metrics(name)["epochwall_switch_admitted_connections_total"]
                      for name in other_names),
                sum(self.cluster.fetch_metrics(name).get("epochwall_controller_placement_epochs_total", 0)
                    for name in self.cluster.get_node_names("controller"))]

    def record_phase(self, label: str, seconds: float) -> list[Sample]:
        samples = []
        before, start_time = self.read_counters(), time.monotonic()
        for _ in range(round(seconds / SAMPLE_SECONDS)):
            time.sleep(SAMPLE_SECONDS)
            after, end_time = self.read_counters(), time.monotonic()
            samples.append(Sample(*((new - old) / (end_time - start_time) for old, new in zip(before, after))))
            before, start_time = after, end_time
            print(f"  {label}: {samples[-1]}", flush=True)
        return samples


def run_overloads(machine: Machine, stolen_share: c_double, options: argparse.Namespace) -> bool:
    machine.limit_packet_rate(1e9)
    stolen_share.value = options.stolen_share
    normal = average_samples(machine.record_phase("normal", options.seconds)[1:])
    print(f"normal: {normal}")
    normal_packet_rate = normal.offered_packets * len(machine.switch_names)
    machine.limit_packet_rate(options.network_factor * normal_packet_rate)
    has_passed = True
    for overload in options.overloads:
        if overload == "cpu":
            stolen_share.value = 0.93
        else:
            machine.limit_packet_rate(0.4 * normal_packet_rate)
        congested = average_samples(machine.record_phase(overload, options.seconds))
        stolen_share.value = options.stolen_share
        machine.limit_packet_rate(options.network_factor * normal_packet_rate)
        samples = machine.record_phase("recovery", 2 * options.seconds)
        recovered = average_samples(samples[round(MAX_RECOVERY_SECONDS / SAMPLE_SECONDS):])
        is_good = (congested.is_within(MAX_OVERHEAD_FACTOR, normal) and recovered.is_within(NORMAL_FACTOR, normal)
                   and recovered.dropped_packets < MAX_LOSS_SHARE * recovered.offered_packets)
        print(f"{overload} overload: {congested}\nfrom {MAX_RECOVERY_SECONDS} s after it: {recovered}")
        print("PASSED" if is_good else "FAILED", flush=True)
        has_passed &= is_good
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts-per-machine", type=int, default=25)
    parser.add_argument("--phase", choices=["setup", "load"], default="setup", help="of the workload")
    parser.add_argument("--opens-per-host", type=float, default=25, help="each second of the set-up")
    parser.add_argument("--overloads", nargs="*", choices=["cpu", "network"], default=["cpu", "network"])
    parser.add_argument("--seconds", type=float, default=10, help="of each overload")
    parser.add_argument("--stolen-share", type=float, default=0.72, help="of the core, outside the overloads")
    parser.add_argument("--network-factor", type=float, default=1.5, help="the capacity, over the normal packet rate")
    parser.add_argument("--queue-packets", type=int, default=1000)
    parser.add_argument("--tunnel-microseconds", type=float, default=25, help="of CPU time for each packet")
    parser.add_argument("--log-dir", type=Path, help="keep the cluster's directory there")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    stolen_share = c_double.from_buffer(mmap.mmap(-1, 8))
    multiprocessing.Process(target=steal_cpu, args=(core, stolen_share), daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        root = options.log_dir or Path(directory)
        root.mkdir(exist_ok=True)
        is_setup = options.phase == "setup"
        (root / "workload.json").write_text(json.dumps(scale_region(
            MACHINE_COUNT * options.hosts_per_machine, options.opens_per_host if is_setup else 200, is_setup)))
        cluster = DelayedCluster(root, format_topology(options.hosts_per_machine),
                                 network_options=(f"--tunnel-device={OVERLOADED_INDEX}",))
        try:
            cluster.start()
            machine = Machine(cluster, core, options)
            with subprocess.Popen([cluster.build_directory / "bin" / "epochwall", "bench", "--keep-policy",
                                   "--state-dir", cluster.directory, "--workload", root / "workload.json"],
                                  stderr=subprocess.PIPE, text=True) as bench:
                try:
                    assert bench.stderr
                    marker = "connections are open" if is_setup else "Offering the load"
                    assert any(marker in line for line in bench.stderr), "the benchmark has ended early"
                    return 0 if run_overloads(machine, stolen_share, options) else 1
                finally:
                    bench.send_signal(signal.SIGKILL)
        finally:
            stolen_share.value = 0
            cluster.stop()


if __name__ == "__main__":
    sys.exit(main())
