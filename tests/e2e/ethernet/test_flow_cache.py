"""The experimental kernel flow cache keeps the promises for the packets that it forwards."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support import paced_flows
from support.api import Json
from support.cluster import Cluster
from support.ethernet import AttachGuest, EthernetGuest
from support.flow_cache import CACHED_SWITCH, link_cached_build
from support.namespace_vm import STREAM_PORT, NamespaceVm, Stream, list_holder_processes
from support.network import PrivateNetwork
from support.traffic import edit_continuously
from support.veth_underlay import run_veth_underlay
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not CACHED_SWITCH.exists(), reason="its build needs clang-19 and libbpf-dev")

ENFORCEMENT_DEADLINE = 2
ALL_PROTOCOLS = 3
CACHED_OPTION = bytes.fromhex("ff4589")  # Its class and type.


class Flows:
    def __init__(self, client: EthernetGuest, server: EthernetGuest, flow_count: int = 20) -> None:
        # The guest itself reorders the datagrams that wait for its ARP request.
        wait_until(lambda: client.can_ping(server.address), "the client has the server's MAC address")
        self._receiver = server.start(sys.executable, paced_flows.__file__, "receive")
        self.get_totals()
        self._sender = client.start(sys.executable, paced_flows.__file__, "send", server.address, flow_count, 4000)

    def get_totals(self) -> Json:
        assert self._receiver.stdout
        print(file=self._receiver.stdin, flush=True)
        return json.loads(self._receiver.stdout.readline())

    def wait_until_flowing(self) -> None:
        start_time = time.monotonic()
        wait_until(lambda: self.get_totals()["last_send_time"] > start_time, "datagrams arrive")

    def assert_stopped_at(self, deadline: float) -> None:
        time.sleep(max(0, deadline - time.monotonic()) + 0.5)
        assert self.get_totals()["last_send_time"] < deadline

    def finish_and_verify(self) -> None:
        sent_count = int(self._sender.communicate(timeout=60)[0])
        wait_until(lambda: self.get_totals()["count"] >= sent_count, f"all {sent_count} datagrams have arrived")
        totals = self.get_totals()
        assert totals["count"] == sent_count and not totals["reordered"], totals


def count_cached_packets(cluster: Cluster, host_index: int, direction: str) -> float:
    metrics = cluster.fetch_metrics(f"switch-{host_index}")
    return metrics[f'epochwall_flow_cache_packets_total{{direction="{direction}"}}']


class Pair:
    """A client on switch-0, and a server on switch-1."""

    def __init__(self, cluster: Cluster, attach_guest: AttachGuest) -> None:
        self.cluster, self.tenant = cluster, Tenant(cluster)
        self.group_id = self.tenant.create_security_group()
        self.rule_id = self.tenant.create_rule(self.group_id)
        self.client: EthernetGuest = attach_guest(self.tenant, 0, [self.tenant.create_security_group()])
        self.server: EthernetGuest = attach_guest(self.tenant, 1, [self.group_id])
        cluster.wait_until_switches_recovered()

    def wait_until_cached(self, *ends: tuple[int, str]) -> None:
        """By default, from the client to the server."""
        for end in ends or [(0, "outbound"), (1, "inbound")]:
            start_count = count_cached_packets(self.cluster, *end)
            wait_until(lambda: count_cached_packets(self.cluster, *end) > start_count + 500,
                       f"the kernel forwards at {end}")

    def list_connections(self) -> list[Json]:
        return self.tenant.api.call("GET", "/v1/connections")["connections"]


@pytest.fixture
def cached_build() -> Iterator[Path]:
    with link_cached_build() as directory:
        yield directory


@pytest.fixture
def pair(private_network: PrivateNetwork, cached_build: Path, start_cluster: Callable[..., Cluster],
         attach_guest: AttachGuest, request: pytest.FixtureRequest) -> Pair:
    return Pair(start_cluster(4, "--tunnel-protection", "header", "--workers", getattr(request, "param", 2),
                              build_directory=cached_build), attach_guest)


def test_removal_of_a_foreign_root_qdisc_keeps_the_program(pair: Pair) -> None:
    def run_tc(*arguments: str) -> str:
        return subprocess.run(["tc", *arguments], capture_output=True, text=True, check=True).stdout

    Flows(pair.client, pair.server)
    pair.wait_until_cached()
    run_tc("qdisc", "replace", "dev", pair.client.host_device, "root", "pfifo")
    wait_until(lambda: "pfifo" not in run_tc("qdisc", "show", "dev", pair.client.host_device), "the qdisc is removed")
    pair.wait_until_cached()


@pytest.mark.parametrize("pair", [1, 2], indirect=True)
def test_flows_lose_and_reorder_nothing_at_installation_edits_rotation_and_restarts(pair: Pair) -> None:
    flows = Flows(pair.client, pair.server)
    pair.wait_until_cached()
    with edit_continuously(pair.tenant, pair.group_id):
        pair.wait_until_cached()
    pair.cluster.run_command("rotate", "tunnel-key")
    pair.wait_until_cached()
    for name in ("switch-0", "switch-1"):
        pair.cluster.run_command("node", "restart", name)
        pair.wait_until_cached()
    flows.finish_and_verify()
    drops = pair.tenant.api.call("GET", "/v1/drops")
    assert not any(drops["counts"].values()), drops


def test_no_cached_datagram_overtakes_the_fragments_that_wait_at_a_paused_switch(pair: Pair) -> None:
    flows = Flows(pair.client, pair.server)
    for name in ("switch-0", "switch-1"):
        pair.wait_until_cached()
        with pair.cluster.keep_paused(name):
            time.sleep(0.6)
    flows.finish_and_verify()


def test_a_stream_is_cached_in_both_directions_and_its_close_is_tracked(pair: Pair) -> None:
    """The loopback device splits bursts and finishes their checksums, as a physical underlay does."""
    stream = Stream(pair.client, pair.server)
    pair.wait_until_cached((1, "outbound"), (0, "inbound"), (0, "outbound"), (1, "inbound"))
    stream.finish_and_verify()
    wait_until(lambda: [each["state"] for each in pair.list_connections()] == ["closed"], "the connection is closed")


def test_a_reset_in_sequence_closes_a_cached_connection(pair: Pair) -> None:
    echo = f"""
