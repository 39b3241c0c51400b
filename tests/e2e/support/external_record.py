"""Records every packet of connections through gateways while a test or the audit injects faults."""

import fcntl
import itertools
import math
import os
import random
import selectors
import struct
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

from .api import ApiClient
from .ethernet import run_ip
from .external_history import (ALLOWED_PORT, DENIAL_DEADLINE, FORBIDDEN_PORT, MAX_TRANSIT_TIME, REUSED_TUPLE,
                               TOGGLED_PORT, WRONG_TRANSLATION, Edit, ExternalHistory, Observation)
from .outside import Outside
from .packets import ACK, SYN, TCP, UDP, Packet, build_echo, build_tcp, build_udp, parse_packet
from .vm import Tenant, Vm
from .waiting import wait_until

PEER_ADDRESS, PEER_ADDRESS6 = "198.51.100.200", "2001:db8:ffff::200"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
# Of the flows to a moving address, one in this many stays in use, and only the newest few of those.
LASTING_FLOW_INTERVAL, LASTING_FLOW_COUNT = 10, 6


class OutsidePeer:
    """A TUN device at the outside's router, which has PEER_ADDRESS and PEER_ADDRESS6."""

    def __init__(self, outside: Outside) -> None:
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH", b"peer", IFF_TUN | IFF_NO_PI))
        run_ip("link", "set", "peer", "netns", outside.name)
        outside.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        outside.run_ip("link set peer addrgenmode none multicast off txqueuelen 10000", "link set peer up",
                       f"route add {PEER_ADDRESS} dev peer", f"route add {PEER_ADDRESS6} dev peer")

    def close(self) -> None:
        os.close(self.descriptor)

    def send(self, packet: bytes) -> None:
        os.write(self.descriptor, packet)


@dataclass(frozen=True)
class End:
    name: str
    node: Vm | OutsidePeer
    address: str
    public_address: str
    uses_snat: bool = False


@dataclass(eq=False)
class Flow:
    client: End
    server: End
    protocol: str
    src_port: int
    dst_port: int
    public_port: int | None = None  # The client's port as the server has first seen it.
    is_open: bool = False
    # If the server's public address moves: its possible owners. The one that gets the first packet becomes `server`.
    candidates: Sequence[End] = ()
    open_time: float = 0
    accept_time: float | None = None
    sequences: dict[bool, int] = field(default_factory=lambda: {side: random.getrandbits(32) for side in (True, False)})

    def __str__(self) -> str:
        return f"{self.protocol} {self.client.name}>{self.server.name}:{self.dst_port}"


@dataclass
class SentPacket:
    flow: Flow
    from_client: bool
    flags: int
    sequence: int
    acknowledgement: int
    payload: bytes
    send_time: float = 0
    receive_time: float | None = None
    defect: str = ""

    def make_observation(self) -> Observation:
        flow = self.flow
        return Observation(
            flow.protocol, flow.client.name, "" if flow.candidates and not flow.accept_time else flow.server.name,
            flow.server.public_address if flow.candidates else "", flow.dst_port, flow.open_time, flow.accept_time,
            self.from_client, bool(self.flags & SYN), self.send_time, self.receive_time, self.defect)

    def build(self, at_client: bool) -> bytes:
        """Return the packet as the flow's client or server sees it."""
        flow, order = self.flow, 1 if self.from_client else -1
        source, destination = ((flow.client.address, flow.server.public_address) if at_client
                               else (flow.client.public_address, flow.server.address))[::order]
        client_port = flow.src_port if at_client else flow.public_port or 0
        src_port, dst_port = (client_port, flow.dst_port)[::order]
        if flow.protocol == "udp":
            return build_udp(source, destination, src_port, dst_port, self.payload)
        if flow.protocol == "icmp":
            return build_echo(source, destination, client_port, is_reply=not self.from_client, payload=self.payload)
        return build_tcp(source, destination, src_port, dst_port, self.flags, self.sequence, self.acknowledgement,
                         self.payload)


