"""Records every packet of connections through gateways while a test injects faults, and judges the record."""

import fcntl
import itertools
import math
import os
import random
import selectors
import struct
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

from .ethernet import run_ip
from .outside import Outside
from .packets import ACK, SYN, TCP, UDP, Packet, build_echo, build_tcp, build_udp, parse_packet
from .vm import Tenant, Vm
from .waiting import wait_until

PEER_ADDRESS, PEER_ADDRESS6 = "198.51.100.200", "2001:db8:ffff::200"
ALLOWED_PORT, TOGGLED_PORT, FORBIDDEN_PORT = 80, 81, 82
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DENIAL_DEADLINE = 2
# A packet that is sent this long before a fault or a denial may still be in transit.
MAX_TRANSIT_TIME = 1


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


def get_comparable_fields(packet: Packet) -> tuple[str, str, bytes]:
    """A checksum of 0 equals one of 0xFFFF, except in UDP."""
    data = bytearray(get_transport_bytes(packet))
    offset = 16 if packet.protocol == TCP else 2
    if packet.protocol != UDP and data[offset:offset + 2] == bytes(2):
        data[offset:offset + 2] = b"\xff\xff"
    return packet.source, packet.destination, bytes(data)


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


class ExternalRecord:
    """Each path, a client and a server, carries long flows of each protocol and a steady rate of new ones."""

    def __init__(self, paths: Sequence[tuple[End, End]], groups: Sequence[tuple[Tenant, str]],
                 interval: float = 0.05) -> None:
        self._paths, self._groups, self._interval = paths, groups, interval
        self._packets: dict[bytes, SentPacket] = {}
        self._flows: list[Flow] = []
        self._public_tuples: dict[tuple[object, ...], Flow] = {}
        self._packet_numbers = itertools.count()
        self._src_ports = itertools.count(20000)
        self._rule_ids: list[list[str]] = []
        self._lossy_periods: list[Period] = []
        self._steps = [Period("start", 0)]
        self._toggled_periods: dict[bool, list[Period]] = {True: [], False: []}  # By the verdict of TOGGLED_PORT.
        self._is_sending = self._is_receiving = True
        self.violations: Counter[str] = Counter()

    @contextmanager
    def run(self) -> Iterator[None]:
        threads = [threading.Thread(target=target) for target in (self._send_packets, self._receive_packets)]
        self.allow_toggled_port()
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
            self._judge_packets()

    @contextmanager
    def inject_fault(self, name: str, is_lossy: bool) -> Iterator[None]:
        """If `is_lossy`, packets may be lost until every long flow has passed one both ways after the `with` block."""
        time.sleep(MAX_TRANSIT_TIME)
        self._steps.append(Period(name, time.monotonic()))
        period = Period(name, time.monotonic() - MAX_TRANSIT_TIME)
        if is_lossy:
            self._lossy_periods.append(period)
        yield
        self.wait_until_flowing()
        period.end_time = time.monotonic()
        time.sleep(MAX_TRANSIT_TIME)

    def wait_until_flowing(self) -> None:
        start_time = time.monotonic()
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

    def allow_toggled_port(self) -> None:
        self._end_period(False, time.monotonic())
        self._rule_ids = [[rule["id"] for rule in tenant.api.call("POST", "/v2.0/security-group-rules", {
            "security_group_rules": list_rules(group_id, TOGGLED_PORT)})["security_group_rules"]]
            for tenant, group_id in self._groups]
        self._toggled_periods[True].append(Period("allowed", time.monotonic() + DENIAL_DEADLINE))

    def deny_toggled_port(self) -> None:
        self._end_period(True, time.monotonic() - MAX_TRANSIT_TIME)
        for (tenant, _), rule_ids in zip(self._groups, self._rule_ids):
            tenant.api.run_transaction(*(("DELETE", f"/v2.0/security-group-rules/{each}", None) for each in rule_ids))
        self._toggled_periods[False].append(Period("denied", time.monotonic() + DENIAL_DEADLINE))

    def _end_period(self, is_allowed: bool, end_time: float) -> None:
        for period in self._toggled_periods[is_allowed][-1:]:
            period.end_time = end_time

    def _open_flow(self, client: End, server: End, protocol: str, dst_port: int) -> Flow:
        flow = Flow(client, server, protocol, next(self._src_ports), dst_port)
        self._send_packet(flow, True, SYN)
        return flow

    def _send_packet(self, flow: Flow, from_client: bool, flags: int = ACK) -> None:
        is_tcp_syn = flow.protocol == "tcp" and flags & SYN
        payload = b"" if is_tcp_syn else b"packet-%09d" % next(self._packet_numbers)
        packet = SentPacket(flow, from_client, flags, flow.sequences[from_client],
                            flow.sequences[not from_client] if flags & ACK else 0, payload)
        flow.sequences[from_client] += len(payload) or 1
        data = packet.build(at_client=from_client)
        packet.send_time = time.monotonic()
        self._packets[get_marker(parse_packet(data))] = packet
        (flow.client if from_client else flow.server).node.send(data)

    def _send_packets(self) -> None:
        for turn in itertools.count():
            if not self._is_sending:
                return
            for flow in self._flows[turn % 4::4]:
                self._send_packet(flow, False)
                self._send_packet(flow, True)
            client, server = self._paths[turn % len(self._paths)]
            for dst_port in (ALLOWED_PORT, FORBIDDEN_PORT):
                self._open_flow(client, server, ("tcp", "udp")[turn // len(self._paths) % 2], dst_port)
            time.sleep(self._interval)

    def _receive_packets(self) -> None:
        with selectors.DefaultSelector() as selector:
            for node in {end.node for path in self._paths for end in path}:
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
                self._add_violation(time.monotonic(), f"nobody sent {packet.data.hex()[:96]}")
            return
        flow = sent.flow
        if flow.public_port is None:
            flow.public_port = flow.src_port
            if flow.client.uses_snat:
                flow.public_port = packet.src_port or int.from_bytes(get_transport_bytes(packet)[4:6], "big")
            key = flow.protocol, flow.client.public_address, flow.public_port, flow.server.public_address, flow.dst_port
            if self._public_tuples.setdefault(key, flow) in self._flows and self._public_tuples[key] is not flow:
                self._add_violation(sent.send_time, f"a live flow's public tuple was reused by {flow}")
        expected = parse_packet(sent.build(at_client=not sent.from_client))
        if node is not (flow.server if sent.from_client else flow.client).node:
            self._add_violation(sent.send_time, f"wrong receiver of {flow}")
        elif get_comparable_fields(packet) != get_comparable_fields(expected):
            self._add_violation(sent.send_time, f"wrong translation of {flow}: {packet.data.hex()}")
        elif sent.receive_time:
            self._add_violation(sent.send_time, f"duplicate of {flow}")
        else:
            sent.receive_time = time.monotonic()
            if sent.flags & SYN:
                self._send_packet(flow, not sent.from_client, SYN | ACK if sent.from_client else ACK)
            else:
                flow.is_open = True

    def _judge_packets(self) -> None:
        def is_within(periods: list[Period], moment: float) -> bool:
            return any(period.start_time <= moment <= period.end_time for period in periods)

        for packet in self._packets.values():
            flow, kind = packet.flow, "opening packet" if packet.flags & SYN else "packet"
            sender = "client" if packet.from_client else "server"
            if packet.receive_time:
                if flow.dst_port == FORBIDDEN_PORT or (
                        flow.dst_port == TOGGLED_PORT and is_within(self._toggled_periods[False], packet.send_time)
                        and is_within(self._toggled_periods[False], packet.receive_time)):
                    self._add_violation(packet.send_time, f"delivered a denied {kind} of {flow} from its {sender}")
            elif not is_within(self._lossy_periods, packet.send_time) and (
                    flow.dst_port == ALLOWED_PORT
                    or (flow.dst_port == TOGGLED_PORT and is_within(self._toggled_periods[True], packet.send_time))):
                self._add_violation(packet.send_time, f"lost an allowed {kind} of {flow} from its {sender}")

    def _add_violation(self, send_time: float, description: str) -> None:
        step = next(step for step in reversed(self._steps) if step.start_time <= send_time)
        self.violations[f"{step.name}: {description}"] += 1
