#!/usr/bin/python3
"""Measures gateways: failover, a large deny, packet rates, SNAT opens, TCP streams and a SYN flood.

Run it as root after `make programs EXTRA_TARGETS=gateway-load`. It uses only network namespaces of its own.
"""

import argparse
import ipaddress
import json
import logging
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))
sys.path.append(str(Path(__file__).resolve().parent / "datapath"))

from load_driver import find_peak  # noqa: E402
from support.api import Json  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.namespace_vm import NamespaceVm  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402
from support.outside import OUTSIDE_ADDRESS, Outside  # noqa: E402
from support.packets import ACK, SYN  # noqa: E402
from support.programs import BUILD_DIRECTORY  # noqa: E402
from support.vm import Tenant  # noqa: E402

VM_COUNT = 48
# The load's two TUN devices, and the prefixes behind them.
DEVICE_PREFIXES = {"load": "198.51.100.128/25", "flood": "192.0.2.128/25"}
DENIED_PREFIXES = [str(prefix) for prefix in ipaddress.ip_network("198.18.0.0/15").subnets(new_prefix=29)][:9999]


def read_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_cpu_seconds(process_id: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0])
               for task in Path(f"/proc/{process_id}/task").iterdir()) / 1e9


def describe_vm(port: Json, public_address: str, vm_link: str) -> list[object]:
    """Return the load's arguments."""
    return ["--vm", port["binding:vif_details"]["port_number"], port["fixed_ips"][0]["ip_address"], public_address,
            port["binding:profile"]["udp_address"], vm_link]


class Testbed:
    def __init__(self, options: argparse.Namespace, network: PrivateNetwork, outside: Outside) -> None:
        self.options, self.network, self.outside, self.cluster = options, network, outside, outside.cluster
        self.gateways = list(outside.gateways)
        outside.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.ip_early_demux=0")
        for device, prefix in DEVICE_PREFIXES.items():
            outside.run_ip(f"tuntap add {device} mode tun multi_queue", f"link set {device} txqueuelen 20000 up",
                           f"route add {prefix} dev {device}")
        self.tenant, self.internal_tenant = Tenant(self.cluster), Tenant(self.cluster)
        self.deny_lists: dict[Tenant, str] = {}
        self.create_vms(self.internal_tenant, options.hosts)
        *self.vms, self.flooded_vm = self.create_public_vms(self.tenant, options.hosts)
        self.wait_for_gateways(self.gateways)
        self.open_connections(self.vms)

    def open_connections(self, vms: Sequence[list[object]]) -> None:
        for direction, flags in (("outbound", SYN), ("inbound", SYN | ACK), ("both", ACK)):
            report = self.run_load("--direction", direction, "--flags", flags, "--rate", self.options.rate / 4, vms=vms)
            assert report["received"] == report["sent"], (direction, report, self.count_drops())

    def start_load(self, *arguments: object, vms: Sequence[list[object]] = (), device: str = "load",
                   connection_count: int = 0) -> subprocess.Popen[str]:
        command = [BUILD_DIRECTORY / "bin/gateway-load", *(word for vm in vms or self.vms for word in vm),
                   "--netns", self.outside.name, "--device", device, "--outside", DEVICE_PREFIXES[device].split("/")[0],
                   "--connections", connection_count or self.options.connections, "--threads", self.options.threads,
                   *arguments]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)

    @staticmethod
    def finish_load(process: subprocess.Popen[str]) -> Json:
        report = json.loads(process.communicate()[0])
        assert report["wrong"] == 0, report
        return report

    def run_load(self, *arguments: object, vms: Sequence[list[object]] = ()) -> Json:
        return self.finish_load(self.start_load(*arguments, vms=vms))

    def count_ended_connections(self) -> int:
        report = self.run_load("--rate", self.options.rate)
        return report["sent"] - report["received"]

    def count_drops(self) -> Counter[str]:
        """Return the nonzero counts since each node's start, by role and reason."""
        counts: Counter[str] = Counter()
        for role in ("switch", "gateway"):
            for name in self.cluster.get_node_names(role):
                for sample, value in self.cluster.fetch_metrics(name).items():
                    if sample.startswith("epochwall_switch_drops_total"):
                        counts[role + " " + sample.split('"')[1]] += int(value)
        return +counts

    def use_gateways(self, count: int) -> None:
        for name in self.gateways:
            self.cluster.run_command("gateway", "drain", name, *(["--undo"] if name in self.gateways[:count] else []))
        self.wait_for_gateways(self.gateways[:count])

    def wait_for_gateways(self, names: Sequence[str]) -> None:
        time.sleep(2)  # Each has a low preference until hosts have pinged it for a second.
        self.outside.wait_for_next_hops(*names)

    def create_vms(self, tenant: Tenant, host_count: int) -> list[tuple[Json, str]]:
        self.cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"port": -1}})
        group_id = tenant.create_open_security_group()
        self.deny_lists[tenant] = tenant.api.create_resource("address_group", name="denied")["id"]
        for direction in ("ingress", "egress"):
            tenant.create_rule(group_id, direction, action="deny", remote_address_group_id=self.deny_lists[tenant])
        vms = [tenant.create_vm(index % host_count, [group_id]) for index in range(VM_COUNT + 1)]
        for vm in vms:
            vm.socket.close()  # The load binds its address.
        return [(vm.port, vm.vm_link) for vm in vms]

    def create_public_vms(self, tenant: Tenant, host_count: int) -> list[list[object]]:
        self.outside.create_router(tenant)
        vms = [describe_vm(port, self.outside.create_floating_ip(tenant, port["id"])["floating_ip_address"], vm_link)
               for port, vm_link in self.create_vms(tenant, host_count)]
        self.cluster.wait_until_switches_recovered()
        return vms


