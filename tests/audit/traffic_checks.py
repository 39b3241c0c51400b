"""Judges what the VMs sent and received against the acknowledged edits and the faults."""
import bisect
from collections import defaultdict
from functools import partial

from .claims import ClaimLog
from .connection_state import ConnectionHistory, HolderLog, PortHistory
from .deletions import DeletionLog
from .failure_table import INFINITY, QUEUE_SECONDS, FailureTable, Window
from .packets import Kind, Marker
from .phases import Phase, list_phases, orient_phases
from .plan import CLIENT, FORBIDDEN_PORT, ICMP, SERVER, TCP, UDP, Flow, Variant
from .record import NO_MARKER, Packet, PacketLog, Record
from .report import Report

MUST_ARRIVE = "that had to arrive"
MUST_DROP = "that had to be dropped"
NO_ENTRY = "neither end may retain an entry (limits 1 and 4)"
REPLACED = "a later handshake replaced the connection (limit 6)"
IN_TRANSITION = "sent during a change of their verdict or binding"
UNDELETED = "on a UDP tuple whose last flow may not have been deleted (limit 5)"
SENT_LATE = "that a stalled recorder may have sent after their UDP flow's deletion"
MAX_UDP_TIMEOUT = 180
RECENT_OPEN_SECONDS = 0.01


