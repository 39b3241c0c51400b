#!/usr/bin/python3
"""Times the first connection to a new port, while its large tenant creates other ports in a burst."""

import argparse
import socket
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from support.api import Json  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.connection import Connection  # noqa: E402
from support.vm import Tenant, Vm  # noqa: E402

HOST_COUNT = 4
# The burst's ports are on a host without a switch. No switch then holds their replicas, as most in a region do not.
ABSENT_HOST_INDEX = HOST_COUNT
SETUP_BULK_SIZE = 1000
# Python sends too few requests for one port in each.
BURST_BULK_SIZE = 10
TIMED_PORT_INTERVAL_SECONDS = 0.05


class PortBurst:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.tenant = Tenant(cluster)
        self.subnet_id = self.tenant.api.create_resource(
            "subnet", network_id=self.tenant.network_id, ip_version=4, cidr="10.16.0.0/12")["id"]
        self.group_id = self.tenant.create_open_security_group()
        self.is_finished = threading.Event()
        cluster.admin.call("POST", "/v1/hosts", {"host": {
            "host_id": f"host-{ABSENT_HOST_INDEX}", "tunnel_address": cluster.get_node("switch-0")["address"] + ":9"}})
        cluster.admin.call("PUT", f"/v2.0/quotas/{self.tenant.api.project_id}", {"quota": {"port": -1}})

    def build_port(self, host_index: int) -> Json:
        return {"project_id": self.tenant.api.project_id, "network_id": self.tenant.network_id,
                "security_groups": [self.group_id], "fixed_ips": [{"subnet_id": self.subnet_id}],
                "binding:host_id": f"host-{host_index}"}

    def create_ports(self, count: int) -> None:
        ports = [self.build_port(ABSENT_HOST_INDEX)] * count
        self.cluster.admin.call("POST", "/v2.0/ports?fields=id", {"ports": ports})

    def offer_burst(self, rate: float) -> None:
        with ThreadPoolExecutor(16) as pool:
            results: list[Future[None]] = []
            start_time = time.monotonic()
            while not self.is_finished.wait(start_time + len(results) * BURST_BULK_SIZE / rate - time.monotonic()):
                results.append(pool.submit(self.create_ports, BURST_BULK_SIZE))
        for result in results:
            result.result()
        print(f"the burst created {len(results) * BURST_BULK_SIZE / (time.monotonic() - start_time):.0f} ports/s")

    def time_first_connections(self, client: Vm, seconds: float) -> list[float]:
        """Return the milliseconds from each creation's request to the end of a handshake without retransmissions."""
        vm_link = self.cluster.get_node("switch-1")["vm_link"]
        latencies = []
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link_socket:
            link_socket.bind((vm_link.split(":")[0], 0))
            fields = self.build_port(1) | {"binding:profile": {"udp_address": "%s:%d" % link_socket.getsockname()}}
            end_time = time.monotonic() + seconds
            while (start_time := time.monotonic()) < end_time:
                port = self.cluster.admin.create_resource("port", **fields)
                Connection(client, Vm(port, link_socket, vm_link)).open()
                latencies.append(1000 * (time.monotonic() - start_time))
                time.sleep(TIMED_PORT_INTERVAL_SECONDS)
        return latencies


def measure_burst(cluster: Cluster, options: argparse.Namespace) -> None:
    burst = PortBurst(cluster)
    client, _ = (burst.tenant.create_vm(index, [burst.group_id]) for index in (0, 1))
    for _ in range(options.ports // SETUP_BULK_SIZE):
        burst.create_ports(SETUP_BULK_SIZE)
    cluster.admin.wait_until_enforced()
    cluster.wait_until_switches_recovered()
    memory_bytes = cluster.fetch_metrics("switch-0")["process_resident_memory_bytes"]
    print(f"a switch that holds the tenant has {memory_bytes / 2**20:.0f} MiB resident")
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(burst.offer_burst, options.rate)
        try:
            latencies = burst.time_first_connections(client, options.seconds)
        finally:
            burst.is_finished.set()
        result.result()
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    print(f"first connection: p50 {percentiles[49]:.1f}, p99 {percentiles[98]:.1f}, max {max(latencies):.1f} ms "
          f"({len(latencies)} ports)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ports", type=int, default=64_000, help="of the tenant before the burst")
    parser.add_argument("--rate", type=float, default=1000, help="ports per second")
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start("--hosts", HOST_COUNT, "--workers", 1, "--leaves", 1)
            measure_burst(cluster, options)
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
