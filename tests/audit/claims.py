"""Judges which owner got the packets to an address that a server and its standby claim in turn."""
from .failure_table import ENFORCEMENT_DEADLINE, INFINITY, QUEUE_SECONDS, FailureTable
from .packets import Kind
from .plan import CLIENT, FORBIDDEN_PORT, TCP
from .record import Packet, Record
from .report import Report

MUST_REACH_STANDBY = "packets that had to reach a standby"


class ClaimLog:
    def __init__(self, record: Record, table: FailureTable) -> None:
        self._record = record
        self._table = table
        enforcement_times = {call["epoch"]: call["end"] for call in record.calls if call["type"] == "wait"
                             and call["status"] == 200 and not call["response"]["fenced_hosts"]}
        # By gate, when each claim was submitted and when every reachable host had it. Odd ones are the standby's.
        self._claims: dict[int, list[tuple[float, float]]] = {
            pair.gate: [(-INFINITY, -INFINITY)] for pair in record.plan.pairs if pair.standby}
        for edit in (call for call in record.calls if call["type"] == "edit" and call["gate"] in self._claims):
            deadline = edit["end"] + ENFORCEMENT_DEADLINE if edit["status"] == 200 else INFINITY
            self._claims[edit["gate"]].append(
                (edit["start"], min(deadline, enforcement_times.get(edit.get("epoch"), INFINITY))))

    def list_receivers(self, packet: Packet, end_time: float) -> set[str]:
        """Returns the IDs of the ports to which `packet` may be sent until `end_time`."""
        marker, error = packet.marker, self._table.clock_error
        flow = self._record.plan.flows[marker.flow]
        port_id, standby = flow.pair.vms[1 - marker.side].port_id, flow.pair.standby
        if not standby or marker.side != CLIENT or (flow.protocol == TCP and marker.kind != Kind.OPEN):
            return {port_id}
        sync_time = marker.send_time - error
        while self._table.is_unreachable(marker.host, sync_time, sync_time):
            sync_time -= QUEUE_SECONDS
        claims = self._claims[flow.pair.gate]
        end_times = [enforcement_time for _, enforcement_time in claims[1:]] + [INFINITY]
        return {(port_id, standby.port_id)[index % 2] for index, (submit_time, _) in enumerate(claims)
                if submit_time <= end_time + error and sync_time <= end_times[index]}

    def check_packets(self, report: Report) -> None:
        """Checks the packets that were sent while only the standby can have been active."""
        record = self._record
        receipts = {packet.marker: packet for log in record.packet_logs for packet in log.received}
        answered_flows = set()
        for packet in sorted(packet for log in record.packet_logs for packet in log.sent
                             if record.plan.flows[packet.marker.flow].pair.standby):
            flow = record.plan.flows[packet.marker.flow]
            if packet.marker.kind == Kind.ACCEPT:
                answered_flows.add(flow.index)
            receipt, standby = receipts.get(packet.marker), flow.pair.standby
            end_time = receipt.time if receipt else packet.time + ENFORCEMENT_DEADLINE
            # A repeated SYN stays with the owner that answered it.
            if (not standby or packet.marker.kind == Kind.SPOOFED or flow.server_port == FORBIDDEN_PORT
                    or (flow.protocol == TCP and flow.index in answered_flows)
                    or self.list_receivers(packet, end_time) != {standby.port_id}):
                continue
            has_fault = any(self._table.is_unreachable(host, packet.time, end_time) for host in self._table.outages)
            report.counts[MUST_REACH_STANDBY] += not has_fault
            if receipt and receipt.port_number != record.port_numbers[standby.port_id]:
                report.add_violation("claim_ignored", packet.time, str(receipt))
            elif not receipt and not has_fault:
                report.add_violation("allowed_packet_lost", packet.time, f"{packet}, for the standby")