class FlowChecker:
    def __init__(self, flow: Flow, phases: list[Phase], sent: list[tuple[Packet, float]], received: list[Packet],
                 ports: list[PortHistory], tuple_open_time: float, reversal_time: float, deletions: DeletionLog,
                 table: FailureTable, report: Report, assumed_initiator: int | None = None) -> None:
        """`sent` pairs each packet with a time by which it had certainly left the VM.

        `tuple_open_time` is when any connection on the tuple first sent a SYN-ACK.
        `reversal_time` is when a later connection on the tuple, in the opposite direction, first sent a SYN-ACK.
        `assumed_initiator` is set if an earlier datagram may have opened the flow, from either side.
        """
        self._flow = flow
        self._phases = orient_phases(flow, phases, flow.initiator if assumed_initiator is None else assumed_initiator)
        self._may_be_open = assumed_initiator is not None
        self._sent = sent
        self._received = received
        self._ports = ports
        self._tuple_open_time = tuple_open_time
        self._reversal_time = reversal_time
        self._deletion_start, self._deletion_end = deletions.get_period(flow)
        self._table = table
        self._error = table.clock_error
        self._report = report
        self._is_forbidden = flow.server_port == FORBIDDEN_PORT or not any(phase.allowed for phase in self._phases)
        self._history = ConnectionHistory(flow, [packet for packet, _ in sent], received, ports, table)
        self._requests = sorted(packet for packet in received if packet.marker.kind == Kind.OPEN)

    def check_deliveries(self) -> None:
        first_send_time = min((packet.time for packet, _ in self._sent), default=INFINITY)
        for packet in self._received:
            marker = packet.marker
            excuse = self._find_orientation_excuse(packet)
            if self._is_forbidden:
                self._add_violation("forbidden_packet_delivered", packet)
            if self._is_deleted(marker.send_time):
                self._add_violation("deleted_connection_passed", packet)
            open_time = marker.send_time if self._flow.protocol == TCP and marker.kind == Kind.OPEN else first_send_time
            if not self._may_be_open and any(
                    self._table.must_refuse(host, open_time, packet.time) and not self._may_use_old_entry(host, packet)
                    for host in (packet.host, marker.host)):
                self._add_violation("cut_off_host_admitted", packet)
            phase = self._find_phase(packet.time + self._error)
            if not phase.allowed and packet.time > phase.submit_time and not excuse:
                self._report.update_maximum("submission to last denied packet", packet.time - phase.submit_time)
            if packet.time - self._error <= phase.exclusive_time:
                continue
            if not phase.allowed:
                if excuse:
                    self._report.excuses[f"delivery, {excuse}"] += 1
                else:
                    self._add_violation("denied_packet_delivered", packet)
            if packet.host != self._get_host(phase, 1 - marker.side) or (
                    marker.host != self._get_host(phase, marker.side)
                    and marker.send_time - self._error > phase.exclusive_time):
                self._add_violation("old_binding_used", packet)

    def check_losses(self, logs_by_host: dict[int, list[PacketLog]], claims: ClaimLog) -> None:
        receive_times = {packet.marker: packet.time for packet in self._received}
        for packet, send_time in self._sent:
            side = packet.marker.side
            hosts = self._get_hosts(self._find_phase(send_time))
            latest_time = self._table.get_read_time(hosts, send_time)
            start_time = self._get_exchange_start(packet)
            verdict_time = self._table.get_first_lease_time(hosts, latest_time)
            phase = self._find_phase(verdict_time + QUEUE_SECONDS + self._error)
            if packet.host != self._get_host(phase, side):
                self._report.counts["packets from a host that the port is not bound to"] += 1
            elif self._is_deleted(packet.time):
                self._count_packet(MUST_DROP, packet, phase)
            elif not self._is_forbidden and start_time - self._error < phase.effective_time:
                self._report.packet_classes[IN_TRANSITION] += 1
            elif not phase.allowed or self._is_forbidden:
                if not self._is_forbidden and (self._may_be_open or self._find_orientation_excuse(packet)):
                    self._report.packet_classes["that a limit allowed to pass"] += 1
                else:
                    self._count_packet(MUST_DROP, packet, phase)
            elif claims.list_receivers(packet, latest_time + QUEUE_SECONDS) != {self._flow.pair.vms[1 - side].port_id}:
                self._report.packet_classes["that a standby may have claimed"] += 1
            elif latest_time + QUEUE_SECONDS + self._error > self._deletion_start:
                self._report.packet_classes[IN_TRANSITION] += 1
            elif not self._has_connection(packet) or not any(
                    log.ticks[0] + self._error < packet.time and latest_time + 2 + self._error < log.ticks[-1]
                    for log in logs_by_host[self._get_host(phase, 1 - side)]):
                self._report.packet_classes["without a connection or a running receiver"] += 1
            elif windows := [window for window in self._list_loss_windows(packet, phase, start_time, latest_time)
                             if self._table.covers(window, start_time, latest_time)]:
                self._report.packet_classes["that a fault or limit allowed to be lost"] += 1
                if packet.marker not in receive_times:
                    self._excuse_loss(start_time, windows)
            else:
                self._count_packet(MUST_ARRIVE, packet, phase)
                if packet.marker in receive_times:
                    self._report.update_maximum("delay of a packet that had to arrive",
                                                receive_times[packet.marker] - latest_time)
                else:
                    self._add_violation("allowed_packet_lost", packet)

    def _is_deleted(self, send_time: float) -> bool:
        """A handshake that a fault delays can open the connection after the deletion."""
        return (self._history.open_time + self._error < self._deletion_start
                and self._deletion_end + self._error < send_time)

    def _may_use_old_entry(self, host: int, packet: Packet) -> bool:
        """Returns whether the cut-off `host` can have passed `packet` without admitting its connection.

        A segment does not show which of its tuple's connections it is in. So once other hosts have admitted this one,
        a former host of the port may pass its segments on an entry that it has kept from before the cut-off.
        """
        return (self._flow.protocol == TCP and packet.marker.kind > Kind.ACCEPT
                and any(accept.marker.kind == Kind.ACCEPT and host not in (accept.host, accept.marker.host)
                        and accept.time < packet.time + self._error for accept in self._received)
                and not self._table.must_refuse(host, self._tuple_open_time, packet.time)
                and not any(outage.is_wipe and outage.start + outage.slack + self._error < packet.marker.send_time
                            and packet.time < outage.end for outage in self._table.outages[host]))

    def _excuse_loss(self, time: float, windows: list[Window]) -> None:
        """A limit, whose window never ends, counts only if no fault explains the loss."""
        window = max(windows, key=lambda window: (window.end < INFINITY, window.end))
        self._report.excuses[f"loss, {window.cause}"] += 1
        if window.end < INFINITY and self._history.loss_time > window.end:
            self._report.update_maximum(f"loss after the end of: {window.cause}", time - window.end)

    def _count_packet(self, packet_class: str, packet: Packet, phase: Phase) -> None:
        """Also counts the packet under each scenario that it covers."""
        flow, open_time = self._flow, self._history.open_time
        restores = [restore for port in self._ports for restore in port.restores
                    if open_time < restore.start < packet.time]
        hosts = self._get_hosts(phase)
        former_hosts = {host for vm in flow.pair.vms for host in vm.hosts} - hosts
        scenarios = {
            "in bulk transfers": flow.is_bulk,
            "on reused TCP tuples": flow.reuses_tuple and flow.protocol == TCP,
            "on reused UDP tuples": flow.reuses_tuple and flow.protocol == UDP,
            "fragments": flow.variant is Variant.FRAGMENTS and packet.marker.kind >= Kind.DATA,
            "ICMP errors": packet.marker.kind == Kind.ICMP_ERROR,
            "after a stray RST or FIN and 40 s of silence": (
                flow.variant in (Variant.STRAY_RESET, Variant.STRAY_FINISH) and packet.time > open_time + 1),
            "of simultaneous opens": flow.variant is Variant.SIMULTANEOUS_OPEN,
            "of deleted connections": self._is_deleted(packet.time),
            "stray SYNs": flow.stray_target is not None,
            "while a switch was dead for under 2 s": any(
                outage.start < packet.time < outage.end for outage in self._table.list_short_kills(hosts)),
            "during a handover": any(fault.start < packet.time < fault.end
                                     for host in hosts for fault in self._table.handovers[host]),
            "after a wipe or migration": bool(restores),
            "after a table was lost within 10 ms of the open": any(
                restore.is_table_lost and restore.start < open_time + RECENT_OPEN_SECONDS for restore in restores),
            "after leaving a host that is still down or cut off": any(
                outage.start < restore.start and packet.time < outage.end
                for host in former_hosts for outage in self._table.outages[host] for restore in restores),
            "of UDP flows denied for 180 s": flow.protocol == UDP and not phase.allowed and (
                open_time < phase.submit_time < packet.time - MAX_UDP_TIMEOUT),
        }
        self._report.packet_classes[packet_class] += 1
        self._report.counts.update(f"packets {packet_class}, {name}" for name, applies in scenarios.items() if applies)

    def _find_phase(self, time: float) -> Phase:
        return self._phases[bisect.bisect_right(self._phases, time, key=lambda phase: phase.submit_time) - 1]

    def _get_host(self, phase: Phase, side: int) -> int:
        return self._flow.pair.vms[side].hosts[phase.replicas[side]]

    def _get_hosts(self, phase: Phase) -> set[int]:
        return {self._get_host(phase, side) for side in (CLIENT, SERVER)}

    def _get_exchange_start(self, packet: Packet) -> float:
        """A SYN-ACK needs its SYN's notes, and an echo reply its request's entries, so they count from the request."""
        if packet.marker.kind != Kind.ACCEPT or self._flow.protocol not in (TCP, ICMP):
            return packet.time
        index = bisect.bisect_right(self._requests, packet.time, key=lambda request: request.time)
        return self._requests[index - 1].marker.send_time if index else packet.time

    def _find_orientation_excuse(self, packet: Packet) -> str | None:
        if not self._flow.pair.allows_opposite_direction or self._flow.pair.is_routed:  # Routes have no direction.
            return None
        if self._flow.protocol == UDP and packet.time + self._error > self._history.loss_time:
            return NO_ENTRY
        return REPLACED if packet.time + self._error > self._reversal_time else None

    def _has_connection(self, packet: Packet) -> bool:
        return packet.marker.kind <= Kind.ACCEPT or self._history.open_time < packet.time + self._error

    def _list_loss_windows(self, packet: Packet, phase: Phase, start: float, end: float) -> list[Window]:
        flow, history, hosts = self._flow, self._history, self._get_hosts(phase)
        is_handshake = flow.protocol == TCP and packet.marker.kind <= Kind.ACCEPT
        is_new = is_handshake or not history.open_time + self._error < start < history.loss_time
        windows = self._table.list_down_windows(hosts) + (history.new_waits if is_new else history.established_waits)
        windows += self._table.list_crash_windows(hosts, start)
        # A reply can reopen a lost flow in reverse, where a rule edit may deny one that the server had opened.
        if not is_handshake and (packet.marker.kind != Kind.OPEN or flow.initiator == SERVER):
            windows.append(Window(history.loss_time, INFINITY, NO_ENTRY))
        if flow.pair.standby and flow.protocol != TCP:  # An unread holder may have the pin of the other owner.
            windows += history.new_waits
        is_syn = is_handshake and packet.marker.kind == Kind.OPEN
        may_await_holders = flow.reuses_tuple or len(hosts) == 1 or (flow.pair.standby and flow.protocol == TCP)
        if not is_syn and may_await_holders and start < max(history.first_receive_times):
            for port in self._ports:
                windows += port.blocked_open_windows[1 if flow.reuses_tuple else 2]
        cut_offs = [[window for window in self._table.list_cut_off_windows(self._get_host(phase, side))
                     if self._table.covers(window, start, end)] for side in (CLIENT, SERVER)]
        for side in (CLIENT, SERVER):
            windows += [window for window in cut_offs[side]
                        if is_new or all(cut_offs) or self._has_moved(side, window.start, end)]
        return windows

    def _has_moved(self, side: int, start: float, end: float) -> bool:
        """A host that is cut off from `start` does not know of such a move."""
        return any(earlier.replicas[side] != later.replicas[side] and later.submit_time < end
                   and start < later.effective_time + QUEUE_SECONDS + self._error
                   for earlier, later in zip(self._phases, self._phases[1:]))

    def _add_violation(self, name: str, packet: Packet) -> None:
        flow, pair, marker = self._flow, self._flow.pair, packet.marker
        phase = self._find_phase(packet.time)
        format_time = self._report.format_time
        self._report.add_violation(name, packet.time, (
            f"{Kind(marker.kind).name} from the {('client', 'server')[marker.side]} on host {marker.host}, sent at "
            f"{format_time(marker.send_time)}; flow {flow.index} (protocol {flow.protocol}, port {flow.client_port}, "
            f"initiator {('client', 'server')[flow.initiator]}, from {format_time(flow.start_time)}, "
            f"opened at {format_time(self._history.open_time)}); pair {pair.index} ({pair.mechanism.name}, hosts "
            f"{[vm.hosts for vm in pair.vms]}); last edit submitted at {format_time(phase.submit_time)}, enforced at "
            f"{format_time(phase.exclusive_time)}, allowed={phase.allowed}"))