def measure_failover(testbed: Testbed) -> None:
    cluster, network, outside = testbed.cluster, testbed.network, testbed.outside
    faults: dict[str, tuple[Callable[[str], object], Callable[[str], object]]] = {
        "killed": (cluster.kill_nodes, cluster.start_nodes),
        "paused": (cluster.pause_nodes, cluster.resume_nodes),
        "underlay cut": (lambda name: network.isolate_nodes(cluster, name), lambda _: network.heal()),
        "uplink cut": (lambda name: outside.set_uplink_lossy(name, True),
                       lambda name: outside.set_uplink_lossy(name, False))}
    for description, (inject_fault, remove_fault) in faults.items():
        outages, ended_count = [], 0
        for name in testbed.gateways:
            load = testbed.start_load("--rate", testbed.options.rate, "--seconds", 3)
            time.sleep(1)
            fault_time = read_clock()
            inject_fault(name)
            outages.append(round(1000 * max(testbed.finish_load(load)["last_lost_time"] - fault_time, 0)))
            ended_count += testbed.count_ended_connections()
            remove_fault(name)
            testbed.wait_for_gateways(testbed.gateways)
        print(f"{description}: last loss after {outages} ms, {ended_count} ended", flush=True)


def measure_deny(testbed: Testbed) -> None:
    """The same edit in a tenant without a floating IP is the baseline. The load runs in both cases."""
    def edit_list(tenant: Tenant, verb: str, prefix: str) -> float:
        start_time = read_clock()
        tenant.api.call("PUT", f"/v2.0/address-groups/{testbed.deny_lists[tenant]}/{verb}_addresses",
                        {"addresses": [*DENIED_PREFIXES, prefix]})
        assert not tenant.api.wait_until_enforced()["fenced_hosts"]
        return 1000 * (read_clock() - start_time)

    cases = {"external": (testbed.tenant, DEVICE_PREFIXES["load"]),
             "internal": (testbed.internal_tenant, "10.0.0.0/16")}
    times: dict[str, list[float]] = {name: [] for name in cases}
    late_count = 0
    for _ in range(testbed.options.edits):
        for name, (tenant, prefix) in cases.items():
            load = testbed.start_load("--rate", testbed.options.rate, "--seconds", 0.5)
            time.sleep(0.25)
            times[name].append(edit_list(tenant, "add", prefix))
            enforced_time = read_clock()
            late_count += testbed.finish_load(load)["last_received_time"] > enforced_time and name == "external"
            edit_list(tenant, "remove", prefix)
    for name, values in times.items():
        print(f"{name} deny: median {statistics.median(values):.0f} ms, max {max(values):.0f} ms of {len(values)}")
    print(f"denies that let a packet pass: {late_count}; {testbed.count_ended_connections()} ended", flush=True)


