#!/usr/bin/python3
"""Measures the control plane alone, on a local cluster: `bench/control_plane.py [SCENARIO]...` after `make build`."""

import argparse
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from delayed_cluster import DelayedCluster  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.control_plane import find_active_controller, find_etcd_leader  # noqa: E402
from support.programs import BUILD_DIRECTORY  # noqa: E402
from support.waiting import wait_until  # noqa: E402

STAGES = ("controller_queue_wait", "controller_batch_wait", "controller_etcd_write", "replication_commit")
HEDGE_DELAY_SECONDS = 0.17  # As in the command-line client.
STORAGE_ROUND_COUNT = 18  # Of 300,000 edits each.
STORAGE_METRICS = {"checkpoint": ("controller", "epochwall_controller_checkpoint_bytes"),
                   "log": ("controller", "epochwall_controller_log_bytes"),
                   "etcd file": ("etcd", "etcd_mvcc_db_total_size_in_bytes"),
                   "etcd resident": ("etcd", "process_resident_memory_bytes"),
                   "controller resident": ("controller", "process_resident_memory_bytes"),
                   "relay resident": ("relay", "process_resident_memory_bytes")}


def start_load(cluster: Cluster, **options: float) -> subprocess.Popen[str]:
    """Return once the load has begun."""
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    load = subprocess.Popen([BUILD_DIRECTORY / "benchmarks" / "edit_load_bench", f"--state-dir={cluster.directory}",
                             *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert load.stderr and load.stderr.readline().startswith("offering")
    return load


def report_load(label: str, load: subprocess.Popen[str]) -> None:
    print(f"{label}: {' '.join(load.communicate()).strip()}", flush=True)


def read_cpu_seconds(cluster: Cluster, role: str) -> float:
    stats = [Path(f"/proc/{cluster.get_process_id(name)}/stat").read_text().split()
             for name in cluster.get_node_names(role)]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def wait_for_leader_placement(cluster: Cluster) -> None:
    if isinstance(cluster, DelayedCluster):
        wait_until(lambda: find_etcd_leader(cluster)[-1] == find_active_controller(cluster)[-1],
                   "etcd's leader is on the active controller's machine", timeout=90)


def measure_rate(cluster: Cluster, rate: int, seconds: int) -> None:
    wait_for_leader_placement(cluster)
    active = find_active_controller(cluster)
    load = start_load(cluster, rate=rate, seconds=seconds, projects=200)
    cpu_before = {role: read_cpu_seconds(cluster, role) for role in ("etcd", "controller", "relay")}
    before = cluster.fetch_metrics(active)
    report_load("load", load)
    cores = [f"{role} {(read_cpu_seconds(cluster, role) - start) / seconds:.2f}" for role, start in cpu_before.items()]
    change = {name.removeprefix("epochwall_"): value - before.get(name, 0)
              for name, value in cluster.fetch_metrics(active).items()}
    means = [f"{stage.partition('_')[2]} {1e3 * change[f'{stage}_seconds_sum'] / change[f'{stage}_seconds_count']:.2f}"
             for stage in STAGES]
    print(f"  cores: {', '.join(cores)}; mean ms: {', '.join(means)}; "
          f"{change['controller_etcd_write_seconds_count'] / seconds:.0f} writes/s, "
          f"{change.get('controller_repeated_writes_total', 0):.0f} repeated")


def measure_neighbours(cluster: Cluster) -> None:
    report_load("alone", start_load(cluster, seconds=6))
    neighbours = start_load(cluster, seconds=6)
    burst = start_load(cluster, rate=3000, projects=1, seconds=6)
    report_load("beside a burst", neighbours)
    report_load("  the burst", burst)

    neighbours = start_load(cluster, seconds=6)
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    with ExitStack() as connections:
        for url in map(urlsplit, cluster.admin.urls * 300):
            connection = context.wrap_socket(socket.create_connection((url.hostname, url.port or 0)),
                                             server_hostname=url.hostname)
            connections.enter_context(connection).send(b"POST /v2.0/ports HTTP/1.1\r\nContent-Length: 9999\r\n\r\n{")
        report_load("beside 900 slow connections", neighbours)


def measure_failover(cluster: Cluster) -> None:
    create_ports(cluster)
    for roles in (["etcd"], ["controller"], ["etcd", "controller", "relay"]):
        for is_paused in (False, True):
            wait_for_leader_placement(cluster)
            names = {"etcd": find_etcd_leader(cluster), "controller": find_active_controller(cluster),
                     "relay": "relay-0"}
            targets = [names[role] for role in roles]
            load = start_load(cluster, seconds=3, hedge_delay=HEDGE_DELAY_SECONDS)
            time.sleep(1)
            (cluster.pause_nodes if is_paused else cluster.kill_nodes)(*targets)
            report_load(f"{'pause' if is_paused else 'kill'} {'+'.join(roles)}", load)
            cluster.restart_nodes(*targets) if is_paused else cluster.start_nodes(*targets)
            cluster.wait_until_healthy(*targets)


def measure_rolling_restart(cluster: Cluster) -> None:
    create_ports(cluster)
    for role in ("controller", "etcd", "relay"):
        load = start_load(cluster, seconds=12, hedge_delay=HEDGE_DELAY_SECONDS)
        if isinstance(cluster, DelayedCluster):
            for name in cluster.get_node_names(role):
                cluster.run_node_command(name, "restart")
        else:
            cluster.run_command("node", "restart", "--role", role)
        assert load.poll() is None, f"the restart of role {role} outlasted the load"
        report_load(f"restart each {role}", load)


def create_ports(cluster: Cluster) -> None:
    start_load(cluster, seconds=1, projects=800, ports_per_project=100).communicate()


def report_cold_start(cluster: Cluster) -> None:
    names = cluster.get_node_names("etcd", "controller", "relay")
    cluster.kill_nodes(*names)
    start_time = time.monotonic()
    cluster.start_nodes(*names)
    wait_until(lambda: any(map(cluster.is_healthy, cluster.get_node_names("controller"))), "a controller is healthy",
               timeout=300)
    cluster.admin.create_resource("network")
    print(f"cold start with 80,000 ports: first edit after {time.monotonic() - start_time:.1f} s", flush=True)


def measure_cold_start(cluster: Cluster) -> None:
    create_ports(cluster)
    report_cold_start(cluster)


def read_largest_megabytes(cluster: Cluster, role: str, metric: str) -> int:
    return round(max(cluster.fetch_metrics(name)[metric] for name in cluster.get_node_names(role)) / 1e6)


def measure_storage(cluster: Cluster) -> None:
    create_ports(cluster)
    report_cold_start(cluster)
    for _ in range(STORAGE_ROUND_COUNT):
        report_load("load", start_load(cluster, rate=6000, seconds=50, projects=40))
        epoch = cluster.fetch_metrics(find_active_controller(cluster))["epochwall_controller_epoch"]
        sizes = [f"{label} {read_largest_megabytes(cluster, *source)}" for label, source in STORAGE_METRICS.items()]
        print(f"  epoch {epoch:,.0f}; MB: {', '.join(sizes)}", flush=True)
    report_cold_start(cluster)


SCENARIOS = {"latency": lambda cluster: measure_rate(cluster, 300, 10),
             "burst": lambda cluster: measure_rate(cluster, 3000, 15),
             "throughput": lambda cluster: measure_rate(cluster, 10_000, 15),
             "neighbours": measure_neighbours, "failover": measure_failover,
             "rolling-restart": measure_rolling_restart, "cold-start": measure_cold_start}
LONG_SCENARIOS = {"storage": measure_storage}  # 16 minutes.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO",
                        help=f"default: {' '.join(SCENARIOS)}; also {' '.join(LONG_SCENARIOS)}")
    parser.add_argument("--delayed", action="store_true",
                        help="put the machines 2.3 ms apart, with 300 Mbit/s each; run it under `sudo unshare --net`")
    options = parser.parse_args()
    for measure in [(SCENARIOS | LONG_SCENARIOS)[name] for name in options.scenarios or SCENARIOS]:
        with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
            cluster = (DelayedCluster if options.delayed else Cluster)(Path(directory))
            try:
                cluster.start("--hosts", 1)
                measure(cluster)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
