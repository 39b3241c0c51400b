#!/usr/bin/python3
"""Measures 300 edits/s of 50 projects beside other projects' large requests: `bench/large_requests.py [LOAD]...`."""

import argparse
import multiprocessing
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

from control_plane import start_load
from support.api import ApiClient
from support.cluster import Cluster
from support.control_plane import find_active_controller
from support.large_requests import LOADS
from support.programs import BUILD_DIRECTORY


def repeat_load(admin: ApiClient, name: str, scale: float, pipe: Connection) -> None:
    """Prepare, wait for a message, repeat the step until the next message, and send a summary."""
    run_step = LOADS[name](admin, scale)
    pipe.send("prepared")
    pipe.recv()
    start_time, step_count = time.monotonic(), 0
    try:
        while not pipe.poll():
            run_step()
            step_count += 1
        pipe.send(f"{name} {step_count / (time.monotonic() - start_time):.1f}/s")
    except AssertionError as error:
        pipe.send(f"{name} failed: {str(error)[:200]}")
    pipe.recv()


def count_takeovers(cluster: Cluster) -> int:
    return round(sum(cluster.fetch_metrics(name)["epochwall_controller_activations_total"]
                     for name in cluster.get_node_names("controller")))


def measure_loads(cluster: Cluster, names: list[str], options: argparse.Namespace) -> None:
    def measure_neighbours() -> str:
        load = start_load(cluster, seconds=options.seconds, measure_enforcement=1, use_standby=int(options.standby))
        return " ".join(load.communicate()[0].split())

    urls = cluster.admin.urls
    index = cluster.get_node_names("controller").index(find_active_controller(cluster)) + options.standby
    pipes = []
    for name in names:
        admin = ApiClient(urls[index:] + urls[:index], cluster.admin.ca_file, cluster.admin.token)
        pipe, child_pipe = multiprocessing.Pipe()
        multiprocessing.Process(target=repeat_load, args=(admin, name, options.scale, child_pipe), daemon=True).start()
        child_pipe.close()
        pipe.recv()
        pipes.append(pipe)
    print(f"{'+'.join(names)}\n  alone:  {measure_neighbours()}", flush=True)
    takeover_count = count_takeovers(cluster)
    for pipe in pipes:
        pipe.send("start")
    print(f"  beside: {measure_neighbours()}", flush=True)
    for pipe in pipes:
        pipe.send("stop")
    summaries = ", ".join(pipe.recv() for pipe in pipes)
    print(f"  {summaries}; {count_takeovers(cluster) - takeover_count} takeovers", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="*", metavar="LOAD", default=[*LOADS, "all"],
                        help=f"one of {', '.join(LOADS)}; several joined by +; or all")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of each load")
    parser.add_argument("--standby", action="store_true", help="send every request through one standby controller")
    parser.add_argument("--cluster-build-dir", type=Path, default=BUILD_DIRECTORY, help="the version to measure")
    options = parser.parse_args()
    for load in options.loads:
        with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
            cluster = Cluster(Path(directory), options.cluster_build_dir)
            try:
                cluster.start("--hosts", 1)
                measure_loads(cluster, list(LOADS) if load == "all" else load.split("+"), options)
            finally:
                cluster.destroy()


if __name__ == "__main__":
    main()
