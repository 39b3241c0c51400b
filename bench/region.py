#!/usr/bin/python3
"""Measures a region's control plane on one machine, with scale-bench in place of the switches.

The scenarios run in turn on one cluster. Rates are those of a region, scaled to --hosts, except for port edits.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from support.cluster import Cluster  # noqa: E402
from support.control_plane import find_active_controller  # noqa: E402
from support.programs import BUILD_DIRECTORY  # noqa: E402
from support.traffic import BackgroundTask  # noqa: E402

ROLES = ("etcd", "controller", "relay")
REGION_HOST_COUNT = 10_000
REGION_EDIT_RATE = 1500
LARGE_TENANT_PORTS_PER_HOST = 6.4
OUTAGE_SECONDS = 600
# The edits of a zone's outage are offered this many times faster than in real time.
OUTAGE_SPEEDUP = 4
# Starved relays alternate between these two.
RELAY_RUN_SECONDS = 0.001
RELAY_PAUSE_SECONDS = 0.018


def read_thread_seconds(process_id: int) -> dict[str, float]:
    return {task.name: int((task / "schedstat").read_text().split()[0]) / 1e9
            for task in Path(f"/proc/{process_id}/task").iterdir()}


class Region:
    def __init__(self, cluster: Cluster, bench: subprocess.Popen[str], options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.bench = bench
        self.seconds: float = options.seconds
        self.edit_rate: float = REGION_EDIT_RATE * options.hosts / REGION_HOST_COUNT

    def sample_counters(self) -> dict[tuple[str, str], float]:
        """Return CPU seconds by role and thread, and the updates of each relay process."""
        counters = {("bench", thread): value for thread, value in read_thread_seconds(self.bench.pid).items()}
        for role in ROLES:
            for name in self.cluster.get_node_names(role):
                process_id = self.cluster.get_process_id(name)
                counters |= {(role, thread): value for thread, value in read_thread_seconds(process_id).items()}
                if role == "relay":
                    metrics = self.cluster.fetch_metrics(name)
                    counters["updates", str(process_id)] = metrics["epochwall_relay_updates_total"]
                elif role == "controller":
                    metrics = self.cluster.fetch_metrics(name)
                    counters["takeovers", str(process_id)] = sum(
                        value for key, value in metrics.items() if key.startswith("epochwall_controller_takeovers"))
        return counters

    def run_phase(self, label: str, action: Callable[[], object] | None = None, **fields: float) -> None:
        """Offer the load of `fields`, run `action` at its start, and print the results."""
        assert self.bench.stdin and self.bench.stdout
        phase = {"seconds": self.seconds, "rule_edit_rate": self.edit_rate, "urgent_share": 0.25,
                 "large_tenant_rule_rate": 1, "port_creation_rate": 0, "port_deletion_rate": 0,
                 "runs_first_zone": True, "times_first_zone": True, **fields}
        before, start_time = self.sample_counters(), time.monotonic()
        print(json.dumps(phase), file=self.bench.stdin, flush=True)
        if action:
            action()
        result = json.loads(self.bench.stdout.readline())
        after, seconds = self.sample_counters(), time.monotonic() - start_time
        rates = {key: (value - before.get(key, 0)) / seconds for key, value in after.items()}

        def sum_rates(kind: str) -> float:
            return sum(rate for key, rate in rates.items() if key[0] == kind)

        sequencer_rate = max(rate for key, rate in rates.items() if key[0] == "controller")
        if "loaded_s" in result:
            print("{}: created after {created_s:.1f} s, on all hosts after {loaded_s:.1f} s".format(label, **result))
        else:
            print(f"{label} ({seconds:.0f} s; {result['failed_requests']} requests failed; the first was acknowledged "
                  f"after {result['first_acknowledgement_s']:.2f} s; "
                  f"{result['undelivered_rules']} rules were not seen on every host)")
        for name, latency in result.get("latency_ms", {}).items():
            print("  {}: p50 {p50:.1f}, p99 {p99:.1f}, max {max:.1f} ms ({count} edits)".format(name, **latency))
        print(f"  {sum_rates('updates'):.0f} updates/s; {sum_rates('takeovers') * seconds:.0f} takeovers; cores: "
              + ", ".join(f"{role} {sum_rates(role):.2f}" for role in (*ROLES, "bench"))
              + f", busiest controller thread {sequencer_rate:.2f}")
        for zone, totals in result["zones"].items():
            print("  {}: {:.1f} MB, {snapshots} snapshots, {scope_lists} scope lists; {fenced_hosts} hosts fenced "
                  "for up to {max_fenced_s:.1f} s, until {fenced_until_s:.1f} s, {still_fenced_hosts} at the end"
                  .format(zone, totals["received_bytes"] / 1e6, **totals), flush=True)

    def measure_restart(self, label: str, *roles: str) -> None:
        names = self.cluster.get_node_names(*roles)

        def restart_nodes() -> None:
            time.sleep(0.5)  # So that some hosts lack an edit.
            self.cluster.restart_nodes(*names)

        self.run_phase(f"{label} at 0.5 s", restart_nodes, seconds=3 * self.seconds)

    def measure_cold_start(self) -> None:
        names = self.cluster.get_node_names(*ROLES)
        self.run_phase("before the cold start", seconds=1)
        self.cluster.restart_nodes(*names)
        self.run_phase("cold start", seconds=3 * self.seconds)

    def measure_zone_return(self) -> None:
        self.run_phase("a zone's 10 minutes of absence", seconds=OUTAGE_SECONDS / OUTAGE_SPEEDUP,
                       rule_edit_rate=OUTAGE_SPEEDUP * self.edit_rate, runs_first_zone=False, times_first_zone=False)
        self.run_phase("without the zone", runs_first_zone=False, times_first_zone=False)
        self.run_phase("the zone returns", times_first_zone=False)

    def measure_port_edits(self, rate: int) -> None:
        self.run_phase(f"{rate} port edits/s", port_creation_rate=0.55 * rate, port_deletion_rate=0.45 * rate)

    def measure_starved_burst(self) -> None:
        names = self.cluster.get_node_names("relay")

        def pause_relays() -> None:
            self.cluster.signal_nodes(signal.SIGSTOP, *names)
            time.sleep(RELAY_PAUSE_SECONDS)
            self.cluster.signal_nodes(signal.SIGCONT, *names)

        with BackgroundTask(pause_relays, RELAY_RUN_SECONDS):
            self.run_phase("starved relays")
            self.run_phase("with 1,000 port creations/s", port_creation_rate=1000, seconds=2 * self.seconds)
            self.run_phase("after the burst")

    def measure_edit_rate(self, rate: int) -> None:
        self.run_phase(f"{rate} rule edits/s", rule_edit_rate=rate, urgent_share=0.25 * min(1, self.edit_rate / rate))


SCENARIOS: dict[str, Callable[[Region], None]] = {
    "bind-ports": lambda region: region.run_phase("binding all ports"),
    "steady": lambda region: region.run_phase("steady"),
    "ports-100": lambda region: region.measure_port_edits(100),
    "ports-1000": lambda region: region.measure_port_edits(1000),
    "port-burst": lambda region: region.run_phase("1,000 port creations/s", port_creation_rate=1000),
    "starved-burst": Region.measure_starved_burst,
    "large-tenant-rules": lambda region: region.run_phase("20 rules/s on all hosts", large_tenant_rule_rate=20),
    "edits-3000": lambda region: region.measure_edit_rate(3000),
    "edits-15000": lambda region: region.measure_edit_rate(15_000),
    "relay-restart": lambda region: region.measure_restart("all relays restart", "relay"),
    "cold-start": Region.measure_cold_start,
    "zone-return": Region.measure_zone_return}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=" ".join(SCENARIOS))
    parser.add_argument("--hosts", type=int, default=REGION_HOST_COUNT, help="a multiple of 2,000")
    parser.add_argument("--large-tenant-ports", type=int, help=f"default: {LARGE_TENANT_PORTS_PER_HOST} for each host")
    parser.add_argument("--relays", type=int, default=5)
    parser.add_argument("--threads", type=int, default=12, help="for the leaves and subscribers; 0 runs none")
    parser.add_argument("--seconds", type=float, default=10, help="of a phase")
    parser.add_argument("--cluster-build", type=Path, default=BUILD_DIRECTORY,
                        help="the build directory of the controllers and relays, such as another release's")
    options = parser.parse_args()
    if "bind-ports" in options.scenarios[1:]:
        parser.error("bind-ports must be the first scenario")
    port_count = options.large_tenant_ports or round(LARGE_TENANT_PORTS_PER_HOST * options.hosts)
    with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
        cluster = Cluster(Path(directory), options.cluster_build)
        try:
            cluster.start("--hosts", 0, "--relays", options.relays, "--leaves", 1)
            command = [BUILD_DIRECTORY / "bin" / "scale-bench", f"--state-dir={directory}", f"--hosts={options.hosts}",
                       f"--large-tenant-ports={port_count}", f"--threads={options.threads}"]
            if options.scenarios[0] == "bind-ports":
                command.append("--bind-in-first-phase")
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as bench:
                assert bench.stdout and bench.stdout.readline() == "ready\n", "scale-bench could not create the region"
                print(f"{options.hosts} hosts; {find_active_controller(cluster)} is active", flush=True)
                region = Region(cluster, bench, options)
                for name in options.scenarios:
                    SCENARIOS[name](region)
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
