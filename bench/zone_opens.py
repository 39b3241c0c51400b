#!/usr/bin/python3
"""Times new connections when zones are a round trip apart. Run it under `sudo unshare --net` after `make build`."""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from delayed_cluster import DelayedCluster  # noqa: E402
from support.connection import Connection  # noqa: E402
from support.vm import Tenant, Vm  # noqa: E402

# The VMs are on the first machine, which is the caller's. No packet within a zone is delayed.
TOPOLOGY = "simulated_hosts: false\nworkers: 1\nmachines:\n" + "".join(
    f"  - {{addresses: 10.88.{index}.1, zone: zone-{index}, roles: [etcd, controller, relay], hosts: 2}}\n"
    for index in range(3))
OPEN_COUNT = 1000


def time_open(client: Vm, server: Vm, protocol: str) -> float:
    """Return the milliseconds for a TCP handshake, or for a datagram and its reply."""
    connection = Connection(client, server, protocol)
    start = time.perf_counter()
    if protocol == "tcp":
        connection.open()
    else:
        for from_client in (True, False):
            connection.assert_delivered(from_client)
    return (time.perf_counter() - start) * 1000


def measure_opens(cluster: DelayedCluster) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, neighbour, remote_vm = (tenant.create_vm(index, [group_id]) for index in (0, 0, 1))
    cluster.wait_until_switches_recovered()
    for protocol in ("tcp", "udp"):
        for path, server in (("same host", neighbour), ("same zone", remote_vm)):
            percentiles = statistics.quantiles([time_open(client, server, protocol) for _ in range(OPEN_COUNT)], n=100)
            print(f"round trip {cluster.round_trip_ms} ms, {protocol}, {path}: "
                  f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_trips", nargs="*", type=float, default=[0, 2], metavar="ROUND_TRIP_MS")
    for round_trip_ms in parser.parse_args().round_trips:
        with tempfile.TemporaryDirectory(prefix="epochwall-bench-") as directory:
            cluster = DelayedCluster(Path(directory), TOPOLOGY, round_trip_ms)
            try:
                cluster.start()
                measure_opens(cluster)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