from socket import *
connection = create_server(("", {STREAM_PORT})).accept()[0]
while connection.recv(1): connection.send(b"x")"""
    request = f"""
import select, struct, sys
from socket import *
connection = create_connection(("{pair.server.address}", {STREAM_PORT}))
while not select.select([sys.stdin], [], [], 0)[0]: connection.send(b"x"), connection.recv(1)
connection.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", 1, 0))"""
    pair.server.start_server(STREAM_PORT, sys.executable, "-c", echo)
    client = pair.client.start(sys.executable, "-c", request)
    pair.wait_until_cached()
    client.communicate(timeout=60)
    wait_until(lambda: [each["state"] for each in pair.list_connections()] == ["closed"], "the connection is closed")


def test_cached_packets_restart_the_idle_timeout(pair: Pair) -> None:
    stream = Stream(pair.client, pair.server)
    pair.wait_until_cached()
    time.sleep(5)
    stream.wait_for_more(1)
    assert pair.list_connections()[0]["idle_seconds"] <= 3


def test_an_enforced_denial_passes_nothing_and_an_allow_resumes(pair: Pair) -> None:
    flows = Flows(pair.client, pair.server)
    for _ in range(3):
        pair.wait_until_cached()
        pair.tenant.delete_rule(pair.rule_id)
        flows.assert_stopped_at(time.monotonic())
        pair.rule_id = pair.tenant.create_rule(pair.group_id)
        flows.wait_until_flowing()


@pytest.mark.parametrize("fault", ["pause", "kill", "isolate"])
def test_switches_that_miss_a_denial_pass_nothing_after_the_deadline(pair: Pair, private_network: PrivateNetwork,
                                                                     fault: str) -> None:
    flows = Flows(pair.client, pair.server)
    pair.wait_until_cached()
    names = ("switch-0", "switch-1")
    if fault == "isolate":
        private_network.isolate_nodes(pair.cluster, *names)
    else:
        (pair.cluster.pause_nodes if fault == "pause" else pair.cluster.kill_nodes)(*names)
    try:
        pair.tenant.api.delete_resource("security_group_rule", pair.rule_id)
        flows.assert_stopped_at(time.monotonic() + ENFORCEMENT_DEADLINE)
    finally:
        if fault == "pause":
            pair.cluster.resume_nodes(*names)


@pytest.mark.parametrize("name", ["switch-0", "switch-1"])
def test_flows_continue_on_a_cut_off_host(pair: Pair, private_network: PrivateNetwork, name: str) -> None:
    flows = Flows(pair.client, pair.server)
    pair.wait_until_cached()
    private_network.cut_links(pair.cluster, [name], pair.cluster.get_node_names("relay"))
    with edit_continuously(pair.tenant, pair.group_id):
        time.sleep(2 * ENFORCEMENT_DEADLINE)
    flows.finish_and_verify()


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_deletion_ends_a_cached_connection(pair: Pair, is_killed: bool) -> None:
    Stream(pair.client, pair.server)
    pair.wait_until_cached((1, "outbound"), (0, "inbound"))
    if is_killed:  # Without its holder, the server's device keeps the program of the killed process.
        for process_id in list_holder_processes(pair.server):
            os.kill(process_id, signal.SIGKILL)
        pair.cluster.kill_nodes("switch-1")
        pair.cluster.start_nodes("switch-1")
    wait_until(lambda: not pair.tenant.api.call("DELETE", "/v1/connections?all=true")["unanswered_hosts"],
               "every host has deleted its entries")
    segment_count = pair.client.count_received_segments()
    time.sleep(1)
    assert pair.client.count_received_segments() == segment_count


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_stream_survives_a_kill(pair: Pair, is_wiped: bool) -> None:
    stream = Stream(pair.client, pair.server)
    for name in ("switch-0", "switch-1"):
        pair.wait_until_cached((1, "outbound"), (0, "inbound"))
        pair.cluster.kill_nodes(name)
        if is_wiped:
            pair.cluster.wipe_nodes(name)
        pair.cluster.start_nodes(name)
    pair.wait_until_cached((1, "outbound"), (0, "inbound"))
    stream.finish_and_verify()


