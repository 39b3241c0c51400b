"""Judges the external connections against their edits and the faults: see docs/guarantees.md and docs/gateways.md."""
from tests.e2e.support.external_history import (MAX_TRANSIT_TIME, REUSED_TUPLE, WRONG_TRANSLATION, Edit,
                                                ExternalHistory, Observation, list_possible_edits)

from .connection_state import (HOLDER_COUNT, REPLICATION_DELAY, SAME_HOST_REPLICA_COUNT, HolderLog, PortHistory,
                               count_hosts)
from .failure_table import INFINITY, FailureTable, Window
from .phases import Phase
from .record import Record, parse_host_id
from .report import Report

QUARANTINE_SECONDS = 180
EXTERNAL_MUST_ARRIVE = "external, that had to arrive"
EXTERNAL_MUST_DROP = "external, that had to be dropped"
NO_COPY = "no copy of an external connection's entry may remain"


def make_port_history(bindings: list[Edit], table: FailureTable, holders: HolderLog) -> PortHistory:
    hosts = tuple(dict.fromkeys(parse_host_id(binding.state) for binding in bindings))
    phases = [Phase(*binding[1:], True, [hosts.index(parse_host_id(binding.state))]) for binding in bindings]
    return PortHistory(hosts, 0, phases, table, holders)


