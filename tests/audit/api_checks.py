"""Judges the API's answers. All calls are timed by one clock."""
import bisect
from collections.abc import Callable

from .failure_table import ENFORCEMENT_DEADLINE, FailureTable
from .record import Json, Record, parse_host_id
from .report import Allowances, Report

MIN_HOLDER_COUNT = 2


def make_epoch_floor(observations: list[tuple[float, int]]) -> Callable[[float], int]:
    """Returns a function from a time to the newest epoch that `observations` (time, epoch) show before it."""
    observations = sorted(observations)
    times = [time for time, _ in observations]
    floors = [0]
    for _, epoch in observations:
        floors.append(max(floors[-1], epoch))
    return lambda time: floors[bisect.bisect_left(times, time)]


class ApiChecker:
    def __init__(self, record: Record, table: FailureTable, allowances: Allowances, report: Report) -> None:
        self._record = record
        self._table = table
        self._allowances = allowances
        self._report = report
        self._writes = self._list_successes("edit") + self._list_successes("write")

    def check(self) -> None:
        self._check_statuses()
        self._check_epochs()
        self._check_reads()
        self._check_replays()
        self._check_histories()
        self._check_waits()
        self._check_availability()
        self._check_holders()

    def _list_successes(self, call_type: str) -> list[Json]:
        return [call for call in self._record.calls if call["type"] == call_type and call.get("status", 200) == 200]

    def _check_statuses(self) -> None:
        for call in self._record.calls:
            if call["type"] in ("history", "flows", "usage"):
                continue
            self._report.counts[f"API calls, {call['type']}"] += 1
            self._report.counts["API calls, retried"] += bool(call["failed_attempts"])
            if call["status"] != call.get("expected_status", 200):
                self._report.add_violation("unexpected_status", call["start"],
                                           f"{call['type']} {call['path']}: {call['status']} {call.get('response')}")

    def _check_epochs(self) -> None:
        get_floor = make_epoch_floor([(write["end"], write["epoch"]) for write in self._writes])
        keys_by_epoch: dict[int, str] = {}
        for write in self._writes:
            other_key = keys_by_epoch.setdefault(write["epoch"], write["key"])
            if other_key != write["key"]:
                self._report.add_violation("epoch_reused", write["end"],
                                           f"epoch {write['epoch']} names {other_key} and {write['key']}")
            elif write["epoch"] <= get_floor(write["start"]):
                self._report.add_violation("epoch_out_of_order", write["end"],
                                           f"epoch {write['epoch']} follows epoch {get_floor(write['start'])}")

    def _check_reads(self) -> None:
        """Epochs order a register's writes, so each read is linearizable if it lies within that order."""
        all_reads = self._list_successes("read")
        for tenant in {read["tenant"] for read in all_reads}:
            writes = {write["epoch"]: write for write in self._list_successes("write") if write["tenant"] == tenant}
            reads = [(read, read["response"]["security_group"]) for read in all_reads if read["tenant"] == tenant]
            get_floor = make_epoch_floor([(write["end"], epoch) for epoch, write in writes.items()]
                                         + [(read["end"], group["epoch"]) for read, group in reads])
            for read, group in reads:
                write = writes.get(group["epoch"])
                if group["epoch"] < get_floor(read["start"]):
                    self._report.add_violation("stale_read", read["start"],
                                               f"read {group} after epoch {get_floor(read['start'])} was seen")
                is_initial = group == {"epoch": read["setup_epoch"], "description": ""}
                if not is_initial and not (write and write["value"] == group["description"]
                                           and write["start"] < read["end"]):
                    self._report.add_violation("read_of_unwritten_value", read["start"], f"read {group}")

    def _check_replays(self) -> None:
        originals = {write["key"]: write for write in self._writes}
        for replay in self._list_successes("replay"):
            original = originals.get(replay["key"])
            if original and not (replay["replayed"] and replay["epoch"] == original["epoch"]
                                 and replay["response"] == original["response"]):
                self._report.add_violation("replay_differs", replay["start"],
                                           f"key {replay['key']}: {replay['response']}, first {original['response']}")

    def _check_histories(self) -> None:
        histories = self._list_successes("history")
        end_time = self._record.plan.end_time
        if len(histories) != self._record.plan.tenant_count:
            self._report.add_violation("record_incomplete", end_time, f"{len(histories)} tenants have a history")
        for history in histories:
            acknowledged = {write["epoch"] for write in self._writes if write["tenant"] == history["tenant"]}
            stored = set(history["epochs"])
            self._report.counts["epochs read back"] += len(stored)
            if lost := sorted(epoch for epoch in acknowledged - stored if epoch > history["oldest_epoch"]):
                self._report.add_violation("acknowledged_edit_lost", end_time, f"epochs {lost}")
            if extra := sorted(stored - acknowledged):
                self._report.add_violation("unacknowledged_edit_stored", end_time, f"epochs {extra}")

    def _check_waits(self) -> None:
        for wait in self._list_successes("wait"):
            status = wait["response"]
            settled_count = status["enforced_host_count"] + len(status["fenced_hosts"])
            if status["pending_hosts"] or settled_count < status["host_count"]:
                self._report.add_violation("wait_returned_early", wait["end"], str(status))
            for host_id in status["fenced_hosts"]:
                self._report.counts["fenced hosts"] += 1
                period = wait["start"], wait["end"]
                is_unreachable = (self._table.is_gateway_unreachable(host_id, *period)
                                  if host_id in self._table.gateway_faults
                                  else self._table.is_unreachable(parse_host_id(host_id), *period))
                if not (is_unreachable
                        or any(self._table.covers(outage, *period) for outage in self._table.edit_outages)):
                    self._report.add_violation("reachable_host_fenced", wait["end"], str(status))
            if not any(self._table.covers(fault, wait["start"], wait["end"]) for fault in self._table.control_faults):
                seconds = wait["end"] - wait["start"]
                self._report.update_maximum("wait=enforced with a healthy control plane", seconds)
                if seconds > ENFORCEMENT_DEADLINE + self._allowances.failover_limit:
                    self._report.add_violation("wait_too_long", wait["end"], f"{seconds:.3f} s for {status}")

    def _check_holders(self) -> None:
        """A host delists a holder only once it has filled a replacement, or has read two complete replicas."""
        protected_hosts = set()
        for poll in self._list_successes("hosts"):
            for host_id, holders in poll["response"]["holders"].items():
                if len(holders) >= MIN_HOLDER_COUNT:
                    protected_hosts.add(host_id)
                elif host_id in protected_hosts:
                    self._report.add_violation("holders_abandoned", poll["end"], f"{host_id} lists only {holders}")

    def _check_availability(self) -> None:
        times = sorted(write["end"] for write in self._writes)
        error = self._allowances.clock_error
        for previous, time in zip(times, times[1:]):
            outages = [outage for outage in self._table.edit_outages if self._table.covers(outage, previous, time)]
            # A second fault during a failover starts another.
            start = max([previous] + [outage.end + error for outage in outages]
                        + [fault.start + fault.slack + error for fault in self._table.control_faults
                           if fault.start < time])
            limit = self._allowances.failover_limit + self._allowances.recovery_limit * bool(outages)
            condition = "after an outage" if outages else "with quorums"
            self._report.update_maximum(f"gap in edits {condition}", time - start)
            if time - start > limit:
                self._report.add_violation("edits_unavailable", start, f"no acknowledgement for {time - start:.3f} s")