def test_a_migrated_port_gets_its_flows_and_its_previous_device_none(pair: Pair, tmp_path: Path) -> None:
    previous_flows = Flows(pair.client, pair.server)
    pair.wait_until_cached()
    port = pair.cluster.admin.update_resource("port", pair.server.id, **{"binding:host_id": "host-2"})
    pair.cluster.admin.wait_until_enforced()
    previous_flows.assert_stopped_at(time.monotonic())

    pair.server.close()
    successor = EthernetGuest(port, tmp_path)
    try:
        pair.cluster.run_command("port", "attach", successor.id, "--device", successor.host_device)
        successor.configure_ipv4()
        pair.wait_until_cached((0, "outbound"), (2, "inbound"))
    finally:
        successor.close()


def test_a_port_without_an_ethernet_device_receives_a_cached_stream(pair: Pair) -> None:
    client = NamespaceVm(pair.tenant, 2, [pair.group_id])
    try:
        pair.cluster.run_command("port", "attach", client.id, "--netns", client.name)
        stream = Stream(client, pair.server)
        pair.wait_until_cached((1, "outbound"))
        stream.wait_for_more(10 << 20)
        stream.finish_and_verify()
    finally:
        client.close()


def test_a_captured_header_passes_only_with_its_own_stamp_port_and_flow(pair: Pair) -> None:
    def count_drops() -> float:
        return pair.cluster.fetch_metrics("switch-1")['epochwall_switch_drops_total{reason="malformed_tunnel"}']

    flows = Flows(pair.client, pair.server)
    pair.wait_until_cached()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS)) as capture:
        capture.settimeout(30)
        while (packet := capture.recv(2000))[9] != socket.IPPROTO_UDP or packet[36:39] != CACHED_OPTION:
            pass
    flows.finish_and_verify()
    source, destination = (socket.inet_ntoa(packet[offset:offset + 4]) for offset in (12, 16))
    datagram, port, delivered_count = packet[28:], int.from_bytes(packet[22:24]), flows.get_totals()["count"]
    # What the kernel reads: the run, the GSO size, the stamp, the destination port, the tag, and the inner 5-tuple.
    offsets = [*range(12, 24), *range(46, 52), *range(64, 72), *range(84, 96)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((source, 0))
        for count, offset in enumerate(offsets, 1):
            damaged = datagram[:offset] + bytes([datagram[offset] ^ 1]) + datagram[offset + 1:]
            sender.sendto(damaged, (destination, port))
            wait_until(lambda: count_drops() == count, f"the datagram with a damaged byte {offset} is dropped")
            sender.sendto(datagram, (destination, port))  # A duplicate, which also enables the entry again.
            wait_until(lambda: flows.get_totals()["count"] == delivered_count + count, "only the intact copy arrives")


def test_whole_bursts_cross_a_veth_underlay_intact(private_network: PrivateNetwork, cached_build: Path) -> None:
    with run_veth_underlay(cached_build, worker_count=2) as underlay, ExitStack() as stack:
        tenant = Tenant(underlay.operator)
        group_id = tenant.create_open_security_group()
        client, server = guests = [NamespaceVm(tenant, index, [group_id]) for index in range(2)]
        for index, guest in enumerate(guests):
            stack.callback(guest.close)
            underlay.attach_device(index, guest.port, f"eth0 netns {guest.name}")
            guest.run("ip", "address", "add", f"{guest.address}/16", "dev", "eth0")
            guest.run("ip", "link", "set", "eth0", "mtu", 1400, "up")
        stream = Stream(client, server)
        wait_until(lambda: count_cached_packets(underlay.operator, 0, "inbound") > 10_000, "the kernel forwards bursts")
        stream.finish_and_verify()
        assert client.run("nstat", "--ignore", "--noupdate", "--zeros", "TcpInCsumErrors").stdout.split()[-2] == "0"
        drops = tenant.api.call("GET", "/v1/drops")
        assert not any(drops["counts"].values()), drops
