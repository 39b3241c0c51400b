"""What one tenant's flood costs a neighbour whose packets all pass host 0."""

import itertools
import multiprocessing
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from epochwall_testbed import EpochwallTestbed, split_into_batches
from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import NamespaceVm
from support.packets import SYN, build_fragments, build_tcp, build_udp
from support.vm import Tenant, Vm

UDP_SEGMENT = 103
IPERF_SENDER_COUNT = 2
NEIGHBOUR_RATE = 10_000
SECONDS = 3


def build_datagram(flow: Connection, payload_size: int) -> bytes:
    return flow.build_packet(from_client=True, payload=bytes(payload_size))


# The packets that a sender repeats, and how many it passes to one system call.
FLOODS: dict[str, tuple[Callable[[Connection], list[bytes]], int]] = {
    "UDP": (lambda flow: [build_datagram(flow, 64)], 1),
    "UDP with GSO": (lambda flow: [build_datagram(flow, 64)] * 64, 64),
    "SYNs": (lambda flow: [build_tcp(flow.client.address, flow.server.address, src_port, 80, SYN)
                           for src_port in range(1024, 65536)], 64),
    "new UDP flows": (lambda flow: [build_udp(flow.client.address, flow.server.address, src_port, 80)
                                    for src_port in range(1024, 65536)], 64),
    "denied": (lambda flow: [build_udp(flow.client.address, flow.server.address, src_port, 81)
                             for src_port in range(1024, 8192)], 64),
    "fragments": (lambda flow: [fragment for identification in range(4096)
                                for fragment in build_fragments(build_datagram(flow, 184), 64, identification)[1:]],
                  64),
    "oversized": (lambda flow: [build_datagram(flow, 60_000)], 1),
}


def send_forever(vm: Vm, packets: list[bytes], batch_size: int, start_time: float) -> None:
    header = vm.port_number.to_bytes(8, "big")
    messages = [b"".join(header + packet for packet in batch) for batch in split_into_batches(packets, batch_size)]
    if batch_size > 1:
        vm.socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(header + packets[0]))
    address, port = vm.vm_link.split(":")
    vm.socket.connect((address, int(port)))
    time.sleep(max(start_time - time.monotonic(), 0))
    for message in itertools.cycle(messages):
        vm.socket.send(message)


@contextmanager
def run_vm_link_flood(cluster: Cluster, kind: str, source_hosts: list[int], destination_host: int) -> Iterator[None]:
    """The flood starts half a second later, so that its onset is measured too."""
    build_packets, batch_size = FLOODS[kind]
    tenant = Tenant(cluster)
    group = tenant.create_security_group()
    for protocol in ("tcp", "udp"):
        tenant.create_rule(group, protocol=protocol, dst_port=80)
    flows = [Connection(tenant.create_vm(host, [group]), tenant.create_vm(destination_host, [group]), "udp").open()
             for host in source_hosts]
    packet_lists = [build_packets(flow) for flow in flows]
    with ExitStack() as stack:
        for flow, packets in zip(flows, packet_lists):
            sender = multiprocessing.get_context("fork").Process(
                target=send_forever, args=(flow.client, packets, batch_size, time.monotonic() + 0.5))
            sender.start()
            stack.callback(sender.join)
            stack.callback(sender.kill)
        yield
    for flow in flows:
        for vm in (flow.client, flow.server):
            tenant.api.delete_resource("port", vm.id)


@contextmanager
def run_iperf_flood(cluster: Cluster, source_hosts: list[int], destination_host: int) -> Iterator[None]:
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    with ExitStack() as stack:
        def attach_vm(host: int) -> NamespaceVm:
            vm = NamespaceVm(tenant, host, [group])
            stack.callback(vm.close)
            cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
            return vm

        pairs = [(attach_vm(host), attach_vm(destination_host)) for host in source_hosts]
        for _, server in pairs:
            server.start_server(5201, "iperf3", "-s")
        for client, server in pairs:
            sender = client.start("iperf3", "-c", server.address, "-u", "-b", 0, "-l", 64, "-t", 2 * SECONDS)
            stack.callback(sender.kill)
        yield


def measure_neighbour(neighbour: EpochwallTestbed, flood: AbstractContextManager[None]) -> dict[str, float]:
    """`overload` is the packets that reached host 0's queues, divided by those that its switch could read."""
    def read_counts() -> tuple[float, float]:
        metrics = neighbour.cluster.fetch_metrics("switch-0")
        return (metrics["epochwall_switch_vm_frames_total"] + metrics["epochwall_switch_tunnel_datagrams_total"],
                metrics.get('epochwall_switch_drops_total{reason="receive_overflow"}', 0))

    neighbour.open_connections(1000)
    with flood:
        counts_before = read_counts()
        report = neighbour.run_load(rate=NEIGHBOUR_RATE, seconds=SECONDS)
        read_count, overflow_count = (after - before for after, before in zip(read_counts(), counts_before))
    time.sleep(1)  # For the flood's backlog.
    return {"loss %": 100 * report["lost"] / report["sent"], "p50 ms": report["p50_us"] / 1e3,
            "p99 ms": report["p99_us"] / 1e3, "read Mpps": read_count / SECONDS / 1e6,
            "overload": 1 + overflow_count / read_count}


def measure_floods(neighbour: EpochwallTestbed) -> Iterator[tuple[str, dict[str, float]]]:
    for direction, sources, destination in (("to", [1, 2, 3], 0), ("from", [0, 0], 1), ("within", [0, 0], 0)):
        yield f"iperf3 {direction} the host", measure_neighbour(
            neighbour, run_iperf_flood(neighbour.cluster, sources[:IPERF_SENDER_COUNT], destination))
        for kind in FLOODS:
            yield f"{kind} {direction} the host", measure_neighbour(
                neighbour, run_vm_link_flood(neighbour.cluster, kind, sources, destination))