class ExternalChecker:
    def __init__(self, record: Record, history: ExternalHistory, table: FailureTable, report: Report) -> None:
        self._history = history
        self._table = table
        self._report = report
        holders = HolderLog(record)
        self._ports = {port_id: make_port_history(bindings, table, holders)
                       for port_id, bindings in history.bindings.items()}

    def check(self) -> None:
        for time, description in self._history.unsent_packets:
            self._report.add_violation("unsent_packet_delivered", time, description)
        self._check_quarantine()
        for packet in self._history.packets:
            self._check_delivery(packet)
            self._check_loss(packet)

    def _check_quarantine(self) -> None:
        projects = self._history.projects
        for address, edits in self._history.assignments.items():
            for earlier, release, later in zip(edits, edits[1:], edits[2:]):
                if not release.state and projects[earlier.state] != projects[later.state]:
                    self._report.counts["public addresses that changed their project"] += 1
                    if later.submit_time < release.submit_time + QUARANTINE_SECONDS:
                        self._report.add_violation("quarantine_cut_short", later.submit_time, address)

    def _check_delivery(self, packet: Observation) -> None:
        if violation := self._history.find_delivery_violation(packet):
            if violation.startswith((REUSED_TUPLE, WRONG_TRANSLATION)) and any(
                    window.cause == NO_COPY and window.start < packet.send_time + MAX_TRANSIT_TIME
                    for window in self._list_restore_windows(packet, -INFINITY if violation == REUSED_TUPLE else None)):
                self._report.excuses[f"delivery, {NO_COPY}"] += 1
            else:
                self._add_violation("external_packet_misdelivered", packet, violation)
        if packet.receive_time and any(
                all(self._table.must_refuse(host, packet.open_time, packet.receive_time)
                    for host in self._list_hosts(port_id, packet.open_time, packet.receive_time))
                for port_id in self._list_ports(packet)):
            self._add_violation("cut_off_host_admitted", packet, "delivered")

    def _check_loss(self, packet: Observation) -> None:
        classes = self._report.packet_classes
        start_time = packet.open_time if packet.is_opening else packet.send_time
        hosts_by_port = [self._list_hosts(port_id, start_time, packet.send_time + MAX_TRANSIT_TIME)
                         for port_id in self._list_ports(packet)]
        hosts = set().union(*hosts_by_port)
        read_time = self._table.get_read_time(hosts, packet.send_time)
        if self._history.is_denied(packet):
            classes[EXTERNAL_MUST_DROP] += 1
        elif not self._history.is_allowed(packet, read_time) or any(
                len(self._list_hosts(port_id, start_time, read_time + MAX_TRANSIT_TIME)) > 1
                for port_id in self._list_ports(packet)):
            classes["external, sent during a change of their verdict or binding"] += 1
        elif windows := [window for window in self._list_loss_windows(packet, hosts, start_time, read_time)
                         if self._table.covers(window, start_time, read_time)]:
            classes["external, that a fault or limit allowed to be lost"] += 1
            if not packet.receive_time:
                window = max(windows, key=lambda window: (window.end < INFINITY, window.end))
                self._report.excuses[f"external loss, {window.cause}"] += 1
                if window.end < INFINITY and len(windows) == 1:
                    self._report.update_maximum(f"external loss after: {window.cause}", start_time - window.end)
        else:
            classes[EXTERNAL_MUST_ARRIVE] += 1
            self._count_scenarios(packet)
            if not packet.receive_time:
                self._add_violation("allowed_packet_lost", packet, f"hosts {sorted(hosts)}")

    def _count_scenarios(self, packet: Observation) -> None:
        port_ids = self._list_ports(packet)
        scenarios = {
            "hairpins": len(port_ids) == 2,
            "to an address that has changed its project": packet.server == "b-reassigned",
            "after a wipe or migration": any(packet.open_time < restore.start < packet.send_time
                                             for port_id in port_ids for restore in self._ports[port_id].restores),
            "while a gateway was down or cut off": any(fault.start < packet.send_time < fault.end
                                                       for faults in self._table.gateway_faults.values()
                                                       for fault in faults),
        }
        self._report.counts.update(f"packets {EXTERNAL_MUST_ARRIVE}, {name}"
                                   for name, applies in scenarios.items() if applies)

    def _list_ports(self, packet: Observation) -> list[str]:
        """A lost packet to a moving address counts for the owner that the address had when it was sent."""
        server = packet.server or [edit.state for edit in self._history.assignments[packet.moving_address]
                                   if edit.submit_time < packet.send_time][-1]
        return [self._history.ports[name] for name in (packet.client, server) if name in self._history.ports]

    def _list_hosts(self, port_id: str, start: float, end: float) -> set[int]:
        return {parse_host_id(edit.state) for edit in list_possible_edits(self._history.bindings[port_id], start, end)}

    def _list_loss_windows(self, packet: Observation, hosts: set[int], start: float, end: float) -> list[Window]:
        table = self._table
        windows = (table.list_down_windows(hosts) + table.list_crash_windows(hosts, start) + table.gateway_outages
                   + self._list_restore_windows(packet))
        cut_offs = [window for host in hosts for window in table.list_cut_off_windows(host)]
        is_new = packet.is_opening or packet.send_time < (packet.accept_time or 0) + MAX_TRANSIT_TIME
        if is_new:
            windows += [window for port_id in self._list_ports(packet)
                        for window in self._ports[port_id].blocked_open_windows[SAME_HOST_REPLICA_COUNT]]
        gateways_are_cut_off = any(table.covers(window, start, end) for window in table.gateway_cut_offs)
        return windows + (cut_offs if is_new or gateways_are_cut_off else [])

    def _list_restore_windows(self, packet: Observation, open_time: float | None = None) -> list[Window]:
        """`open_time` is that of another connection of the same ports, whose windows are then returned."""
        windows = []
        open_time = open_time or packet.open_time
        replication_time = (packet.accept_time or INFINITY) + REPLICATION_DELAY
        for port in (self._ports[port_id] for port_id in self._list_ports(packet)):
            for restore in port.restores:
                replica_count = HOLDER_COUNT if replication_time < restore.start else SAME_HOST_REPLICA_COUNT
                empty_count = count_hosts([outage for outage in restore.holder_outages
                                           if outage.is_wipe or outage.start < replication_time])
                was_open = open_time < restore.last_open_time
                if was_open and restore.is_table_lost and empty_count >= replica_count:
                    windows.append(Window(restore.start, INFINITY, NO_COPY))
                if restore.holder_outages and (not was_open or count_hosts(restore.holder_outages) >= replica_count):
                    windows.append(port.get_wait_window(restore))
        return windows

    def _add_violation(self, name: str, packet: Observation, detail: str) -> None:
        format_time = self._report.format_time
        self._report.add_violation(name, packet.send_time, (
            f"{detail}: {packet}, opened at {format_time(packet.open_time)}"
            + (f", received at {format_time(packet.receive_time)}" if packet.receive_time else "")))
