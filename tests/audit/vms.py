"""The VMs of one machine. They record each packet before they send it, and the kernel's time of each receipt."""
import contextlib
import hashlib
import heapq
import selectors
import socket
import struct
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .ethernet import build_frame, extract_packet, list_ethernet_vms, open_packet_socket
from .packets import Kind, Marker, ParsedPacket, build_packet, decrement_hop_limit, is_address_probe, parse_packet
from .plan import (CLIENT, ICMP, SEGMENT_BYTES, SEQUENCE_MASK, SERVER, TCP, Ending, Flow, Plan, Variant, Vm,
                   get_link_address)
from .record import NO_MARKER, EntryType, pack_entry

SO_RCVBUFFORCE, SO_TIMESTAMPNS, SO_RXQ_OVFL = 33, 35, 40
LOOP_INTERVAL = 0.005
DRAIN_SECONDS = 3
REPLICA_DELAY = 2
REPLICA_OPEN_SECONDS = 1
BULK_INTERVAL = 0.03
MAX_CLOCK_READ_SECONDS = 20e-6
FOLLOWING_KINDS = {Variant.FRAGMENTS: Kind.LAST_FRAGMENT, Variant.ICMP_ERRORS: Kind.ICMP_ERROR}
STRAY_KINDS = {Variant.STRAY_RESET: Kind.RESET, Variant.STRAY_FINISH: Kind.FINISH}
# A stray sequence number is wrong in its low half, its high half or both.
STRAY_SEQUENCE_MASKS = (0x8000, 0x40000000, 0x40008000)


def get_initial_sequence(flow: Flow, side: int) -> int:
    if flow.initial_sequences:
        return flow.initial_sequences[side]
    if not flow.reuses_tuple and flow.index % 2:
        # Close to the end of the sequence space, so that long flows wrap around.
        return (-50 * SEGMENT_BYTES * (1 + side) - flow.index) & SEQUENCE_MASK
    return int.from_bytes(hashlib.sha256(f"{flow.start_time}/{flow.index}/{side}".encode()).digest()[:4], "big")


@dataclass
class Endpoint:
    """One end of a flow. TCP is stop-and-wait: a segment is repeated until the peer acknowledges it."""
    flow: Flow
    side: int
    host: int
    may_open: bool
    is_open: bool
    sequence: int
    acknowledgement: int

    @property
    def is_opener(self) -> bool:
        return self.side == self.flow.initiator or self.flow.variant is Variant.SIMULTANEOUS_OPEN

    def get_closing_kind(self) -> Kind | None:
        if self.is_open and self.flow.ending is Ending.FIN:
            return Kind.FINISH
        reset_ending = Ending.CLIENT_RESET if self.side == CLIENT else Ending.SERVER_RESET
        return Kind.RESET if self.is_open and self.flow.ending is reset_ending else None

    def handle_timer(self, now: float) -> Kind | None:
        # Either replica may be the bound one, and neither knows whether the other has opened the connection.
        if (self.flow.reuses_tuple and self.flow.pair.migrates) or self.flow.variant is Variant.DELETED:
            self.may_open = now < self.flow.start_time + REPLICA_OPEN_SECONDS
        if not self.is_opener:
            return Kind.DATA if self.is_open and self.flow.protocol != ICMP else None
        if self.flow.protocol == ICMP or (self.may_open and not self.is_open):
            return Kind.OPEN
        return Kind.DATA if self.is_open and not self.flow.idle_interval else None

    def handle_packet(self, packet: ParsedPacket) -> Kind | None:
        if self.flow.stray_target is not None or packet.marker.kind >= Kind.FINISH:
            return None
        if packet.marker.kind == Kind.OPEN:
            if not self.is_open:
                self.acknowledgement = (packet.sequence + 1) & SEQUENCE_MASK
            self.is_open |= self.flow.protocol != TCP
            return Kind.ACCEPT
        was_open, self.is_open = self.is_open, True
        if packet.marker.kind == Kind.ACCEPT:
            return None if was_open or self.flow.protocol == ICMP else Kind.DATA
        # The replicas of a migrating VM share no sequence numbers, so its flows repeat their first segment.
        if self.flow.protocol == TCP and not self.flow.pair.migrates:
            self.sequence = packet.acknowledgement
            self.acknowledgement = (packet.sequence + self.flow.strides[1 - self.side]) & SEQUENCE_MASK
        return Kind.DATA if self.flow.idle_interval and self.side == CLIENT else None


