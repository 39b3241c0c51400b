#!/usr/bin/python3
"""Show when half, 90% and all of the nodes had finished each phase of an edit. docs/benchmark.md has the steps."""

import argparse
import bisect
import json
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# In the order of EpochStage.
STAGES = ("sequencer reads it", "record is sealed", "etcd write starts", "etcd write returns", "relay reads it",
          "leaf reads it", "switch reads it", "switch has applied it")
LEAF_READ, SWITCH_READ, SWITCH_APPLIED = STAGES[-3:]
RECORD = struct.Struct("QQq")
# A switch that restarts this close to an edit is under a fault, as in the benchmark's report.
RESTART_MARGIN_NS = 3_000_000_000
CLOCK_WINDOW_SAMPLE_COUNT = 20


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * share))]


def list_edits(enforcement: Json, min_host_count: int, end_s: float) -> list[Json]:
    """Only denies, because a packet that the underlay loses after an allow looks like the old verdict."""
    return [sample for sample in enforcement["samples"]
            if sample["is_deny"] and sample["host_count"] >= min_host_count and sample["submit_s"] < end_s]


def read_trace(path: Path) -> dict[str, list[tuple[int, int]]]:
    """Return each stage's ascending (epoch, time) pairs."""
    stages: dict[str, list[tuple[int, int]]] = defaultdict(list)
    with path.open("rb") as file:
        while (block := file.read(RECORD.size * 4096)) and block[0] != 0:
            for stage, epoch, time_ns in RECORD.iter_unpack(block):
                if stage != 0 and (not (pairs := stages[STAGES[stage - 1]]) or pairs[-1][0] < epoch):
                    pairs.append((epoch, time_ns))
    return stages


class Clock:
    """Converts local times to the benchmark's, by the exchange with the shortest round trip around that time."""

    def __init__(self, samples: list[Json]) -> None:
        samples = [sample for sample in samples if sample["clock"]]
        self.times = [sample["time_ns"] for sample in samples]
        self.exchanges = [min(sample["clock"] for sample in samples[max(0, index - CLOCK_WINDOW_SAMPLE_COUNT):
                                                                    index + CLOCK_WINDOW_SAMPLE_COUNT])
                          for index in range(len(samples))]

    def get_exchange(self, time_ns: int) -> list[int]:
        return self.exchanges[min(bisect.bisect(self.times, time_ns), len(self.times) - 1)]

    def convert(self, time_ns: int) -> int:
        return time_ns + self.get_exchange(time_ns)[1]


def extract_machine(options: argparse.Namespace, enforcement: Json, edits: list[Json]) -> Json:
    samples = [json.loads(line) for line in options.recording.read_text().splitlines()]
    clock = Clock(samples)
    submit_times = [enforcement["origin_ns"] + int(edit["submit_s"] * 1e9) for edit in edits]
    host_sets = {key: set(hosts) for key, hosts in enforcement["host_sets"].items()}
    traces: dict[str, list[dict[str, list[tuple[int, int]]]]] = defaultdict(list)
    for path in options.trace_directory.iterdir():
        if trace := read_trace(path):
            traces[path.stem].append(trace)
    times: list[Json] = [defaultdict(list) for _ in edits]
    for node, node_traces in traces.items():
        start_times = [clock.convert(min(pairs[0][1] for pairs in trace.values())) for trace in node_traces]
        for edit, submit_time, edit_times in zip(edits, submit_times, times):
            if node.startswith("switch-") and int(node.removeprefix("switch-")) not in host_sets[edit["host_set"]]:
                continue
            if len(node_traces) > 1 and any(abs(time - submit_time) < RESTART_MARGIN_NS for time in start_times):
                continue
            for stage in STAGES:
                # A node skips the epochs that do not concern it, so a later one implies this one.
                found = [pairs[index][1] for trace in node_traces
                         if (index := bisect.bisect(pairs := trace[stage], (edit["epoch"], 0))) < len(pairs)]
                if found:
                    edit_times[stage].append(round((clock.convert(min(found)) - submit_time) / 1e6, 2))
    end_times = [clock.convert(sample["time_ns"]) for sample in samples]
    loaded = samples[bisect.bisect(end_times, submit_times[0]):bisect.bisect(end_times, submit_times[-1]) + 1]
    counters: Counter[str] = Counter()
    main_threads: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    for sample in loaded:
        counters.update(sample["counters"])
        for program, values in sample["main_threads"].items():
            main_threads[program] = [total + value for total, value in zip(main_threads[program], values)]
    return {"times": times, "counters": counters, "main_threads": main_threads,
            "round_trip_ms": max(clock.get_exchange(sample["time_ns"])[0] for sample in loaded) / 1e6}