def measure_rates(testbed: Testbed) -> None:
    """The peak that loses at most 0.1%. With all VMs on one host and three gateways, that host's switch limits it."""
    cluster = testbed.cluster

    def run_step(direction: str, gateway_count: int, vms: Sequence[list[object]], rate: float) -> Json:
        def read_cpu_times() -> list[float]:
            return [sum(read_cpu_seconds(cluster.get_process_id(name)) for name in names)
                    for names in (testbed.gateways[:gateway_count], cluster.get_node_names("switch"))]

        start_times = read_cpu_times()
        report = testbed.run_load("--direction", direction, "--rate", rate, "--seconds", 1, vms=vms)
        gateway_us, host_us = (1e6 * (end - start) / max(report["received"], 1)
                               for start, end in zip(start_times, read_cpu_times()))
        return {**report, "packets_per_second": report["received"] / report["receive_seconds"],
                "lost": report["sent"] - report["received"], "send_seconds": report["seconds"],
                "gateway_us": gateway_us, "host_us": host_us}

    colocated_vms = testbed.create_public_vms(Tenant(cluster), host_count=1)
    testbed.open_connections(colocated_vms)
    for name, count, vms, relative_rate in (("1 gateway", 1, testbed.vms, 1), ("3 gateways", 3, testbed.vms, 3),
                                            ("1 host", 3, colocated_vms, 1)):
        testbed.use_gateways(count)
        for direction in ("inbound", "outbound"):
            step = find_peak(partial(run_step, direction, count, vms), relative_rate * testbed.options.peak_rate / 2)
            assert step, f"{name}: {direction} packets are lost at every rate"
            print(f"{name} {direction}: {step['packets_per_second'] / 1e3:.0f} kpps, p99 "
                  f"{step['p99_us'] / 1e3:.1f} ms; CPU us/packet: gateway {step['gateway_us']:.2f}, "
                  f"host {step['host_us']:.2f}", flush=True)


def measure_opens(testbed: Testbed) -> None:
    """Whole handshakes through SNAT, from VMs on one host. The time is from the SYN until the outside has the ACK."""
    testbed.use_gateways(len(testbed.gateways))
    tenant = Tenant(testbed.cluster)
    testbed.outside.create_router(tenant, enables_snat=True)
    vms = [describe_vm(port, tenant.api.get_resource("port", port["id"])["snat_blocks"][0]["ip_address"], vm_link)
           for port, vm_link in testbed.create_vms(tenant, host_count=1)]
    testbed.cluster.wait_until_switches_recovered()
    process_id = testbed.cluster.get_process_id("switch-0")
    open_count = 0
    for rate, seconds in ((testbed.options.open_rate, 3), (2 * testbed.options.open_rate, 1)):
        start_time = read_cpu_seconds(process_id)
        report = testbed.run_load("--direction", "opens", "--first-connection", open_count, "--rate", rate,
                                  "--seconds", seconds, vms=vms)
        open_count += report["sent"]
        cpu_us = 1e6 * (read_cpu_seconds(process_id) - start_time) / max(report["received"], 1)
        print(f"{rate} SNAT opens/s: {report['sent'] - report['received']} of {report['sent']} lost, "
              f"p50 {report['p50_us'] / 1e3:.1f} ms, p99 {report['p99_us'] / 1e3:.1f} ms, CPU us/open {cpu_us:.1f}",
              flush=True)


