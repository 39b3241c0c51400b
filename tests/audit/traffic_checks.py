"""Judges what the VMs sent and received against the acknowledged edits and the faults."""
import bisect
from collections import defaultdict
from typing import NamedTuple

from .failure_table import ENFORCEMENT_DEADLINE, QUEUE_SECONDS, FailureTable, Window
from .packets import Kind, Marker
from .plan import CLIENT, FORBIDDEN_PORT, SERVER, TCP, Flow, Mechanism
from .record import Json, Packet, PacketLog, Record
from .report import Allowances, Report

INFINITY = float("inf")
# The names of the counts of packets that a limit in docs/guarantees.md excuses.
DELIVERED_WITHOUT_COPY = "excused: denied packets delivered, every copy possibly lost"
DELIVERED_IN_DELAYED_RESTORE = "excused: denied packets delivered, exact match during a delayed restore"
LOST_WITHOUT_COPY = "excused: allowed packets lost, every copy possibly lost"


class Phase(NamedTuple):
    """The state of a gate from one edit to the next."""
    submit_time: float
    exclusive_time: float  # From then on, no packet may pass under an earlier state.
    effective_time: float  # From then on, every reachable host has this state.
    allowed: bool
    replicas: list[int]


def list_phases(calls: list[Json]) -> defaultdict[int, list[Phase]]:
    waits = {call["epoch"]: call for call in calls if call["type"] == "wait" and call["status"] == 200}
    initial_phase = Phase(-INFINITY, -INFINITY, -INFINITY, True, [0, 0])
    phases: defaultdict[int, list[Phase]] = defaultdict(lambda: [initial_phase])
    for edit in (call for call in calls if call["type"] == "edit"):
        exclusive_time = effective_time = edit["end"] + ENFORCEMENT_DEADLINE if edit["status"] == 200 else INFINITY
        if wait := waits.get(edit.get("epoch")):
            exclusive_time = min(exclusive_time, wait["end"])
            if not wait["response"]["fenced_hosts"]:
                effective_time = exclusive_time
        phases[edit["gate"]].append(Phase(edit["start"], exclusive_time, effective_time, **edit["state"]))
    return phases


def orient_phases(flow: Flow, phases: list[Phase]) -> list[Phase]:
    """Returns `phases` with the verdicts of `flow`: rule edits concern only connections that the client opens."""
    if flow.initiator == CLIENT:
        return phases
    is_replaced = flow.pair.mechanism is Mechanism.REPLACEMENT
    return [phase._replace(allowed=flow.pair.allows_opposite_direction and (phase.allowed or not is_replaced))
            for phase in phases]


