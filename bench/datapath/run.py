#!/usr/bin/python3
"""Measures Epochwall's datapath beside its bounds, Open vSwitch, VXLAN and WireGuard, with real sockets.

Needs root, `make build`, `tools/install_packages.sh test bench`, and 32 idle cores for 8 workers.
Everything runs in private network namespaces. The systems alternate, and every repetition is reported.
"""

import argparse
import itertools
import json
import logging
import signal
import statistics
import sys
from collections import defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))

from suites import SUITES, Setup  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402
from systems import SYSTEMS, describe_epochwall  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--systems", nargs="*", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--baseline", type=Path, metavar="BUILD_DIRECTORY",
                        help="also measure this build of Epochwall")
    parser.add_argument("--workers", nargs="+", type=int, choices=range(1, 9), default=[1, 8])
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--peer-count", type=int, help="default: 512 for the scattered suite, otherwise 3")
    parser.add_argument("--rate", type=float, help="offer this many per second, instead of searching for the peak")
    parser.add_argument("--seconds", type=float, default=2, help="the duration of a load at a fixed rate")
    parser.add_argument("--verbose", action="store_true", help="print each step of a search")
    parser.add_argument("--report", type=Path, help="also write the figures as JSON")
    return parser.parse_args()


def list_runs(arguments: argparse.Namespace) -> list[tuple[str, str, Setup]]:
    """Return the suite, the system's label and the setup of each run in one repetition."""
    systems = {name: SYSTEMS[name] for name in arguments.systems}
    if arguments.baseline:
        systems["baseline"] = describe_epochwall(arguments.baseline.resolve())
    # A system without workers gets the load generator of the largest worker count.
    return [(suite, f"{name} x {count}" if system.has_workers else name,
             Setup(system, count, arguments.peer_count, arguments.rate, arguments.seconds))
            for suite in arguments.suites for name, system in systems.items() if name in SUITES[suite][1]
            for count in (arguments.workers if system.has_workers else [max(arguments.workers)])]


def main() -> None:
    arguments = parse_arguments()
    if not (runs := list_runs(arguments)):
        sys.exit(f"none of the suites {arguments.suites} can measure any of the systems {arguments.systems}")
    logging.basicConfig(format="%(message)s", level=logging.INFO if arguments.verbose else logging.WARNING)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the testbeds are stopped.
    PrivateNetwork()
    values: dict[str, list[float]] = defaultdict(list)
    for _, (suite, label, setup) in itertools.product(range(arguments.repetitions), runs):
        for case, figures in SUITES[suite][0](setup):
            key = f"{suite} | {label} | {case}"
            print(f"{key}:", ", ".join(f"{name} {value:.4g}" for name, value in figures.items()),
                  file=sys.stderr, flush=True)
            for name, value in figures.items():
                values[f"{key} | {name}"].append(value)
    print("| Suite | System | Case | Figure | Median | Runs |\n|---|---|---|---|---|---|")
    for key, samples in values.items():
        print(f"| {key} | {statistics.median(samples):.4g} | {' '.join(f'{value:.3g}' for value in samples)} |")
    if arguments.report:
        arguments.report.write_text(json.dumps(values, indent=2) + "\n")


if __name__ == "__main__":
    main()