def format_row(label: str, *columns: Iterable[float]) -> str:
    cells = (f"{get_quantile(values, 0.5):.1f} / {get_quantile(values, 0.99):.1f}" for values in columns)
    return f"| {label} | {' | '.join(cells)} |"


def format_phases(edits: list[Json], machines: dict[str, Json]) -> Iterator[str]:
    yield f"{len(edits)} denies; ms since submission, as the p50 / p99 of the edits\n"
    yield "| Phase | Half of the nodes | 90% | The last | Tail |\n| --- | --- | --- | --- | --- |"
    for stage in STAGES:
        rows = []
        for index in range(len(edits)):
            times = [time for machine in machines.values() for time in machine["times"][index].get(stage, [])
                     if stage != LEAF_READ or SWITCH_READ in machine["times"][index]]
            if times and stage in STAGES[:4]:  # Only the controller that was active at that time counts.
                times = [min(times)]
            if times:
                half, most, last = (get_quantile(times, share) for share in (0.5, 0.9, 1))
                rows.append((half, most, last, last - most))
        if rows:
            yield format_row(stage, *zip(*rows))
    keys = ("median_host_ms", "p90_host_ms", "last_old_verdict_ms")
    yield format_row("last packet with the old verdict", *([edit[key] for edit in edits] for key in keys),
                     [edit["last_old_verdict_ms"] - edit["p90_host_ms"] for edit in edits])


def format_last_machines(edit_count: int, machines: dict[str, Json]) -> Iterator[str]:
    last_counts = Counter(max(machines, key=lambda name: max(machines[name]["times"][index].get(SWITCH_APPLIED, [0])))
                          for index in range(edit_count))
    yield ("\n| Machine | Edits in which it was last | Busy | Stolen | A switch's wait for a core, ms | "
           "Interface drops | TCP retransmissions |\n| --- | --- | --- | --- | --- | --- | --- |")
    rows = {}
    for name, machine in machines.items():
        if thread := machine["main_threads"].get("epochwall-switch"):
            counters: Counter[str] = Counter(machine["counters"])
            drop_count, retransmission_count = counters.pop("interface_drops"), counters.pop("tcp_retransmissions")
            idle, stolen = counters["idle"] + counters["iowait"], counters["steal"]
            rows[name] = (last_counts[name], 1 - (idle + stolen) / counters.total(), stolen / counters.total(),
                          thread[1] / thread[2] / 1e6, drop_count, retransmission_count)
    labelled_rows = [(name, rows[name]) for name, _ in last_counts.most_common(5)]
    for label, row in [*labelled_rows, ("the median", [get_quantile(column, 0.5) for column in zip(*rows.values())])]:
        yield "| {} | {} | {:.0%} | {:.0%} | {:.2f} | {} | {} |".format(label, *row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--report", type=Path, required=True, help="of `epochwall bench`")
    parser.add_argument("--min-hosts", type=int, default=100, help="of an edit (default: %(default)s)")
    parser.add_argument("--end-s", type=float, default=float("inf"), help="leave out later edits")
    commands = parser.add_subparsers(dest="command", required=True)
    extract = commands.add_parser("extract", help="print one machine's times as JSON")
    extract.add_argument("--trace-directory", type=Path, required=True)
    extract.add_argument("--recording", type=Path, required=True, help="the output of machine_recorder.py")
    commands.add_parser("table", help="merge all machines' times").add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    enforcement = json.loads(options.report.read_text())["enforcement"]
    edits = list_edits(enforcement, options.min_hosts, options.end_s)
    if not edits:
        sys.exit(f"{options.report} has no deny on {options.min_hosts} or more hosts")
    if options.command == "extract":
        print(json.dumps(extract_machine(options, enforcement, edits), separators=(",", ":")))
    else:
        machines = {path.stem: json.loads(path.read_text()) for path in options.files}
        print(*format_phases(edits, machines), *format_last_machines(len(edits), machines), sep="\n")


if __name__ == "__main__":
    main()
