"""A whole run on one machine: a cluster, its VMs, API clients and faults."""
import dataclasses
import json
import multiprocessing
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .api import read_cluster
from .clients import ApiWorkload
from .faults import FaultInjector
from .plan import Parameters, Plan
from .record import Fault, Json
from .vms import Recorder

SETUP_SECONDS = 5


def list_vm_links(nodes: list[Json]) -> dict[int, tuple[str, int]]:
    links = {}
    for node in nodes:
        if node["role"] == "switch":
            address, port = node["vm_link"].split(":")
            links[int(node["host_id"].removeprefix("host-"))] = (address, int(port))
    return links


def record_local_run(program: Path, output_directory: Path, seed: int, host_count: int, duration: float,
                     clock_library: Path | None) -> None:
    """Must run in a private network namespace. Leaves the record and the nodes' logs in `output_directory`."""
    state_directory = output_directory / "cluster"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    up_command = [str(program), "up", "--state-dir", str(state_directory), "--hosts", str(host_count)]
    try:
        subprocess.run(up_command, check=True, stdout=subprocess.DEVNULL)
        cluster = read_cluster(state_directory)
        injector = FaultInjector(program, state_directory, cluster.nodes, clock_library)
        injector.prepare_nodes()
        subprocess.run(up_command, check=True, stdout=subprocess.DEVNULL)  # Waits until all are healthy.
        plan = Plan(Parameters(seed, host_count, time.time() + SETUP_SECONDS, duration))
        workload = ApiWorkload(cluster, plan, output_directory)
        recorder = Recorder(plan, list_vm_links(cluster.nodes), workload.port_numbers)
        recorder_process = multiprocessing.Process(target=recorder.run, args=(output_directory,), daemon=True)
        recorder_process.start()
        with ThreadPoolExecutor(1) as executor:
            clients = executor.submit(workload.run)
            faults = injector.run(plan)
            (output_directory / "faults.json").write_text(format_faults(faults))
            clients.result()
        recorder_process.join()
        if exited_nodes := injector.list_exited_nodes():
            raise RuntimeError(f"nodes {exited_nodes} exited by themselves: see {output_directory / 'logs'}")
    finally:
        subprocess.run([program, "down", "--state-dir", state_directory], check=False, stdout=subprocess.DEVNULL)
        shutil.move(state_directory / "logs", output_directory / "logs")
        shutil.rmtree(state_directory)


def format_faults(faults: list[Fault]) -> str:
    return json.dumps([dataclasses.asdict(fault) for fault in faults], indent=1)
