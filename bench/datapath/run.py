#!/usr/bin/python3
"""Measures Epochwall's datapath beside the UDP roofline, a null forwarder and Open vSwitch, with real sockets.

Needs root, `make build` with tests, 24 idle cores, and the packages openvswitch-switch, ethtool and iperf3.
Everything runs in private network namespaces. The systems alternate, and every repetition is reported.
"""

import argparse
import json
import signal
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))

import cases  # noqa: E402
from epochwall_testbed import run_epochwall  # noqa: E402
from floods import measure_floods  # noqa: E402
from null_testbed import run_null_forwarders  # noqa: E402
from ovs_testbed import run_open_vswitch  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402

FEW_HOST_COUNT = 4

# Each item is a case's name and its figures.
Results = Iterator[tuple[str, cases.Figures]]


def run_roofline_suite(arguments: argparse.Namespace) -> Results:
    if arguments.roofline:
        yield "one receive and one send", cases.measure_roofline(arguments.roofline)


def measure_few_peers(testbed: cases.Testbed, first_rate: float) -> Results:
    yield "small packets", cases.measure_throughput(testbed, first_rate)
    yield "mixed sizes", cases.measure_throughput(testbed, first_rate / 2, mixed_sizes=True)
    yield "latency at 1 kpps", cases.measure_latency(testbed, 1000)
    yield "latency at 2.5 kpps", cases.measure_latency(testbed, 2500)
    yield "latency at 100 kpps", cases.measure_latency(testbed, 100_000)


def measure_scattered(testbed: cases.Testbed) -> Results:
    for kpps in (100, 400, 800, 1200, 1600):
        yield f"{kpps} kpps offered", cases.measure_scattered(testbed, kpps * 1000)


def run_null_suite(_: argparse.Namespace) -> Results:
    with run_null_forwarders(FEW_HOST_COUNT) as testbed:
        yield from measure_few_peers(testbed, 2e6)


def run_epochwall_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        yield from measure_few_peers(testbed, 2e6)
        with testbed.use_switch_settings(busy_poll_microseconds=10_000):
            yield "latency at 1 kpps, busy polling", cases.measure_latency(testbed, 1000)
        with testbed.use_switch_settings(coalescing_microseconds=2000):
            yield "latency at 2.5 kpps, coalescing for 2 ms", cases.measure_latency(testbed, 2500)
        yield "one TCP stream", cases.measure_tcp_stream(testbed)
        yield "new connections", cases.measure_new_connections(testbed, 250_000)


def run_ovs_suite(_: argparse.Namespace) -> Results:
    with run_open_vswitch() as testbed:
        yield from measure_few_peers(testbed, 120_000)
        yield "new connections", cases.measure_new_connections(testbed, 20_000, seconds=1)
    with run_open_vswitch() as testbed:
        yield "one TCP stream", cases.measure_tcp_stream(testbed)


def run_null_scattered_suite(arguments: argparse.Namespace) -> Results:
    with run_null_forwarders(arguments.peer_count + 1) as testbed:
        yield from measure_scattered(testbed)


def run_scattered_suite(arguments: argparse.Namespace) -> Results:
    with run_epochwall(arguments.peer_count + 1) as testbed:
        testbed.configure_switches(coalescing_microseconds=None)  # As the null forwarders, although cores are shared.
        yield from measure_scattered(testbed)


def run_storm_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        for traffic, zipf_exponent in (("skewed", 0.9), ("uniform", 0)):
            for load_share in (0.7, 0.3):
                yield f"{traffic}, {load_share:.0%} of peak", cases.measure_storm(testbed, zipf_exponent, load_share)
        yield "pause, 1 prefix added", cases.measure_pause(testbed, 102, 1)
        yield "pause, 30,000 prefixes added", cases.measure_pause(testbed, 103, 30_000)


def run_memory_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        yield "idle with 20,000 entries", cases.measure_idle(testbed)
        yield "growth to 1M entries", cases.measure_entry_memory(testbed)


def run_restart_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        for count in (50_000, 250_000, 2_000_000):
            for kind in ("planned", "killed", "wiped"):
                yield f"{count:,} entries, {kind}", cases.measure_restart(testbed, count, kind)


def run_connect_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        yield "same host", cases.measure_connect(testbed, 0)
        yield "two hosts", cases.measure_connect(testbed, 1)


def run_flood_suite(_: argparse.Namespace) -> Results:
    with run_epochwall(FEW_HOST_COUNT) as testbed:
        yield from measure_floods(testbed)


SUITES: dict[str, Callable[[argparse.Namespace], Results]] = {
    "roofline": run_roofline_suite, "null": run_null_suite, "epochwall": run_epochwall_suite, "ovs": run_ovs_suite,
    "null-scattered": run_null_scattered_suite, "scattered": run_scattered_suite, "storm": run_storm_suite,
    "memory": run_memory_suite, "restart": run_restart_suite, "connect": run_connect_suite, "flood": run_flood_suite}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--roofline", type=Path, help="the file udp_roofline.cc; without it, that row is skipped")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--peer-count", type=int, default=512, help="for the scattered suites")
    parser.add_argument("--report", type=Path, help="also write the figures as JSON")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the testbeds are stopped.
    PrivateNetwork()
    values: dict[str, list[float]] = defaultdict(list)
    for _ in range(arguments.repetitions):
        for suite in arguments.suites:
            for case, figures in SUITES[suite](arguments):
                print(f"{suite}, {case}:", ", ".join(f"{name} {value:.4g}" for name, value in figures.items()),
                      file=sys.stderr, flush=True)
                for name, value in figures.items():
                    values[f"{suite} | {case} | {name}"].append(value)
    print("| Suite | Case | Figure | Median | Runs |\n|---|---|---|---|---|")
    for key, runs in values.items():
        print(f"| {key} | {statistics.median(runs):.4g} | {' '.join(f'{value:.3g}' for value in runs)} |")
    if arguments.report:
        arguments.report.write_text(json.dumps(values, indent=2) + "\n")


if __name__ == "__main__":
    main()
