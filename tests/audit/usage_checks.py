"""Compares the usage that the tenants have read after the run with what their VMs sent and received."""
from collections import Counter

from .failure_table import STATE_LOSS_KINDS, FailureTable
from .record import Record
from .report import Report


def check_usage(record: Record, table: FailureTable, report: Report) -> None:
    calls = [call for call in record.calls if call["type"] == "usage" and not call["response"]["unanswered_hosts"]]
    if not calls:
        return
    read_time = min(call["start"] for call in calls)
    # Only a loss of its files resets a switch's counts.
    reset_times = {host: max((outage.end for outage in outages if outage.kind in STATE_LOSS_KINDS), default=0)
                   for host, outages in table.outages.items()}
    sent_counts = Counter(packet.port_number for log in record.packet_logs for packet in log.sent)
    received_counts = Counter(packet.port_number for log in record.packet_logs for packet in log.received
                              if reset_times[packet.host] < packet.time < read_time)
    # The kernel sends packets of its own through their devices.
    ethernet_port_ids = {vm.port_id for pair in record.plan.pairs for vm in (*pair.vms, pair.standby)
                         if vm and vm.is_ethernet}
    for port in (port for call in calls for port in call["response"]["ports"] if port["id"] in record.port_numbers):
        number = port["number"]
        report.counts["received packets that usage must count"] += received_counts[number]
        if port["ingress"]["packets"] < received_counts[number]:
            report.add_violation("usage_lost", read_time, f"{port} received {received_counts[number]} packets")
        if port["egress"]["packets"] > sent_counts[number] and port["id"] not in ethernet_port_ids:
            report.add_violation("usage_overcounted", read_time, f"{port} sent {sent_counts[number]} packets")