class FlowChecker:
    def __init__(self, flow: Flow, phases: list[Phase], sent: list[tuple[Packet, float]], received: list[Packet],
                 table: FailureTable, allowances: Allowances, report: Report) -> None:
        """`sent` pairs each packet with a time by which it had certainly left the VM."""
        self._flow = flow
        self._phases = orient_phases(flow, phases)
        self._sent = sent
        self._received = received
        self._table = table
        self._error = allowances.clock_error
        self._report = report
        self._hosts = {host for vm in flow.pair.vms for host in vm.hosts}
        self._is_forbidden = flow.server_port == FORBIDDEN_PORT or not any(phase.allowed for phase in self._phases)
        self._open_time = min((packet.time for packet in received), default=INFINITY)
        self._copy_loss_time = table.get_copy_loss_time(self._hosts, self._open_time)

    def check_deliveries(self) -> None:
        first_send_time = min((packet.time for packet, _ in self._sent), default=INFINITY)
        for packet in self._received:
            marker = packet.marker
            if self._is_forbidden:
                self._add_violation("forbidden_packet_delivered", packet)
            if any(self._table.must_refuse(host, first_send_time, packet.time) for host in (packet.host, marker.host)):
                self._add_violation("cut_off_host_admitted", packet)
            phase = self._find_phase(packet.time + self._error)
            if not phase.allowed and packet.time > phase.submit_time:
                self._report.update_maximum("submission to last denied packet", packet.time - phase.submit_time)
            if packet.time - self._error <= phase.exclusive_time:
                continue
            if not phase.allowed:
                if excuse := self._find_orientation_excuse(packet):
                    self._report.counts[excuse] += 1
                else:
                    self._add_violation("denied_packet_delivered", packet)
            if packet.host != self._get_host(phase, 1 - marker.side) or (
                    marker.host != self._get_host(phase, marker.side)
                    and marker.send_time - self._error > phase.exclusive_time):
                self._add_violation("old_binding_used", packet)

    def check_losses(self, logs_by_host: dict[int, list[PacketLog]]) -> None:
        delivered = {packet.marker for packet in self._received}
        down_windows = self._table.list_down_windows(self._hosts)
        for packet, latest_time in self._sent:
            side = packet.marker.side
            phase = self._find_phase(latest_time + QUEUE_SECONDS + self._error)
            if packet.time - self._error < phase.effective_time or packet.host != self._get_host(phase, side):
                continue
            if not phase.allowed or self._is_forbidden:
                self._count_packet("packets that had to be dropped")
                continue
            if not self._has_connection(packet) or not any(
                    log.ticks[0] + self._error < packet.time and latest_time + 1 + self._error < log.ticks[-1]
                    for log in logs_by_host[self._get_host(phase, 1 - side)]):
                continue
            if self._may_lack_copy(packet, latest_time):
                self._report.counts[LOST_WITHOUT_COPY] += packet.marker not in delivered
                continue
            excuses = [window for window in down_windows + self._list_cut_off_excuses(phase, latest_time)
                       if self._table.covers(window, packet.time, latest_time)]
            if not excuses:
                self._count_packet("packets that had to arrive")
            if packet.marker in delivered:
                continue
            if excuses:
                window = max(excuses, key=lambda excuse: excuse.end)
                self._report.counts["packets lost in a fault"] += 1
                self._report.update_maximum(f"loss after the end of: {window.cause}", packet.time - window.end)
            else:
                self._add_violation("allowed_packet_lost", packet)

    def _count_packet(self, name: str) -> None:
        self._report.counts[name] += 1
        if self._flow.is_bulk:
            self._report.counts[f"{name}, in bulk transfers"] += 1
        elif self._flow.reuses_tuple:
            self._report.counts[f"{name}, on {'colliding' if self._flow.collides else 'reused'} tuples"] += 1

    def _find_phase(self, time: float) -> Phase:
        return self._phases[bisect.bisect_right(self._phases, time, key=lambda phase: phase.submit_time) - 1]

    def _get_host(self, phase: Phase, side: int) -> int:
        return self._flow.pair.vms[side].hosts[phase.replicas[side]]

    def _find_orientation_excuse(self, packet: Packet) -> str | None:
        """Without a current copy, a flow takes the direction of its next packet, or of a matching TCP copy."""
        flow = self._flow
        if not flow.pair.allows_opposite_direction or (flow.protocol == TCP and not flow.collides):
            return None
        if packet.time > self._copy_loss_time:
            return DELIVERED_WITHOUT_COPY
        if flow.is_exact_collision and self._table.is_restore_delayed(self._hosts, self._open_time, packet.time):
            return DELIVERED_IN_DELAYED_RESTORE
        return None

    def _may_lack_copy(self, packet: Packet, latest_time: float) -> bool:
        is_syn = packet.marker.kind == Kind.OPEN and self._flow.protocol == TCP
        return not is_syn and latest_time + QUEUE_SECONDS + self._error > self._copy_loss_time

    def _has_connection(self, packet: Packet) -> bool:
        return packet.marker.kind == Kind.OPEN or self._open_time < packet.time + self._error

    def _list_cut_off_excuses(self, phase: Phase, time: float) -> list[Window]:
        """A cut-off end excuses loss only if the flow is new, the other end is cut off too, or its gate changed."""
        windows = [window for host in self._hosts for window in self._table.list_cut_off_windows(host)]
        if not windows:
            return []
        last_change_time = max([self._open_time] + [
            later.effective_time for earlier, later in zip(self._phases, self._phases[1:])
            if later.submit_time <= phase.submit_time and earlier[3:] != later[3:]])
        if all(any(self._table.covers(window, time, time)
                   for window in self._table.list_cut_off_windows(self._get_host(phase, side)))
               for side in (CLIENT, SERVER)):
            return windows
        return [window for window in windows if last_change_time + QUEUE_SECONDS + self._error > window.start]

    def _add_violation(self, name: str, packet: Packet) -> None:
        flow, pair, marker = self._flow, self._flow.pair, packet.marker
        phase = self._find_phase(packet.time)
        format_time = self._report.format_time
        self._report.add_violation(name, packet.time, (
            f"{Kind(marker.kind).name} from the {('client', 'server')[marker.side]} on host {marker.host}, sent at "
            f"{format_time(marker.send_time)}; flow {flow.index} (protocol {flow.protocol}, port {flow.client_port}, "
            f"initiator {('client', 'server')[flow.initiator]}, from {format_time(flow.start_time)}, "
            f"opened at {format_time(self._open_time)}); pair {pair.index} ({pair.mechanism.name}, hosts "
            f"{[vm.hosts for vm in pair.vms]}); last edit submitted at {format_time(phase.submit_time)}, enforced at "
            f"{format_time(phase.exclusive_time)}, allowed={phase.allowed}"))


