#!/usr/bin/python3
"""Show where an edit's time goes, and each role's CPU use, from the metrics of a cluster that is under load.

A percentile is the upper bound of its histogram bucket, and bounds double from one bucket to the next.
"""

import argparse
import re
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from support.cluster import Cluster  # noqa: E402

ROLES = ("etcd", "controller", "relay", "leaf", "switch")
CPU_METRIC = "process_cpu_seconds_total"
STAGES = (
    ("controller", "controller_queue_wait", "request waits for its turn"),
    ("controller", "controller_batch_wait", "batch waits for the previous write"),
    ("controller", "controller_etcd_write", "etcd write"),
    ("controller", "replication_commit", "relay majority acknowledges"),
    ("controller", "controller_edit", "request to response, in all"),
    ("relay", "relay_fan_out", "relay has it to update built"),
    ("switch", "switch_update_apply", "switch has it to applied"),
)

Samples = dict[str, float]


def fetch_samples(cluster: Cluster, name: str) -> tuple[float, Samples]:
    """Return the time and the node's samples, which are empty if it is down."""
    try:
        return time.monotonic(), cluster.fetch_metrics(name)
    except OSError:
        return time.monotonic(), {}


def measure_rates(cluster: Cluster, seconds: float) -> dict[str, Samples]:
    """Return each sample's increase per second, summed over a role's nodes. A node that restarted is left out."""
    nodes = [node for node in cluster.manifest["nodes"] if node["role"] in ROLES]
    with ThreadPoolExecutor(4) as pool:
        first = list(pool.map(lambda node: fetch_samples(cluster, node["name"]), nodes))
        time.sleep(seconds)
        last = list(pool.map(lambda node: fetch_samples(cluster, node["name"]), nodes))
    rates: dict[str, Samples] = {role: defaultdict(float) for role in ROLES}
    for node, (start_time, start), (end_time, end) in zip(nodes, first, last):
        if start and end and end[CPU_METRIC] >= start[CPU_METRIC]:
            for sample, value in end.items():
                rates[node["role"]][sample] += (value - start.get(sample, 0)) / (end_time - start_time)
    return rates


def format_stage(rates: Samples, metric: str) -> str:
    prefix = f"epochwall_{metric}_seconds"
    count = rates[f"{prefix}_count"]
    if count == 0:
        return f"{0:10}"
    pattern = re.compile(prefix + r'_bucket\{le="(.*)"\}')
    buckets = [(float(match[1]), rate) for sample, rate in rates.items() if (match := pattern.fullmatch(sample))]
    bounds = [min(bound for bound, rate in buckets if rate >= share * count) for share in (0.5, 0.99)]
    return f"{count:10.0f}" + "".join(f"{value * 1000:10.2f}" for value in (rates[f"{prefix}_sum"] / count, *bounds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--seconds", type=float, default=10, help="how long to measure (default: %(default)s)")
    options = parser.parse_args()
    rates = measure_rates(Cluster(options.state_dir), options.seconds)
    print(f"{'stage':36}" + "".join(f"{heading:>10}" for heading in ("per second", "mean ms", "p50 ms", "p99 ms")))
    for role, metric, description in STAGES:
        print(f"{description:36}{format_stage(rates[role], metric)}")
    print("cores:", ", ".join(f"{role} {rates[role][CPU_METRIC]:.2f}" for role in ROLES))


if __name__ == "__main__":
    main()