@dataclass
class Period:
    name: str
    start_time: float
    end_time: float = math.inf


def get_transport_bytes(packet: Packet) -> bytes:
    return packet.data[40 if packet.data[0] >> 4 == 6 else 20:]


def get_comparable_bytes(packet: Packet) -> bytes:
    """A checksum of 0 equals one of 0xFFFF, except in UDP."""
    data = bytearray(get_transport_bytes(packet))
    offset = 16 if packet.protocol == TCP else 2
    if packet.protocol != UDP and data[offset:offset + 2] == bytes(2):
        data[offset:offset + 2] = b"\xff\xff"
    return bytes(data)


def get_marker(packet: Packet) -> bytes:
    """Return the bytes that identify a packet under any translation."""
    return packet.payload if packet.protocol != TCP else get_transport_bytes(packet)[4:12] + packet.payload


def create_directed_group(tenant: Tenant) -> str:
    """Return a group that allows ICMP and ALLOWED_PORT both ways. A TCP or UDP flow in reverse is denied."""
    group_id = tenant.create_security_group(allow_egress=False)
    tenant.api.run_transaction(*(
        ("POST", "/v2.0/security-group-rules", {"security_group_rule": rule})
        for rule in list_rules(group_id, ALLOWED_PORT)))
    for direction in ("ingress", "egress"):
        tenant.create_rule(group_id, direction, protocol="icmp")
        tenant.create_rule(group_id, direction, protocol="ipv6-icmp", ethertype="IPv6")
    return group_id


def list_rules(group_id: str, dst_port: int) -> list[dict[str, object]]:
    return [{"security_group_id": group_id, "direction": direction, "ethertype": ethertype, "protocol": protocol,
             "port_range_min": dst_port, "port_range_max": dst_port}
            for direction in ("ingress", "egress") for ethertype in ("IPv4", "IPv6") for protocol in ("tcp", "udp")]


def time_edit(state: str, commit: Callable[[], object], clients: Sequence[ApiClient]) -> Edit:
    """Call `commit`, and wait until the last writes of `clients`, if there are any, are enforced."""
    submit_time = time.time()
    commit()
    deadline = time.time() + DENIAL_DEADLINE
    fenced_hosts = [host for client in clients for host in client.wait_until_enforced()["fenced_hosts"]]
    exclusive_time = min(deadline, time.time()) if clients else deadline
    return Edit(state, submit_time, exclusive_time, deadline if fenced_hosts else exclusive_time)