def list_valid_deliveries(record: Record, report: Report) -> list[Packet]:
    """Reports each packet that was not sent as received, or reached a port other than its destination."""
    sent: dict[Marker, Packet] = {packet.marker: packet for log in record.packet_logs for packet in log.sent}
    valid = []
    for packet in (packet for log in record.packet_logs for packet in log.received):
        report.counts["packets received"] += 1
        original = sent.get(packet.marker)
        if original is None or original.crc != packet.crc:
            report.add_violation("unsent_packet_delivered", packet.time, str(packet))
        elif packet.marker.kind == Kind.SPOOFED:
            report.add_violation("spoofed_packet_delivered", packet.time, str(packet))
        else:
            destination = record.plan.flows[packet.marker.flow].pair.vms[1 - packet.marker.side]
            if packet.port_number == record.port_numbers[destination.port_id] and packet.host in destination.hosts:
                valid.append(packet)
            else:
                report.add_violation("wrong_port_delivery", packet.time, f"{packet}, expected {destination}")
    return valid


def check_traffic(record: Record, table: FailureTable, allowances: Allowances, report: Report) -> None:
    received: defaultdict[int, list[Packet]] = defaultdict(list)
    for packet in list_valid_deliveries(record, report):
        received[packet.marker.flow].append(packet)
    sent: defaultdict[int, list[tuple[Packet, float]]] = defaultdict(list)
    logs_by_host: defaultdict[int, list[PacketLog]] = defaultdict(list)
    for log in record.packet_logs:
        for host in log.hosts:
            logs_by_host[host].append(log)
        for packet in log.sent:
            if packet.marker.kind == Kind.SPOOFED:
                report.counts["spoofed packets"] += 1
            else:
                sent[packet.marker.flow].append((packet, log.get_next_tick(packet.time)))
    report.counts.update(dict.fromkeys((DELIVERED_WITHOUT_COPY, DELIVERED_IN_DELAYED_RESTORE, LOST_WITHOUT_COPY), 0))
    phases = list_phases(record.calls)
    for flow in record.plan.flows:
        checker = FlowChecker(flow, phases[flow.pair.gate], sent[flow.index], received[flow.index], table, allowances,
                              report)
        checker.check_deliveries()
        checker.check_losses(logs_by_host)
