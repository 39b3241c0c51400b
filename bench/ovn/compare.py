#!/usr/bin/python3
"""Measure the time from submitting an edit until every host reports it enforced, in OVN and in Epochwall.

Both get the same policy and the same open-loop edits, in alternating runs. Background edits each add an address to a
small tenant's group; timed edits add one to a large group that every host uses. Times count from when an edit was due.
Needs `make build` and the Debian packages ovn-central, ovn-host and python3-openvswitch.
"""

import argparse
import json
import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))

from epochwall_deployment import run_epochwall  # noqa: E402
from layout import TenantLayout, Testbed, build_layout, get_member_address  # noqa: E402
from ovn_deployment import run_ovn  # noqa: E402

SYSTEMS: dict[str, Callable[[int, list[TenantLayout]], AbstractContextManager[Testbed]]] = {
    "ovn": run_ovn, "epochwall": run_epochwall}
WARM_UP_SECONDS = 3


def read_cpu_seconds(process_ids: list[int]) -> float:
    fields = (Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids)
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def time_edit(edit: Callable[[int, str], None], tenant_index: int, address: str, due_time: float) -> float:
    edit(tenant_index, address)
    return time.monotonic() - due_time


def summarize_latencies(futures: list[Future[float]]) -> dict[str, float]:
    latencies = sorted(future.result() * 1000 for future in futures)
    return {"count": len(latencies), "p50_ms": round(latencies[len(latencies) // 2], 1),
            "p99_ms": round(latencies[len(latencies) * 99 // 100], 1), "max_ms": round(latencies[-1], 1)}


def measure_testbed(testbed: Testbed, tenant_count: int, options: argparse.Namespace, seed: int) -> dict[str, object]:
    generator = random.Random(seed)
    timed: list[Future[float]] = []
    background: list[Future[float]] = []
    process_ids = testbed.list_process_ids()
    start_cpu_seconds = read_cpu_seconds(process_ids)
    start_time = due_time = time.monotonic()
    with ThreadPoolExecutor(64) as timed_pool, ThreadPoolExecutor(16) as background_pool:
        for index in range(int(options.edit_rate * (WARM_UP_SECONDS + options.seconds))):
            due_time += generator.expovariate(options.edit_rate)
            time.sleep(max(0, due_time - time.monotonic()))
            address = get_member_address(options.address_count + 100 + index)
            if generator.random() < options.timed_rate / options.edit_rate:
                future = timed_pool.submit(time_edit, testbed.add_address_and_wait, 0, address, due_time)
                futures = timed
            else:
                future = background_pool.submit(time_edit, testbed.add_address, generator.randrange(1, tenant_count),
                                                address, due_time)
                futures = background
            if due_time > start_time + WARM_UP_SECONDS:
                futures.append(future)
    cores = (read_cpu_seconds(process_ids) - start_cpu_seconds) / (time.monotonic() - start_time)
    return {"enforced": summarize_latencies(timed), "background_acknowledged": summarize_latencies(background),
            "cores": round(cores, 2), "load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=50, help="hosts, of 40 ports each (default: %(default)s)")
    parser.add_argument("--address-count", type=int, default=10_000, help="in the large group (default: %(default)s)")
    parser.add_argument("--edit-rate", type=float, default=300, help="edits a second in all (default: %(default)s)")
    parser.add_argument("--timed-rate", type=float, default=4, help="timed edits a second (default: %(default)s)")
    parser.add_argument("--seconds", type=float, default=30, help="length of a run (default: %(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system (default: %(default)s)")
    parser.add_argument("--system", choices=SYSTEMS, action="append", help="measure only this system")
    options = parser.parse_args()
    tenants = build_layout(options.hosts, options.address_count)
    for seed in range(options.repeats):
        for system in options.system or SYSTEMS:
            with SYSTEMS[system](options.hosts, tenants) as testbed:
                result = measure_testbed(testbed, len(tenants), options, seed)
            print(json.dumps({"system": system, "hosts": options.hosts, **result}), flush=True)


if __name__ == "__main__":
    main()
