"""The faults that other systems' NAT is known for: exhausted ports, full tables, late segments and moved addresses."""

import os
import select
import shutil
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass

import pytest

from conftest import run_cluster
from support.cluster import Cluster
from support.external_record import PEER_ADDRESS, OutsidePeer
from support.network import enter_namespace
from support.outside import OUTSIDE_ADDRESS, Outside
from support.packets import ACK, FIN, SYN, TCP, Packet, build_fragments, build_icmp, build_tcp, build_udp, parse_packet
from support.routers import add_network
from support.vm import SILENCE_TIMEOUT, Tenant, Vm
from support.waiting import DEFAULT_TIMEOUT, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"), reason="gateways need root and bird")

MAX_AUTOMATIC_PORT_COUNT = 8192
CLOSED_TIMEOUT = 30
BATCH_SIZE = 64


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Each gateway is in a zone, which no router names."""
    with run_cluster(4, "--gateways", 2, "--zones", 3) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def outside(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Outside]:
    with closing(Outside(cluster, tmp_path_factory.mktemp("bird"))) as namespace:
        namespace.connect_gateways()
        yield namespace


@pytest.fixture
def peer(outside: Outside) -> Iterator[OutsidePeer]:
    with closing(OutsidePeer(outside)) as outside_peer:
        yield outside_peer


def receive_segment(peer: OutsidePeer, timeout: float = DEFAULT_TIMEOUT) -> Packet | None:
    while select.select([peer.descriptor], [], [], timeout)[0]:
        if (packet := parse_packet(os.read(peer.descriptor, 65536))).protocol == TCP:
            return packet
    return None


@dataclass
class Connection:
    """From a VM to the outside. Both initial sequence numbers are `src_port`, which no translation changes."""
    vm: Vm
    peer: OutsidePeer
    src_port: int
    dst_port: int = 80
    public_end: tuple[str, int] | None = None

    def send_outbound(self, flags: int, offset: int = 1, acknowledged_offset: int = 1, payload: bytes = b"") -> None:
        self.vm.send(build_tcp(self.vm.address, PEER_ADDRESS, self.src_port, self.dst_port, flags,
                               self.src_port + offset, self.src_port + acknowledged_offset, payload))

    def send_inbound(self, flags: int, offset: int = 1, acknowledged_offset: int = 1, payload: bytes = b"") -> None:
        assert self.public_end
        self.peer.send(build_tcp(PEER_ADDRESS, self.public_end[0], self.dst_port, self.public_end[1], flags,
                                 self.src_port + offset, self.src_port + acknowledged_offset, payload))

    def is_refused(self, timeout: float = SILENCE_TIMEOUT) -> bool:
        self.send_outbound(SYN, 0)
        return receive_segment(self.peer, timeout) is None


def exchange_segments(connections: Sequence[Connection], outbound_flags: int = ACK, inbound_flags: int = ACK) -> None:
    """Pass one segment each way, unrepeated, and then an ACK. A SYN sets `public_end`, which must not change."""
    def pass_outbound(batch: Sequence[Connection], flags: int, offset: int, acknowledged_offset: int) -> None:
        for connection in batch:
            connection.send_outbound(flags, offset, acknowledged_offset)
        pending = {connection.src_port + offset: connection for connection in batch}
        for _ in batch:
            packet = receive_segment(batch[0].peer)
            assert packet, f"{len(pending)} outbound segments with flags {flags} are lost"
            connection = pending.pop(int.from_bytes(packet.data[24:28], "big"))
            connection.public_end = connection.public_end or (packet.source, packet.src_port)
            assert (packet.source, packet.src_port, packet.tcp_flags) == (*connection.public_end, flags)

    first_offset, last_offset = 0 if outbound_flags & SYN else 1, 2 if outbound_flags & FIN else 1
    for batch in (connections[index:index + BATCH_SIZE] for index in range(0, len(connections), BATCH_SIZE)):
        pass_outbound(batch, outbound_flags, first_offset, 1)
        for connection in batch:
            connection.send_inbound(inbound_flags, first_offset, last_offset)
        packets = [connection.vm.receive() for connection in batch]
        assert {packet and packet.dst_port for packet in packets} == {connection.src_port for connection in batch}
        pass_outbound(batch, ACK, last_offset, last_offset)


def open_connections(vm: Vm, peer: OutsidePeer, src_ports: range, dst_port: int = 80) -> list[Connection]:
    connections = [Connection(vm, peer, src_port, dst_port) for src_port in src_ports]
    exchange_segments(connections, SYN, SYN | ACK)
    return connections


def wait_for_gateways(outside: Outside) -> None:
    for name in outside.gateways:
        wait_until(lambda: outside.cluster.fetch_metrics(name)["epochwall_gateway_route_preference"] == 2,
                   f"{name} has its normal preference")
    outside.wait_for_next_hops(*outside.gateways)


def create_private_vm(outside: Outside, tenant: Tenant) -> Vm:
    outside.create_router(tenant, enables_snat=True)
    vm = tenant.create_vm(0, [tenant.create_security_group()])
    tenant.cluster.wait_until_switches_recovered()
    wait_for_gateways(outside)
    return vm


def get_drop_counts(tenant: Tenant) -> dict[str, int]:
    return dict(tenant.api.call("GET", "/v1/drops")["counts"])


def test_a_router_answers_its_own_vms_pings_to_its_external_address(outside: Outside, tenant: Tenant) -> None:
    vm, stranger = create_private_vm(outside, tenant), create_private_vm(outside, Tenant(tenant.cluster))
    [router] = tenant.api.call("GET", "/v2.0/routers")["routers"]
    address = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
    for each in (stranger, vm):
        each.send(build_icmp(each.address, address, 8, payload=b"ping"))
    reply = vm.receive()
    assert reply and (reply.source, reply.data[20], reply.data[-4:]) == (address, 0, b"ping")
    assert stranger.receive(SILENCE_TIMEOUT) is None


def test_exhausted_ports_refuse_only_their_destination_and_return(outside: Outside, peer: OutsidePeer,
                                                                  tenant: Tenant) -> None:
    vm = create_private_vm(outside, tenant)
    other_vm = tenant.create_vm(1, [tenant.create_security_group()])
    tenant.api.update_resource("port", vm.id, snat_port_count=MAX_AUTOMATIC_PORT_COUNT)
    tenant.api.wait_until_enforced()
    connections = open_connections(vm, peer, range(1, MAX_AUTOMATIC_PORT_COUNT + 1))
    assert len({connection.public_end for connection in connections}) == MAX_AUTOMATIC_PORT_COUNT
    for name in outside.gateways:
        assert tenant.cluster.fetch_metrics(name)['epochwall_switch_sent_packets_total{link="tun"}'] > 1000

    closed, live = connections[:500], connections[500:1000]
    assert Connection(vm, peer, 20000).is_refused()
    wait_until(lambda: get_drop_counts(tenant) == {"snat_ports_exhausted": 1}, "the tenant sees the cause")
    open_connections(vm, peer, range(20000, 20010), dst_port=81)
    open_connections(other_vm, peer, range(20000, 20010))

    exchange_segments(closed, FIN | ACK, FIN | ACK)
    time.sleep(CLOSED_TIMEOUT)
    successors = [Connection(vm, peer, 30000 + index) for index in range(len(closed))]
    for successor in successors:
        wait_until(lambda: not successor.is_refused(2), "a closed connection's port is free")
    exchange_segments(successors, SYN, SYN | ACK)
    assert {successor.public_end for successor in successors} == {connection.public_end for connection in closed}
    exchange_segments(live)


def test_a_full_quota_evicts_and_changes_no_translation(outside: Outside, peer: OutsidePeer, tenant: Tenant) -> None:
    tenant.cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"connections_per_host": 200}})
    vm = create_private_vm(outside, tenant)
    connections = open_connections(vm, peer, range(1, 201))
    for src_port in range(1000, 1500):
        vm.send(build_udp(vm.address, PEER_ADDRESS, src_port, 53))
    wait_until(lambda: sum(get_drop_counts(tenant).values()) == 500, "every new flow is refused")
    exchange_segments(connections)


def test_a_late_segment_gets_no_reset_and_ends_nothing(outside: Outside, peer: OutsidePeer, tenant: Tenant) -> None:
    vm = create_private_vm(outside, tenant)
    [connection] = open_connections(vm, peer, range(5000, 5001))
    assert connection.public_end
    address, l4_port = connection.public_end
    # The others have no connection, and no block.
    for public_port in (l4_port, l4_port ^ 1, 65000):
        for offset in (-100_000, 1 << 30):
            Connection(vm, peer, 5000, 80, (address, public_port)).send_inbound(ACK, offset, payload=b"late")
    assert receive_segment(peer, SILENCE_TIMEOUT) is None
    assert {(packet.destination, packet.dst_port) for packet in vm.receive_all()} <= {(vm.address, 5000)}
    exchange_segments([connection])


def test_fragmentation_needed_reaches_a_private_vm_with_its_own_header(outside: Outside, peer: OutsidePeer,
                                                                       tenant: Tenant) -> None:
    vm = create_private_vm(outside, tenant)
    [connection] = open_connections(vm, peer, range(5000, 5001))
    connection.send_outbound(ACK, payload=bytes(1300))
    segment = receive_segment(peer)
    assert segment
    peer.send(build_icmp(PEER_ADDRESS, segment.source, 3, 4, 1200, segment.data[:48]))
    error = vm.receive()
    assert error and error.data[20:] == build_icmp(PEER_ADDRESS, vm.address, 3, 4, 1200, error.payload)[20:]
    original = build_tcp(vm.address, PEER_ADDRESS, 5000, 80, ACK, 5001, 5001, bytes(1300))
    assert error.payload[12:] == original[12:48]


def send_datagram_between_fragments(outside: Outside, first_vm: Vm, second_vm: Vm,
                                    change_senders: Callable[[], None] = lambda: None) -> list[set[int]]:
    """Both VMs use one IPv4 ID. Return the byte values of each datagram that the outside's kernel has reassembled."""
    def send_fragment(vm: Vm, index: int) -> None:
        datagram = build_udp(vm.address, OUTSIDE_ADDRESS, 5000, server.getsockname()[1],
                             (b"1" if vm is first_vm else b"2") * 2000)
        vm.send(build_fragments(datagram[:26] + bytes(2) + datagram[28:], 1376, 1)[index])  # Without a UDP checksum.
        # It follows the fragment on its flow's path.
        vm.send(build_udp(vm.address, OUTSIDE_ADDRESS, 5000, server.getsockname()[1], b"marker"))
        while (payload := server.recv(3000)) != b"marker":
            datagrams.append(set(payload))

    datagrams: list[set[int]] = []
    with enter_namespace(outside.name):
        server = socket.socket(type=socket.SOCK_DGRAM)
    with server:
        server.bind((OUTSIDE_ADDRESS, 0))
        server.settimeout(DEFAULT_TIMEOUT)
        send_fragment(first_vm, 0)
        change_senders()
        send_fragment(second_vm, 0)
        send_fragment(second_vm, 1)
    return datagrams