class Recorder:
    def __init__(self, plan: Plan, vm_links: dict[int, tuple[str, int]], port_numbers: dict[str, int],
                 clock_origin: float | None) -> None:
        self._plan = plan
        self._clock_origin = clock_origin or time.time() - time.monotonic()
        self._vm_links = vm_links
        self._selector = selectors.DefaultSelector()
        self._port_numbers = port_numbers
        self._probed_ports = {port_numbers[vm.port_id] for pair in plan.pairs if pair.standby
                              for vm in (pair.vms[SERVER], pair.standby)}
        self._sockets = {host: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for host in vm_links}
        for host, link in self._sockets.items():
            self._register_socket(link, host, None)
            link.bind(get_link_address(host))
        self._packet_sockets = {vm: open_packet_socket(vm) for vm in list_ethernet_vms(plan)}
        for vm, link in self._packet_sockets.items():
            self._register_socket(link, vm.hosts[0], vm)
        self._endpoints: dict[tuple[int, int, int], Endpoint] = {}
        self._timers: list[tuple[float, tuple[int, int, int]]] = []
        self._entries = [pack_entry(EntryType.HOST, self._get_time(), host) for host in vm_links]
        self._sends: list[Callable[[], int]] = []
        for flow in plan.flows:
            for side in (CLIENT, SERVER):
                for host in flow.pair.vms[side].hosts:
                    if host in vm_links:
                        self._add_endpoint(flow, side, host)

    def run(self, output_directory: Path) -> None:
        path = output_directory / f"packets-{self._plan.name}-{min(self._vm_links)}-{time.time_ns()}.bin"
        time.sleep(max(0.0, self._plan.parameters.start_time - 1 - self._get_time()))
        previous_tick = self._get_time()
        with path.open("wb", buffering=0) as log:
            while (now := self._get_time()) < self._plan.end_time + DRAIN_SECONDS:
                self._entries.append(pack_entry(EntryType.TICK, now))
                for key, _ in self._selector.select(0):
                    link, host, ethernet_vm = key.data
                    self._drain_socket(link, host, ethernet_vm, previous_tick)
                previous_tick = now
                self._run_timers(now)
                log.write(b"".join(self._entries))
                self._entries.clear()
                for send in self._sends:
                    send()
                self._sends.clear()
                time.sleep(LOOP_INTERVAL)

    def _get_time(self) -> float:
        """Returns Unix time, unaffected by wall-clock steps since the recorder started."""
        return self._clock_origin + time.monotonic()

    def _measure_clock_offset(self) -> float:
        """Returns `_get_time()` minus wall time, read without a preemption in between."""
        while True:
            start_time, wall_time = self._get_time(), time.time()
            if self._get_time() - start_time < MAX_CLOCK_READ_SECONDS:
                return start_time - wall_time

    def _register_socket(self, link: socket.socket, host: int, ethernet_vm: Vm | None) -> None:
        for option, value in ((socket.SO_RCVBUF, 4 << 20), (SO_TIMESTAMPNS, 1), (SO_RXQ_OVFL, 1)):
            link.setsockopt(socket.SOL_SOCKET, option, value)
        with contextlib.suppress(PermissionError):  # Without CAP_NET_ADMIN, net.core.rmem_max limits the size.
            link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
        self._selector.register(link, selectors.EVENT_READ, (link, host, ethernet_vm))

    def _add_endpoint(self, flow: Flow, side: int, host: int) -> None:
        # A replica cannot see the handshake of a VM that began on another machine. It presumes that a long flow is open
        # if its packets could not open one in reverse, and otherwise joins when the peer sends.
        is_presumed_open = (flow.pair.vms[side].hosts[0] not in self._vm_links and not flow.reuses_tuple
                            and flow.start_time < self._plan.parameters.start_time + 1
                            and (flow.protocol == TCP or not flow.pair.allows_opposite_direction))
        # A recorder that is restarted in mid-run joins an older flow when the peer sends.
        may_open = not is_presumed_open and flow.start_time > self._get_time()
        key = (flow.index, side, host)
        endpoint = self._endpoints[key] = Endpoint(
            flow, side, host, may_open, is_presumed_open, get_initial_sequence(flow, side) + 1,
            get_initial_sequence(flow, 1 - side) + 1)
        delay = REPLICA_DELAY * is_presumed_open + (not endpoint.is_opener) * self._plan.parameters.packet_interval / 2
        heapq.heappush(self._timers, (flow.start_time + delay, key))

    def _run_timers(self, now: float) -> None:
        while self._timers and self._timers[0][0] <= now:
            _, key = heapq.heappop(self._timers)
            endpoint = self._endpoints[key]
            flow = endpoint.flow
            if now >= flow.end_time:
                if now < flow.end_time + 2 * self._plan.parameters.packet_interval:
                    self._queue_packet(endpoint, endpoint.get_closing_kind())
                continue
            kind = endpoint.handle_timer(now)
            self._queue_packet(endpoint, kind)
            if kind is Kind.DATA and flow.variant in FOLLOWING_KINDS:
                self._queue_packet(endpoint, FOLLOWING_KINDS[flow.variant])
                endpoint.sequence += 1
            if kind is Kind.DATA and int(now) % 8 == flow.index % 8:
                self._queue_spoofed_packet(endpoint)
            next_time = now + self._get_interval(endpoint)
            if flow.reuses_tuple and next_time >= flow.end_time:
                # Both sides close after their last data has arrived.
                next_time = flow.end_time + self._plan.parameters.packet_interval
            heapq.heappush(self._timers, (next_time, key))

    def _get_interval(self, endpoint: Endpoint) -> float:
        if endpoint.flow.idle_interval and (endpoint.is_open or endpoint.side == SERVER):
            return endpoint.flow.idle_interval
        return BULK_INTERVAL if endpoint.flow.is_bulk and endpoint.is_open else self._plan.parameters.packet_interval

    def _queue_spoofed_packet(self, endpoint: Endpoint) -> None:
        address = endpoint.flow.pair.vms[endpoint.side].address
        pairs = self._plan.pairs
        for vm in pairs[(endpoint.flow.index + int(self._get_time())) % len(pairs)].vms:
            if vm.hosts[0] == endpoint.host and vm.address != address:
                self._queue_packet(endpoint, Kind.SPOOFED, vm)

    def _queue_packet(self, endpoint: Endpoint, kind: Kind | None, sender: Vm | None = None) -> None:
        if kind is None:
            return
        flow = endpoint.flow
        marker = Marker(flow.index, endpoint.side, kind, endpoint.host, int(self._get_time() * 1e6))
        sequence = endpoint.sequence if kind >= Kind.DATA else get_initial_sequence(flow, endpoint.side)
        if flow.stray_target is not None:
            sequence = self._endpoints[flow.stray_target, endpoint.side, endpoint.host].sequence
        if kind is STRAY_KINDS.get(flow.variant):
            sequence ^= STRAY_SEQUENCE_MASKS[flow.index % len(STRAY_SEQUENCE_MASKS)]
        packet = build_packet(flow, marker, sequence, endpoint.acknowledgement)
        sender = sender or flow.pair.vms[endpoint.side]
        port_number = self._port_numbers[sender.port_id]
        expected_crc = zlib.crc32(decrement_hop_limit(packet) if flow.pair.is_routed else packet)
        self._entries.append(
            pack_entry(EntryType.SENT, marker.send_time, endpoint.host, port_number, expected_crc, marker))
        if sender.is_ethernet:
            self._sends.append(partial(self._packet_sockets[sender].send,
                                       build_frame(sender, flow.pair.vms[1 - endpoint.side], packet)))
        else:
            self._sends.append(partial(self._sockets[endpoint.host].sendto, port_number.to_bytes(8, "big") + packet,
                                       self._vm_links[endpoint.host]))

    def _drain_socket(self, link: socket.socket, host: int, ethernet_vm: Vm | None, previous_tick: float) -> None:
        while True:
            try:
                datagram, control_messages, _, _ = link.recvmsg(2048, 128, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            controls = {control_type: data for _, control_type, data in control_messages}
            seconds, nanoseconds = struct.unpack("qq", controls[SO_TIMESTAMPNS])
            # The kernel's timestamp is wall time. The bounds matter only if the clock was stepped since the receipt.
            receive_time = seconds + nanoseconds / 1e9 + self._measure_clock_offset()
            if not previous_tick <= receive_time <= self._get_time():
                receive_time = previous_tick
            if SO_RXQ_OVFL in controls:
                self._entries.append(pack_entry(EntryType.OVERFLOW, receive_time, host))
            if not ethernet_vm:
                self._handle_packet(host, int.from_bytes(datagram[:8], "big"), datagram[8:], receive_time)
            elif (content := extract_packet(datagram, ethernet_vm)) is not None:
                self._handle_packet(host, self._port_numbers[ethernet_vm.port_id], content, receive_time)

    def _handle_packet(self, host: int, port_number: int, content: bytes, receive_time: float) -> None:
        if port_number in self._probed_ports and is_address_probe(content):
            return
        try:
            packet = parse_packet(content)
        except struct.error:
            packet = ParsedPacket(content, NO_MARKER, 0, 0)
        marker = packet.marker
        self._entries.append(
            pack_entry(EntryType.RECEIVED, receive_time, host, port_number, zlib.crc32(packet.content), marker))
        endpoint = self._endpoints.get((marker.flow, 1 - marker.side, host))
        if endpoint is None or (endpoint.flow.reuses_tuple and self._get_time() >= endpoint.flow.end_time):
            return
        if port_number == self._port_numbers[endpoint.flow.pair.vms[endpoint.side].port_id]:
            was_open = endpoint.is_open
            self._queue_packet(endpoint, endpoint.handle_packet(packet))
            stray_kind = STRAY_KINDS.get(endpoint.flow.variant)
            if endpoint.is_open and not was_open and (endpoint.side == CLIENT or stray_kind is Kind.FINISH):
                self._queue_packet(endpoint, stray_kind)
            for replica_host in self._vm_links.keys() & endpoint.flow.pair.vms[endpoint.side].hosts:
                self._endpoints[marker.flow, endpoint.side, replica_host].is_open |= endpoint.is_open
