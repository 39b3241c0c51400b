#!/usr/bin/python3
"""Measures how closely QoS limits hold, with iperf3 between two namespaces on a local cluster. Run it as root.

The receiver's kernel counts what arrives, from the third second on, when the first burst has been used.
"""

import argparse
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from ethernet_ports import Testbed
from support.namespace_vm import NamespaceVm
from support.network import PrivateNetwork

IPERF_PORT = 5201
WARM_UP_SECONDS = 2
MTU = 1400
TCP_HEADER_SIZE = 52  # With IPv4 and timestamps.


@dataclass(frozen=True)
class Case:
    name: str
    rate: int  # In kbit/s, or in thousands of packets a second if `is_packet_rate`.
    iperf_options: str
    burst: int = 0
    is_packet_rate: bool = False


CASES = [
    Case("UDP, 100 Mbit/s", 100_000, "-u -l 1348 -b 100M -P 4"),
    Case("UDP, 50,000 packets/s", 50, "-u -l 32 -b 10M -P 4", is_packet_rate=True),
    Case("TCP, 10 Mbit/s", 10_000, "-C cubic"),
    Case("TCP, 1 Gbit/s", 1_000_000, "-C cubic"),
    Case("8 TCP streams, 1 Gbit/s", 1_000_000, "-C cubic -P 8"),
    Case("TCP, 1 Gbit/s, burst of 10 ms", 1_000_000, "-C cubic", burst=10_000),
]


def read_received_counts(process_id: int) -> tuple[float, int, int]:
    """Return the time, and the IPv4 packets and bytes that the process's namespace has received."""
    lines = [line.split() for name in ("snmp", "netstat")
             for line in Path(f"/proc/{process_id}/net/{name}").read_text().splitlines()]
    counters = {names[0] + name: int(value) for names, values in zip(lines[::2], lines[1::2])
                for name, value in zip(names[1:], values[1:])}
    return time.monotonic(), counters["Ip:InReceives"], counters["IpExt:InOctets"]


def measure_share(testbed: Testbed, sender: NamespaceVm, receiver: NamespaceVm, case: Case, direction: str,
                  seconds: float) -> float:
    """Return the received rate divided by the limit."""
    api = testbed.cluster.admin
    policy_id = api.call("POST", "/v2.0/qos/policies", {"policy": {}})["policy"]["id"]
    kind, unit = ("packet_rate_limit_rule", "kpps") if case.is_packet_rate else ("bandwidth_limit_rule", "kbps")
    api.call("POST", f"/v2.0/qos/policies/{policy_id}/{kind}s",
             {kind: {f"max_{unit}": case.rate, f"max_burst_{unit}": case.burst, "direction": direction}})
    api.update_resource("network", testbed.tenant.network_id, qos_policy_id=policy_id)
    api.wait_until_enforced()
    server = receiver.start_server(IPERF_PORT, "iperf3", "--server", "--logfile", "/dev/null")
    client = sender.start("iperf3", "--client", receiver.address, "--time", 0, "--logfile", "/dev/null",
                          *case.iperf_options.split())
    time.sleep(WARM_UP_SECONDS)
    start_counts = read_received_counts(server.pid)
    time.sleep(seconds)
    elapsed, packet_count, byte_count = (end - start
                                         for start, end in zip(start_counts, read_received_counts(server.pid)))
    for process in (server, client):
        process.kill()
        process.wait()
    api.update_resource("network", testbed.tenant.network_id, qos_policy_id=None)
    if "-u" not in case.iperf_options:  # The kernel counts merged segments as one packet with one header.
        byte_count = (byte_count - packet_count * TCP_HEADER_SIZE) * MTU / (MTU - TCP_HEADER_SIZE)
    return (packet_count if case.is_packet_rate else 8 * byte_count) / elapsed / (1000 * case.rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=5, help="of each measurement")
    arguments = parser.parse_args()
    PrivateNetwork()
    with ExitStack() as stack:
        testbed = Testbed(stack, arguments.workers)
        sender, receiver = (testbed.attach_tun_vm(index) for index in (0, 1))
        for case in CASES:
            shares = {direction: measure_share(testbed, sender, receiver, case, direction, arguments.seconds)
                      for direction in ("egress", "ingress")}
            print(f"{case.name}:", ", ".join(f"{name} {share:.2%}" for name, share in shares.items()), flush=True)


if __name__ == "__main__":
    main()