def is_in_unsynced_tail(marker: Marker, record: Record, table: FailureTable) -> bool:
    """Returns whether a power loss can have removed the packet from its sender's log."""
    return any(outage.kind == "power_loss" and marker.send_time < outage.start + outage.slack + table.clock_error
               and not any(marker.host in log.hosts and log.ticks[0] < outage.start and marker.send_time < log.ticks[-1]
                           for log in record.packet_logs) for outage in table.outages.get(marker.host, ()))


def list_valid_deliveries(record: Record, table: FailureTable, claims: ClaimLog, report: Report) -> list[Packet]:
    """Reports each packet that was not sent as received, or reached a port other than its destination."""
    sent: dict[Marker, Packet] = {packet.marker: packet for log in record.packet_logs for packet in log.sent}
    valid = []
    for packet in (packet for log in record.packet_logs for packet in log.received):
        report.counts["packets received"] += 1
        original = sent.get(packet.marker)
        if original is None and packet.marker != NO_MARKER and is_in_unsynced_tail(packet.marker, record, table):
            report.counts["packets received whose sending was logged but not synced"] += 1
            original = packet
        if original is None or original.crc != packet.crc:
            report.add_violation("unsent_packet_delivered", packet.time, str(packet))
        elif packet.marker.kind == Kind.SPOOFED:
            report.add_violation("spoofed_packet_delivered", packet.time, str(packet))
        else:
            flow = record.plan.flows[packet.marker.flow]
            destination, standby = flow.pair.vms[1 - packet.marker.side], flow.pair.standby
            if packet.port_number == record.port_numbers[destination.port_id] and packet.host in destination.hosts:
                valid.append(packet)
            elif not (standby and packet.port_number == record.port_numbers[standby.port_id]
                      and packet.host in standby.hosts and flow.server_port != FORBIDDEN_PORT
                      and standby.port_id in claims.list_receivers(packet, packet.time)):
                report.add_violation("wrong_port_delivery", packet.time, f"{packet}, expected {destination}")
    return valid