class ExternalRecord:
    """Each path, a client and a server, carries long flows of each protocol and a steady rate of new ones.

    A moving path has a client and the possible owners of one floating IP. It carries only new flows.
    """

    def __init__(self, paths: Sequence[tuple[End, End]], moving_paths: Sequence[tuple[End, Sequence[End]]],
                 groups: Sequence[tuple[Tenant, str]], interval: float = 0.05) -> None:
        self._paths, self._moving_paths, self._groups, self._interval = paths, moving_paths, groups, interval
        self._lasting_flows: deque[Flow] = deque(maxlen=LASTING_FLOW_COUNT * len(moving_paths))
        self.history = ExternalHistory()
        self._packets: dict[bytes, SentPacket] = {}
        self._flows: list[Flow] = []
        self._public_tuples: dict[tuple[object, ...], Flow] = {}
        self._packet_numbers = itertools.count()
        self._src_ports = itertools.count(20000)
        self._rule_ids: list[list[str]] = []
        self._lossy_periods: list[Period] = []
        self._steps = [Period("start", 0)]
        self._is_sending = self._is_receiving = True

    @contextmanager
    def run(self) -> Iterator[None]:
        threads = [threading.Thread(target=target) for target in (self._send_packets, self._receive_packets)]
        self.allow_toggled_port(waits=True)
        threads[1].start()
        try:
            for (client, server), protocol in itertools.product(self._paths, ("tcp", "udp", "icmp")):
                for dst_port in (ALLOWED_PORT,) if protocol == "icmp" else (ALLOWED_PORT, TOGGLED_PORT):
                    self._flows.append(self._open_flow(client, server, protocol, dst_port))
            wait_until(lambda: all(flow.is_open for flow in self._flows), "every long flow is open")
            threads[0].start()
            yield
            time.sleep(MAX_TRANSIT_TIME)
            self._is_sending = False
            time.sleep(DENIAL_DEADLINE)
        finally:
            self._is_sending = self._is_receiving = False
            for thread in filter(threading.Thread.is_alive, threads):
                thread.join()
            self.history.packets = [packet.make_observation() for packet in self._packets.values()]

    @contextmanager
    def inject_fault(self, name: str, is_lossy: bool) -> Iterator[None]:
        """If `is_lossy`, packets may be lost until every long flow has passed one both ways after the `with` block."""
        time.sleep(MAX_TRANSIT_TIME)
        self._steps.append(Period(name, time.time()))
        period = Period(name, time.time() - MAX_TRANSIT_TIME)
        if is_lossy:
            self._lossy_periods.append(period)
        yield
        self.wait_until_flowing()
        period.end_time = time.time()
        time.sleep(MAX_TRANSIT_TIME)

    def wait_until_flowing(self) -> None:
        start_time = time.time()
        expected = {(flow, side) for flow in self._flows for side in (True, False) if flow.dst_port == ALLOWED_PORT}

        def is_flowing() -> bool:
            recent = itertools.takewhile(lambda packet: packet.send_time > start_time,
                                         reversed(list(self._packets.values())))
            expected.difference_update((packet.flow, packet.from_client) for packet in recent if packet.receive_time)
            time.sleep(self._interval)
            return not expected

        try:
            wait_until(is_flowing, "every long flow passes packets")
        except AssertionError as error:
            raise AssertionError(f"stalled flows: {sorted({str(flow) for flow, _ in expected})}") from error

    def allow_toggled_port(self, waits: bool = False) -> None:
        def create_rules() -> None:
            self._rule_ids = [[rule["id"] for rule in tenant.api.call("POST", "/v2.0/security-group-rules", {
                "security_group_rules": list_rules(group_id, TOGGLED_PORT)})["security_group_rules"]]
                for tenant, group_id in self._groups]

        self._record_toggle("allowed", create_rules, waits)

    def deny_toggled_port(self, waits: bool = False) -> None:
        def delete_rules() -> None:
            for (tenant, _), rule_ids in zip(self._groups, self._rule_ids):
                tenant.api.run_transaction(
                    *(("DELETE", f"/v2.0/security-group-rules/{rule_id}", None) for rule_id in rule_ids))

        self._record_toggle("", delete_rules, waits)

    def count_violations(self) -> Counter[str]:
        """Return how often each promise was broken, if only the faults of `inject_fault` excuse a loss."""
        violations = list(self.history.unsent_packets)
        for packet in self.history.packets:
            if violation := self.history.find_delivery_violation(packet):
                violations.append((packet.send_time, f"{violation}: {packet}"))
            elif not packet.receive_time and self.history.is_allowed(packet) and not any(
                    period.start_time <= packet.send_time <= period.end_time for period in self._lossy_periods):
                violations.append((packet.send_time, f"lost although allowed: {packet}"))
        return Counter(f"{[step.name for step in self._steps if step.start_time <= moment][-1]}: {description}"
                       for moment, description in violations)

    def _record_toggle(self, state: str, commit: Callable[[], None], waits: bool) -> None:
        self.history.toggles.append(time_edit(state, commit, [tenant.api for tenant, _ in self._groups if waits]))

    def _open_flow(self, client: End, server: End, protocol: str, dst_port: int,
                   candidates: Sequence[End] = ()) -> Flow:
        flow = Flow(client, server, protocol, next(self._src_ports), dst_port, candidates=candidates,
                    open_time=time.time())
        self._send_packet(flow, True, SYN)
        return flow

    def _send_packet(self, flow: Flow, from_client: bool, flags: int = ACK) -> None:
        is_tcp_syn = flow.protocol == "tcp" and flags & SYN
        payload = b"" if is_tcp_syn else b"packet-%09d" % next(self._packet_numbers)
        packet = SentPacket(flow, from_client, flags, flow.sequences[from_client],
                            flow.sequences[not from_client] if flags & ACK else 0, payload)
        flow.sequences[from_client] += len(payload) or 1
        data = packet.build(at_client=from_client)
        packet.send_time = time.time()
        self._packets[get_marker(parse_packet(data))] = packet
        (flow.client if from_client else flow.server).node.send(data)

    def _send_packets(self) -> None:
        for turn in itertools.count():
            if not self._is_sending:
                return
            for flow in (self._flows + [flow for flow in self._lasting_flows if flow.is_open])[turn % 4::4]:
                self._send_packet(flow, False)
                self._send_packet(flow, True)
            client, server = self._paths[turn % len(self._paths)]
            for dst_port in (ALLOWED_PORT, FORBIDDEN_PORT):
                self._open_flow(client, server, ("tcp", "udp")[turn // len(self._paths) % 2], dst_port)
            round_index, path_index = divmod(turn, len(self._moving_paths))
            client, candidates = self._moving_paths[path_index]
            flow = self._open_flow(client, candidates[0], ("tcp", "udp")[round_index % 2], ALLOWED_PORT, candidates)
            if round_index % LASTING_FLOW_INTERVAL == 0:
                self._lasting_flows.append(flow)
            time.sleep(self._interval)

    def _receive_packets(self) -> None:
        paths = [*self._paths, *((client, *candidates) for client, candidates in self._moving_paths)]
        with selectors.DefaultSelector() as selector:
            for node in {end.node for path in paths for end in path}:
                selector.register(node.socket if isinstance(node, Vm) else node.descriptor, selectors.EVENT_READ, node)
            while self._is_receiving:
                for key, _ in selector.select(0.1):
                    packet = key.data.receive() if isinstance(key.data, Vm) else parse_packet(os.read(key.fd, 65536))
                    assert packet
                    self._check_delivery(key.data, packet)

    def _check_delivery(self, node: Vm | OutsidePeer, packet: Packet) -> None:
        sent = self._packets.get(get_marker(packet))
        if sent is None:
            # The router joins multicast groups, and routers report errors while routes change.
            if isinstance(node, Vm) or not (packet.destination == "ff02::16" or packet.icmp_type in (1, 3, 11)):
                self.history.unsent_packets.append((time.time(), f"nobody sent {packet.data.hex()[:96]}"))
            return
        flow = sent.flow
        if flow.public_port is None:
            flow.accept_time = time.time()
            flow.server = next((end for end in flow.candidates if end.node is node), flow.server)
            flow.public_port = flow.src_port
            if flow.client.uses_snat:
                flow.public_port = packet.src_port or int.from_bytes(get_transport_bytes(packet)[4:6], "big")
            key = flow.protocol, flow.client.public_address, flow.public_port, flow.server.public_address, flow.dst_port
            if self._public_tuples.setdefault(key, flow) in self._flows and self._public_tuples[key] is not flow:
                sent.defect = REUSED_TUPLE
        expected = parse_packet(sent.build(at_client=not sent.from_client))
        was_received, sent.receive_time = bool(sent.receive_time), time.time()
        if node is not (flow.server if sent.from_client else flow.client).node:
            sent.defect = "delivered to a wrong receiver"
        elif (packet.source, packet.destination) != (expected.source, expected.destination):
            sent.defect = f"delivered from {packet.source} to {packet.destination}"
        elif get_comparable_bytes(packet) != get_comparable_bytes(expected):
            sent.defect = f"{WRONG_TRANSLATION} {packet.data.hex()}"
        elif was_received:
            sent.defect = "delivered twice"
        elif flow.candidates and flow.protocol == "udp" and not sent.from_client:
            pass  # A further datagram could open a flow to the address's next owner.
        elif sent.flags & SYN:
            self._send_packet(flow, not sent.from_client, SYN | ACK if sent.from_client else ACK)
        else:
            flow.is_open = True