def measure_streams(testbed: Testbed) -> None:
    """The kernel's TCP, with offloads, between the outside and a VM on each host."""
    cluster, outside = testbed.cluster, testbed.outside
    group_id = testbed.tenant.create_open_security_group()
    with ExitStack() as stack:
        vms = [stack.enter_context(closing(NamespaceVm(testbed.tenant, index, [group_id])))
               for index in range(testbed.options.hosts)]
        for index, vm in enumerate(vms):
            cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
            outside.create_floating_ip(testbed.tenant, vm.id)
            outside.start_server(5201 + index, "iperf3", "--server", "--port", 5201 + index)
        for count in (1, len(testbed.gateways)):
            testbed.use_gateways(count)
            rates = []
            for direction in (["--reverse"], []):
                clients = [vm.start("iperf3", "--client", OUTSIDE_ADDRESS, "--port", 5201 + index, "--parallel", 8,
                                    "--time", 3, "--json", *direction) for index, vm in enumerate(vms)]
                rates.append(sum(json.loads(client.communicate()[0])["end"]["sum_received"]["bits_per_second"]
                                 for client in clients) / 1e9)
                time.sleep(0.5)  # Each server listens again.
            print(f"{count} gateways, TCP: {rates[0]:.1f} Gbit/s inbound, {rates[1]:.1f} outbound", flush=True)


def measure_flood(testbed: Testbed) -> None:
    for rate in (testbed.options.peak_rate, 6 * testbed.options.peak_rate):
        flood = testbed.start_load("--direction", "inbound", "--flags", SYN, "--rate", rate, "--seconds", 3,
                                   vms=[testbed.flooded_vm], device="flood", connection_count=5_000_000)
        time.sleep(0.3)
        report = testbed.run_load("--rate", testbed.options.rate, "--seconds", 2)
        flood_report = testbed.finish_load(flood)
        print(f"flood of {flood_report['sent'] / flood_report['seconds'] / 1e3:.0f} kpps: other ports lost "
              f"{report['sent'] - report['received']} of {report['sent']} ({report['lost_inbound']} inbound), p99 "
              f"{report['p99_us'] / 1e3:.1f} ms", flush=True)


@contextmanager
def create_testbed(options: argparse.Namespace) -> Iterator[Testbed]:
    with ExitStack() as stack:
        network = PrivateNetwork()
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="epochwall-gateways-")))
        cluster = Cluster(directory / "cluster")
        stack.callback(cluster.destroy)
        cluster.start("--hosts", options.hosts, "--gateways", 3, "--workers", options.workers)
        outside = Outside(cluster, directory)
        stack.callback(outside.close)
        outside.connect_gateways()
        yield Testbed(options, network, outside)


def main() -> None:
    suites = {"failover": measure_failover, "deny": measure_deny, "rates": measure_rates, "opens": measure_opens,
              "streams": measure_streams, "flood": measure_flood}
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", choices=suites, action="append")
    parser.add_argument("--connections", type=int, default=100_000)
    parser.add_argument("--hosts", type=int, default=max(core_count // 4, 3))
    parser.add_argument("--workers", type=int, default=1, help="of each switch and gateway")
    parser.add_argument("--threads", type=int, default=max(core_count // 2, 1), help="of the load")
    parser.add_argument("--rate", type=int, default=100_000, help="packets a second, except at the peak")
    parser.add_argument("--peak-rate", type=int, default=400_000, help="roughly one gateway's packets a second")
    parser.add_argument("--open-rate", type=int, default=50_000, help="SNAT opens a second, and then twice as many")
    parser.add_argument("--edits", type=int, default=20)
    parser.add_argument("--verbose", action="store_true", help="print each step of a search")
    options = parser.parse_args()
    logging.basicConfig(format="%(message)s", level=logging.INFO if options.verbose else logging.WARNING)
    with create_testbed(options) as testbed:
        for name in options.suite or suites:
            suites[name](testbed)
        print("drops:", dict(testbed.count_drops()))


if __name__ == "__main__":
    main()