def check_traffic(record: Record, table: FailureTable, report: Report) -> None:
    received: defaultdict[int, list[Packet]] = defaultdict(list)
    claims = ClaimLog(record, table)
    claims.check_packets(report)
    for packet in list_valid_deliveries(record, table, claims, report):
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
    phases = list_phases(record.calls)
    holders = HolderLog(record)
    deletions = DeletionLog(record, table)
    ports = [[PortHistory(vm.hosts, side, phases[pair.gate], table, holders) for side, vm in enumerate(pair.vms)]
             for pair in record.plan.pairs]
    accept_times = [min((packet.time for packet, _ in sent[flow.index] if packet.marker.kind == Kind.ACCEPT),
                        default=INFINITY) for flow in record.plan.flows]
    flows_by_tuple: defaultdict[tuple[int, int], list[Flow]] = defaultdict(list)  # Each list is in order of time.
    for flow in record.plan.flows:
        flows_by_tuple[flow.pair.index, flow.client_port].append(flow)
    has_late_datagram: dict[tuple[int, int], bool] = {}  # Of each tuple's latest flow.
    for flow in record.plan.flows:
        tuple_key = flow.pair.index, flow.client_port
        may_be_reopened = has_late_datagram.get(tuple_key, False)
        reuse_time = deletions.get_reuse_time(flow)
        timely_markers = {packet.marker for packet in received[flow.index]
                          if packet.time + table.clock_error < reuse_time}
        late_markers = {packet.marker for packet, send_time in sent[flow.index]
                        if send_time > reuse_time} - timely_markers
        has_late_datagram[tuple_key] = bool(late_markers)
        tuple_flows = flows_by_tuple[tuple_key]
        make_checker = partial(
            FlowChecker, flow, phases[flow.pair.gate], ports=ports[flow.pair.index],
            tuple_open_time=min(accept_times[other.index] for other in tuple_flows),
            reversal_time=min((accept_times[other.index] for other in tuple_flows
                               if other.index > flow.index and other.initiator != flow.initiator), default=INFINITY),
            deletions=deletions, table=table, report=report)
        # Where the initiator is unknown, what both would deny must not arrive, and what both would allow must.
        # Without `allows_opposite_direction`, only the client's earlier datagram can have opened the flow.
        laxer_side, stricter_side = (
            (SERVER, CLIENT) if flow.pair.allows_opposite_direction else (CLIENT, flow.initiator))
        flow_sent, flow_received = sent[flow.index], received[flow.index]
        if deletions.may_continue_predecessor(flow):  # The deletion may still take effect, so no loss is judged.
            make_checker(flow_sent, flow_received, assumed_initiator=laxer_side).check_deliveries()
            report.packet_classes[UNDELETED] += len(flow_sent)
            report.excuses.update(f"packets {UNDELETED}" for _ in flow_sent)
            continue
        if late_markers:  # Each may have opened a new flow, in either direction.
            make_checker(flow_sent, [packet for packet in flow_received if packet.marker in late_markers],
                         assumed_initiator=laxer_side).check_deliveries()
            report.packet_classes[SENT_LATE] += len(late_markers)
            report.excuses[f"packets {SENT_LATE}"] += len(late_markers)
            flow_sent = [item for item in flow_sent if item[0].marker not in late_markers]
            flow_received = [packet for packet in flow_received if packet.marker not in late_markers]
        delivery_checker = loss_checker = make_checker(flow_sent, flow_received)
        if may_be_reopened:
            delivery_checker = make_checker(flow_sent, flow_received, assumed_initiator=laxer_side)
            loss_checker = make_checker(flow_sent, flow_received, assumed_initiator=stricter_side)
        delivery_checker.check_deliveries()
        loss_checker.check_losses(logs_by_host, claims)
