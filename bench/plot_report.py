#!/usr/bin/python3
"""Draws plots from the report of `epochwall bench --report FILE`. Needs the package python3-matplotlib."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

import matplotlib

matplotlib.use("Agg")

from matplotlib import pyplot, ticker  # noqa: E402
from matplotlib.axes import Axes  # noqa: E402

Report = dict[str, Any]

REPORT_FORMAT_VERSION = 1
WIDTH_CLASSES = [("1-9", 1, 9), ("10-99", 10, 99), ("100+", 100, math.inf)]


def describe_load(report: Report) -> str:
    scale = report["scale"]
    return (f"{scale['host_count']:,} hosts, {scale['connection_count']:,} connections, "
            f"{report['edits']['acknowledged_per_second']:,.0f} edits/s, "
            f"{report['traffic']['sent_per_second']:,} packets/s")


def plot_enforcement(report: Report, path: Path) -> None:
    figure, axes = pyplot.subplots(figsize=(8, 4.5), layout="constrained")
    for name, min_hosts, max_hosts in WIDTH_CLASSES:
        samples = sorted((sample["submit_s"], sample["last_old_verdict_ms"])
                         for sample in report["enforcement"]["samples"]
                         if min_hosts <= sample["host_count"] <= max_hosts)
        if not samples or name not in report["enforcement"]["by_width"]:
            continue
        summary = report["enforcement"]["by_width"][name]["last_old_verdict"]
        # The summary ends at the workload's steady_duration_s.
        latencies = sorted(latency for _, latency in samples[:summary["count"]])
        shares = [(len(latencies) - index) / len(latencies) for index in range(len(latencies))]
        axes.step(latencies, shares, where="pre",
                  label=f"{name} hosts: p99 {summary['p99_ms']:.1f} ms, max {summary['max_ms']:.1f} ms "
                        f"({len(latencies):,} edits)")
    axes.set(xscale="log", yscale="log", xlabel="From submission to the last packet with the old verdict (ms)",
             ylabel="Share of edits that took at least this long", title=describe_load(report))
    axes.set_xlim(left=1)
    axes.yaxis.set_major_formatter(ticker.FuncFormatter(lambda share, _: f"{100 * share:g}%"))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, dpi=120)


def mark_revocations(report: Report, axes: Axes) -> None:
    events = report["group_events"]
    for index, event in enumerate(events):
        if not event["is_deny"]:
            continue
        end = events[index + 1]["submit_s"] if index + 1 < len(events) else report["duration_s"]
        label = f"{event['connection_count']:,} connections revoked" if index == 0 else None
        axes.axvspan(event["submit_s"], end, color="grey", alpha=0.2, label=label)


def plot_storm(report: Report, path: Path) -> None:
    rows = [row for row in report["series"] if row["time_s"] < report["duration_s"]]
    times = [row["time_s"] for row in rows]
    figure, (throughput, latency) = pyplot.subplots(2, sharex=True, figsize=(8, 6), layout="constrained")
    for key, label in [("sent_per_second", "sent"), ("received_per_second", "delivered")]:
        throughput.step(times, [row[key] for row in rows], where="post", label=label)
    for key, label in [("p50_ms", "p50"), ("p99_ms", "p99"), ("p999_ms", "p99.9")]:
        latency.step(times, [row[key] for row in rows], where="post", label=label)
    mark_revocations(report, throughput)
    mark_revocations(report, latency)
    throughput.set(ylabel="Packets per second", title=describe_load(report))
    throughput.set_ylim(bottom=0)
    throughput.yaxis.set_major_formatter(ticker.EngFormatter())
    latency.set(yscale="log", ylabel="Forwarding latency (ms)", xlabel="Time (s)")
    for axes in (throughput, latency):
        axes.grid(alpha=0.3)
        axes.legend(ncol=4, fontsize="small")
    figure.savefig(path, dpi=120)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("output_directory", type=Path, help="receives enforcement.png and storm.png")
    arguments = parser.parse_args()
    try:
        report = json.loads(arguments.report.read_text())
    except (OSError, ValueError) as error:
        parser.error(f"cannot read {arguments.report}: {error}")
    if "series" not in report or report["format_version"] != REPORT_FORMAT_VERSION:
        parser.error(f"{arguments.report} is not a report with format_version {REPORT_FORMAT_VERSION}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    plot_enforcement(report, arguments.output_directory / "enforcement.png")
    plot_storm(report, arguments.output_directory / "storm.png")


if __name__ == "__main__":
    main()
