#!/usr/bin/python3
"""Show how many of a run's unproved losses fall in stalls of a machine's own network. It changes no verdict."""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from edit_phases import Clock, Json
from path_probes import INTERVAL_S

# A shorter stall must not cost a lease.
MIN_STALL_S = 1.0
# A packet that was sent this long before a stall can still be on its way, and a lease takes this long to return.
MARGIN_BEFORE_S, MARGIN_AFTER_S = 1, 2
LISTED_COUNT = 12


def find_stalled_seconds(recordings: dict[str, list[Json]], relays: set[str], origin_ns: int) -> dict[str, set[int]]:
    """Return the seconds in which no timely probe passed between a machine and most relays, in either direction."""
    stalled_relays: dict[tuple[str, int], set[str]] = defaultdict(set)
    for receiver, samples in recordings.items():
        clock = Clock(samples)
        for gap in (gap for sample in samples for gap in sample["probe_gaps"]):
            if (gap["missing_count"] + 1) * INTERVAL_S < MIN_STALL_S:
                continue
            machine, relay = (gap["peer"], receiver) if receiver in relays else (receiver, gap["peer"])
            begin_s, end_s = ((clock.convert(gap[key]) - origin_ns) / 1e9 for key in ("begin_ns", "end_ns"))
            for second in range(math.floor(begin_s), math.ceil(end_s)):
                stalled_relays[machine, second].add(relay)
    stalled_seconds: dict[str, set[int]] = defaultdict(set)
    for (machine, second), names in stalled_relays.items():
        if second >= 0 and 2 * len(names) > len(relays):
            stalled_seconds[machine].add(second)
    return stalled_seconds


def format_table(report: Json, stalled_seconds: dict[str, set[int]]) -> Iterator[str]:
    counts: dict[bool, Counter[str]] = {True: Counter(), False: Counter()}
    totals: Counter[bool] = Counter()
    for loss in report["unproved_losses"]:
        machines = {loss["from"], loss["to"]}
        seconds = range(loss["second"] - MARGIN_AFTER_S, loss["second"] + MARGIN_BEFORE_S + 1)
        is_in_stall = any(not stalled_seconds.get(machine, set()).isdisjoint(seconds) for machine in machines)
        totals[is_in_stall] += loss["count"]
        counts[is_in_stall].update(dict.fromkeys(machines, loss["count"]))
    yield f"{totals.total()} unproved losses: {totals[True]} in stalls, {totals[False]} outside\n"
    yield ("| Machine | Stalled seconds | Losses in stalls | Outside | Stolen | Interface drops | Tenants' datagrams | "
           "Switches' own |\n| --- | --- | --- | --- | --- | --- | --- | --- |")
    for name, _ in (counts[True] + counts[False]).most_common(LISTED_COUNT):
        machine = report["machines"][name]
        counters = Counter(machine["switch_counters"])
        yield (f"| {name} | {len(stalled_seconds.get(name, ()))} | {counts[True][name]} | {counts[False][name]} | "
               f"{machine['stolen_share']:.0%} | {machine['interface_drops']} | {counters['forwarded_packets']} | "
               f"{counters['sent_packets.tunnel'] - counters['forwarded_packets']} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--report", type=Path, required=True, help="of `epochwall bench`")
    parser.add_argument("--relays", nargs="+", required=True, metavar="ADDRESS", help="the relays' machines")
    parser.add_argument("--recordings", type=Path, required=True,
                        help="a directory with each machine's output of machine_recorder.py, named by its address")
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    recordings = {path.name: [json.loads(line) for line in path.read_text().splitlines()]
                  for path in options.recordings.iterdir()}
    stalled_seconds = find_stalled_seconds(recordings, set(options.relays), report["enforcement"]["origin_ns"])
    print(*format_table(report, stalled_seconds), sep="\n")


if __name__ == "__main__":
    main()
