"""Judges a whole record."""
from .api_checks import ApiChecker
from .external_checks import EXTERNAL_MUST_ARRIVE, EXTERNAL_MUST_DROP, ExternalChecker
from .failure_table import FailureTable
from .flow_record_checks import FlowRecordChecker
from .record import Record
from .report import Allowances, Report
from .traffic_checks import MUST_ARRIVE, MUST_DROP, check_traffic
from .usage_checks import check_usage


def check_completeness(record: Record, report: Report) -> None:
    """A record that is missing or empty in part must not pass."""
    end_time = record.plan.end_time
    recorded_hosts = {host for log in record.packet_logs for host in log.hosts}
    if missing_hosts := set(range(record.plan.parameters.host_count)) - recorded_hosts:
        report.add_violation("record_incomplete", end_time, f"hosts {sorted(missing_hosts)} have no packet log")
    external_classes = (EXTERNAL_MUST_ARRIVE, EXTERNAL_MUST_DROP) if record.external_history else ()
    flow_counts = ("flow records, open", "flow records, deny") if record.plan.parameters.has_flow_logs else ()
    for name in (MUST_ARRIVE, MUST_DROP, *external_classes, *flow_counts, "API calls, edit", "API calls, read",
                 "API calls, hosts"):
        if not report.counts[name] + report.packet_classes[name]:
            report.add_violation("record_incomplete", end_time, f"the count of {name!r} is 0")
    for log in record.packet_logs:
        if log.overflow_count:
            report.add_violation("record_incomplete", end_time, f"a VM socket of hosts {log.hosts} overflowed")
        for previous, tick in zip(log.ticks, log.ticks[1:]):
            report.update_maximum("stall of a recorder", tick - previous)


def check_record(record: Record, allowances: Allowances) -> Report:
    report = Report(record.plan.parameters.start_time)
    for fault in sorted(record.faults, key=lambda fault: fault.start):
        report.notes.append(f"fault from {report.format_time(fault.start)} to {report.format_time(fault.end)} s: "
                            f"{fault.kind} {' '.join(fault.nodes)}")
    report.counts["entries in the largest table"] = max(
        (call["response"]["max_connection_count"] for call in record.calls
         if call["type"] == "hosts" and call["status"] == 200), default=0)
    table = FailureTable(record, allowances)
    ApiChecker(record, table, allowances, report).check()
    check_traffic(record, table, report)
    FlowRecordChecker(record, report).check()
    check_usage(record, table, report)
    if record.external_history:
        ExternalChecker(record, record.external_history, table, report).check()
    check_completeness(record, report)
    return report
