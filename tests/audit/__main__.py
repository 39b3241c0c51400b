"""The command line. Run `python3 -m tests.audit --help` from the repository's root."""
import argparse
import dataclasses
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

from .api import ApiClient, read_cluster
from .checker import check_record
from .clients import ApiWorkload
from .fault_rounds import PROFILES
from .local_run import list_vm_links, parse_address, record_local_run, record_vms
from .plan import Parameters, Plan
from .policy import wait_for_port_numbers
from .record import read_record
from .report import Allowances
from .shared_clock import measure_clock_origin, start_clock_server

NAMESPACE_VARIABLE = "EPOCHWALL_AUDIT_IN_NAMESPACE"


def resolve_path(path: str) -> Path:
    return Path(path).resolve(strict=True)


def make_parameters(arguments: argparse.Namespace, host_count: int, start_time: float = 0) -> Parameters:
    return Parameters(arguments.seed, host_count, start_time, arguments.duration, arguments.neighbour_flows,
                      arguments.neighbour_rate)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster, record a run with seeded faults and check it")
    clients = commands.add_parser("clients", help="create the policy in a deployment and record API calls")
    vms = commands.add_parser("vms", help="record the VMs of one machine of a deployment")
    check = commands.add_parser("check", help="check the records and faults.json under a directory")
    for command in (local, clients, vms, check):
        command.add_argument("directory", type=Path, help="of the record")
    for command in (local, clients, vms):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--duration", type=float, default=60, help="seconds")
        command.add_argument("--neighbour-flows", type=int, default=0,
                             help="UDP flows of another tenant from host 0 to host 1, each with an entry on both")
        command.add_argument("--neighbour-rate", type=int, default=Parameters.neighbour_packet_rate,
                             help="its packets per second; a flow expires unless its turn comes within 60 s")
    for command in (clients, vms):
        command.add_argument("--state-dir", type=Path, required=True,
                             help="the operator directory: its cluster.json, ca.pem and secrets/admin.token")
        command.add_argument("--start-time", type=float, required=True, help="Unix time, the same on every machine")
        command.add_argument("--clock-address", type=parse_address, required=True, metavar="IP:PORT",
                             help="a UDP address of the `clients` machine, at which it serves its time")
    vms.add_argument("--machine", required=True, help="this machine's name in cluster.json")
    local.add_argument("--program", type=Path, default=Path("build/bin/epochwall"))
    # An upgrade starts all switches with one environment, and so with one clock.
    variants = local.add_mutually_exclusive_group()
    variants.add_argument("--clock-library", type=resolve_path,
                          help="build/tests/libaudit_clock_offset.so, to step the nodes' wall clocks")
    variants.add_argument("--upgrade-from", type=resolve_path, metavar="PROGRAM",
                          help="the released `epochwall`, whose cluster is upgraded under load before the faults")
    local.add_argument("--hosts", type=int, default=6)
    local.add_argument("--ethernet-share", type=float, default=0,
                       help="of the VMs that use Ethernet ports, from 0 to 1; needs root")
    local.add_argument("--gateways", type=int, default=0,
                       help="their number; adds external connections, and faults of gateways; needs root and BIRD")
    local.add_argument("--flow-logs", action="store_true", help="log the connections, and check the records")
    local.add_argument("--faults", choices=PROFILES, default="failures", help="the profile of the rounds of faults")
    local.add_argument("--up-options", type=shlex.split, default=[], metavar="OPTIONS",
                       help="of `epochwall up`, as in --up-options='--leaves 2'")
    for command in (local, check):
        command.add_argument("--clock-error", type=float, default=0, help="seconds between any two machines' clocks")
        command.add_argument("--recovery-limit", type=float, default=Allowances.recovery_limit,
                             help="seconds after a fault in which packets may still be lost")
        command.add_argument("--failover-limit", type=float, default=Allowances.failover_limit,
                             help="seconds without an acknowledged edit when one control-plane node fails")
    return parser.parse_args()


def enter_network_namespace() -> None:
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        os.environ[NAMESPACE_VARIABLE] = str(os.getpid())
        os.environ["PATH"] += ":/usr/sbin"
        user_options = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", "--net", *user_options, *sys.orig_argv])


def record_deployment(arguments: argparse.Namespace) -> None:
    cluster = read_cluster(arguments.state_dir)
    plan = Plan(make_parameters(arguments, len(list_vm_links(cluster.nodes)), arguments.start_time))
    if arguments.command == "clients":
        start_clock_server(arguments.clock_address)
        ApiWorkload(cluster, plan, arguments.directory).run()
    elif vm_links := list_vm_links([node for node in cluster.nodes if node["machine"] == arguments.machine]):
        # A recorder that is restarted must not depend on the API, nor miss the ports that were deleted since.
        cache = arguments.directory / f"ports-{plan.name}.json"
        if not cache.exists():
            cache.write_text(json.dumps(wait_for_port_numbers(ApiClient(cluster), plan)))
            subprocess.run(["sync", cache, arguments.directory], check=True)
        clock_origin, round_trip = measure_clock_origin(arguments.clock_address, plan.end_time)
        print(f"Give `check` a --clock-error of at least {round_trip:.6f}.", flush=True)
        record_vms(plan, vm_links, json.loads(cache.read_text()), arguments.directory, clock_origin)
    else:
        print(f"No switch runs on machine {arguments.machine!r}.")


def main() -> int:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    if arguments.command in ("clients", "vms"):
        record_deployment(arguments)
        return 0
    if arguments.command == "local":
        enter_network_namespace()
        parameters = dataclasses.replace(make_parameters(arguments, arguments.hosts),
                                         ethernet_share=arguments.ethernet_share, gateway_count=arguments.gateways,
                                         has_flow_logs=arguments.flow_logs)
        record_local_run(arguments.program.resolve(), arguments.directory.resolve(), parameters,
                         arguments.clock_library, arguments.upgrade_from, arguments.faults, arguments.up_options)
    allowances = Allowances(arguments.clock_error, arguments.recovery_limit, arguments.failover_limit)
    report = check_record(read_record(arguments.directory), allowances)
    print(report.format_text())
    return 1 if report.violations else 0


sys.exit(main())