def test_fragments_of_two_vms_behind_one_address_do_not_mix(outside: Outside, tenant: Tenant) -> None:
    vms = create_private_vm(outside, tenant), tenant.create_vm(1, [tenant.create_security_group()])
    assert send_datagram_between_fragments(outside, *vms) == [set(b"2")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_fragments_of_a_floating_ips_two_owners_do_not_mix(outside: Outside, tenant: Tenant) -> None:
    def move_floating_ip() -> None:
        tenant.api.update_resource("floatingip", floating_ip["id"], port_id=vms[1].id)
        tenant.api.wait_until_enforced()

    vms = create_private_vm(outside, tenant), tenant.create_vm(1, [tenant.create_security_group()])
    floating_ip = outside.create_floating_ip(tenant, vms[0].id)
    assert send_datagram_between_fragments(outside, *vms, move_floating_ip) == [set(b"2")]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see docs/known-issues.md")
def test_a_datagram_that_waited_briefly_at_a_gateway_is_no_reply(outside: Outside, peer: OutsidePeer,
                                                                 tenant: Tenant) -> None:
    vm = create_private_vm(outside, tenant)
    address = outside.create_floating_ip(tenant, vm.id)["floating_ip_address"]
    with tenant.cluster.keep_paused(*outside.gateways):
        peer.send(build_udp(PEER_ADDRESS, address, 53, 5000, b"denied"))
        vm.send(build_udp(vm.address, PEER_ADDRESS, 5000, 53))
        time.sleep(0.03)
    packets = vm.receive_all()
    wait_for_gateways(outside)
    assert not packets


def test_a_deletion_is_incomplete_while_segments_may_wait_at_a_gateway(outside: Outside, peer: OutsidePeer,
                                                                       tenant: Tenant) -> None:
    def list_unanswered_hosts() -> str:
        return str(tenant.api.call("DELETE", "/v1/connections?protocol=tcp")["unanswered_hosts"])

    open_connections(create_private_vm(outside, tenant), peer, range(5000, 5001))
    gateway = next(iter(outside.gateways))
    with tenant.cluster.keep_paused(gateway):
        unanswered_hosts = list_unanswered_hosts()
    wait_for_gateways(outside)
    assert gateway in unanswered_hosts
    wait_until(lambda: list_unanswered_hosts() == "[]", "a deletion is complete")


def test_every_router_reaches_an_address_behind_its_new_router_at_once(outside: Outside, peer: OutsidePeer,
                                                                       tenant: Tenant) -> None:
    client = create_private_vm(outside, Tenant(tenant.cluster))
    fields = {"floating_network_id": outside.network_id, "floating_ip_address": "203.0.113.200",
              "project_id": tenant.api.project_id}
    servers = []
    for index, network in enumerate((tenant, add_network(tenant, 1))):
        outside.create_router(network)
        servers.append(network.create_vm(1 + index, [network.create_open_security_group()]))
    for server in servers:
        floating_ip = tenant.cluster.admin.create_resource("floatingip", port_id=server.id, **fields)
        tenant.cluster.admin.wait_until_enforced()
        client.send(build_udp(client.address, "203.0.113.200", 4000, 53))
        peer.send(build_udp(PEER_ADDRESS, "203.0.113.200", 4000, 53))
        assert server.receive() and server.receive()
        tenant.api.delete_resource("floatingip", floating_ip["id"])
    assert not servers[0].receive_all()
