"""A whole run on one machine: a cluster, its VMs, API clients and faults."""
import dataclasses
import json
import multiprocessing
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .api import read_cluster
from .clients import ApiWorkload
from .ethernet import attach_devices, delete_devices
from .external_run import start_site
from .faults import FaultInjector
from .neighbour import run_neighbour
from .plan import Parameters, Plan
from .record import Fault, Json, parse_host_id
from .scheduling_log import log_scheduling
from .vms import Recorder

SETUP_SECONDS = 5
DEVICE_SETUP_SECONDS = 20  # If every VM has an Ethernet port.


def parse_address(text: str) -> tuple[str, int]:
    address, port = text.split(":")
    return address, int(port)


def list_vm_links(nodes: list[Json]) -> dict[int, tuple[str, int]]:
    return {parse_host_id(node["host_id"]): parse_address(node["vm_link"])
            for node in nodes if node["role"] == "switch"}


def record_vms(plan: Plan, vm_links: dict[int, tuple[str, int]], port_numbers: dict[str, int],
               output_directory: Path, clock_origin: float | None = None) -> None:
    if plan.parameters.neighbour_flow_count:
        multiprocessing.Process(target=run_neighbour, args=(plan, vm_links, port_numbers), daemon=True).start()
    Recorder(plan, vm_links, port_numbers, clock_origin).run(output_directory)


def record_local_run(program: Path, output_directory: Path, parameters: Parameters, clock_library: Path | None,
                     released_program: Path | None, profile: str, up_options: list[str]) -> None:
    """Must run in a private network namespace. Leaves the record and the nodes' logs in `output_directory`."""
    state_directory = output_directory / "cluster"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    first_program = released_program or program
    up_command = [str(first_program), "up", "--state-dir", str(state_directory), "--hosts", str(parameters.host_count),
                  *up_options, *(["--gateways", str(parameters.gateway_count)] if parameters.gateway_count else [])]
    with ExitStack() as stack:
        stack.callback(remove_cluster, program, state_directory, output_directory)
        subprocess.run(up_command, check=True, stdout=subprocess.DEVNULL)
        cluster = read_cluster(state_directory)
        injector = FaultInjector(first_program, state_directory, cluster.nodes, clock_library)
        injector.prepare_nodes()
        subprocess.run(up_command, check=True, stdout=subprocess.DEVNULL)  # Waits until all are healthy.
        site = (stack.enter_context(start_site(program, state_directory, output_directory))
                if parameters.gateway_count else None)
        start_time = time.time() + SETUP_SECONDS + DEVICE_SETUP_SECONDS * parameters.ethernet_share
        plan = Plan(dataclasses.replace(parameters, start_time=start_time, has_routers=released_program is None))
        workload = ApiWorkload(cluster, plan, output_directory)
        attach_devices(program, state_directory, plan)
        if time.time() > start_time:
            raise TimeoutError(f"the devices were attached {time.time() - start_time:.1f} s after start_time")
        if site:
            site.send(plan.parameters)
        recorder_process = multiprocessing.Process(
            target=record_vms, args=(plan, list_vm_links(cluster.nodes), workload.port_numbers, output_directory))
        recorder_process.start()
        with ThreadPoolExecutor(2) as executor:
            clients = executor.submit(workload.run)
            executor.submit(log_scheduling, cluster.nodes, plan.parameters.start_time, plan.end_time,
                            output_directory / "scheduling.csv")
            faults = injector.upgrade_nodes(program, plan) if released_program else []
            faults += injector.run(plan, profile)
            (output_directory / "faults.json").write_text(format_faults(faults))
            clients.result()
        recorder_process.join()
        if exited_nodes := injector.list_exited_nodes():
            raise RuntimeError(f"nodes {exited_nodes} exited by themselves: see {output_directory / 'logs'}")


def remove_cluster(program: Path, state_directory: Path, output_directory: Path) -> None:
    delete_devices()
    subprocess.run([program, "down", "--drop-connections", "--state-dir", state_directory], check=False,
                   stdout=subprocess.DEVNULL)
    shutil.move(state_directory / "logs", output_directory / "logs")
    shutil.rmtree(state_directory)


def format_faults(faults: list[Fault]) -> str:
    return json.dumps([dataclasses.asdict(fault) for fault in faults], indent=1)
