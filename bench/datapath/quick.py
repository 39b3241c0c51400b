#!/usr/bin/python3
"""Compares this build's datapath with another's in the main cases, in about two minutes.

Exits with status 1 if the best run of a case is more than --tolerance below the baseline's best. Needs root, and the
packages of run.py. The builds alternate, so a busy machine slows both.
"""

import argparse
import itertools
import signal
import sys
from collections import defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))

import applications  # noqa: E402
import cases  # noqa: E402
from epochwall_testbed import has_option  # noqa: E402
from load_driver import CORES  # noqa: E402
from suites import STREAM_COUNT, Setup  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402
from support.programs import BUILD_DIRECTORY  # noqa: E402
from systems import describe_epochwall  # noqa: E402

SECONDS = 2
SCATTERED_RATE_PER_WORKER = 50_000


def measure_build(directory: Path, worker_count: int, has_cheap_peers: bool) -> dict[str, float]:
    """Higher is better in every case."""
    setup = Setup(describe_epochwall(directory), worker_count)
    figures = {}
    with setup.connect_guests(8) as pairs:
        for name, stream_count in (("1 stream", 1), (f"{STREAM_COUNT} streams, 8 pairs", STREAM_COUNT)):
            figures[f"{name}, Gbit/s"] = applications.measure_tcp_streams(pairs, stream_count, SECONDS)["Gbit/s"]
        for name, result in applications.measure_http(*pairs[0], client_counts=[64], seconds=SECONDS):
            figures[f"{name}, thousands/s"] = result["per second"] / 1e3
    with setup.start_testbed() as testbed:
        figures["3 peers, Mpps"] = cases.measure_peak(testbed, setup.first_rate / 2, seconds=0.5)["Mpps"]
    if has_cheap_peers:
        with setup.start_scattered_testbed() as testbed:
            testbed.open_connections(cases.CONNECTION_COUNT)
            step = testbed.run_load(rate=SCATTERED_RATE_PER_WORKER * worker_count)
            figures["512 peers, M packets per CPU second"] = step["packets_per_cpu_second"] / 1e6
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("baseline", type=Path, help="the build directory of an earlier commit or release")
    parser.add_argument("--workers", type=int, choices=range(1, 9), default=min(8, max(1, len(CORES) // 4)))
    parser.add_argument("--repetitions", type=int, default=2)
    parser.add_argument("--tolerance", type=float, default=0.3, help="the share by which a case may be slower")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the testbeds are stopped.
    PrivateNetwork()
    directories = [arguments.baseline.resolve(), BUILD_DIRECTORY]
    # The load generator speaks only the tunnel format that came with this option.
    has_cheap_peers = has_option(directories[0], "--tunnel-protection")
    samples: dict[str, tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for _, (index, directory) in itertools.product(range(arguments.repetitions), enumerate(directories)):
        for case, value in measure_build(directory, arguments.workers, has_cheap_peers).items():
            samples[case][index].append(value)

    print(f"| Case, {arguments.workers} workers | Baseline | This build | Ratio of the best |\n|---|---|---|---|")
    ratios = {case: max(current) / max(*baseline, 1e-9) for case, (baseline, current) in samples.items()}
    for case, runs in samples.items():
        columns = " | ".join(" ".join(f"{value:.3g}" for value in values) for values in runs)
        print(f"| {case} | {columns} | {ratios[case]:.2f} |")
    if slower_cases := [case for case, ratio in ratios.items() if ratio < 1 - arguments.tolerance]:
        print(f"slower by more than {arguments.tolerance:.0%}: {'; '.join(slower_cases)}", file=sys.stderr)
    return 1 if slower_cases else 0


if __name__ == "__main__":
    sys.exit(main())
