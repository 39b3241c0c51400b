"""Judges the flow records that the tenants have read after the run, by the epochs of their edits."""
import bisect
import math
from collections import defaultdict

from .plan import CLIENT, FIRST_CLIENT_PORT, FORBIDDEN_PORT, SERVER, TOGGLED_MECHANISMS, Pair
from .record import Json, Record
from .report import Report

# A switch records an edit's cuts within this time of applying it.
SCAN_SECONDS = 2
FILE_FAULTS = ("wipe", "old_files", "corrupt_files", "power_loss")


class FlowRecordChecker:
    def __init__(self, record: Record, report: Report) -> None:
        self._record = record
        self._report = report
        self._edits: defaultdict[int, list[Json]] = defaultdict(list)  # By gate, oldest first.
        for call in record.calls:
            if call["type"] == "edit" and call["status"] == 200:
                self._edits[call["gate"]].append(call)
        self._waits = {call["epoch"]: call for call in record.calls if call["type"] == "wait" and call["status"] == 200}

    def check(self) -> None:
        for call in self._record.calls:
            if call["type"] == "flows":
                self._check_tenant(call)

    def _add_violation(self, name: str, detail: object) -> None:
        self._report.add_violation(name, self._record.plan.end_time, str(detail))

    def _check_tenant(self, call: Json) -> None:
        pairs = {pair.vms[CLIENT].port_id: pair for pair in self._record.plan.pairs}
        flows_by_pair: defaultdict[Pair, list[Json]] = defaultdict(list)
        for flow in call["flows"]:
            self._report.counts[f"flow records, {flow['event']}"] += 1
            pair = pairs.get(flow["source"]["port_id"]) or pairs.get(flow["destination"]["port_id"])
            if flow["project_id"] != call["project_id"] or (pair and pair.tenant != call["tenant"]):
                self._add_violation("foreign_flow_record", flow)
            elif pair and flow["source"]["port_id"] == pair.vms[CLIENT].port_id:
                self._check_verdict(pair, flow)
                flows_by_pair[pair].append(flow)
        for pair, flows in flows_by_pair.items():
            if pair.mechanism in TOGGLED_MECHANISMS and not call["omitted_count"] and not call["unanswered_hosts"]:
                self._check_cuts(pair, flows)

    def _is_allowed(self, pair: Pair, epoch: int) -> bool:
        edits = self._edits[pair.gate]
        count = bisect.bisect_right(edits, epoch, key=lambda edit: edit["epoch"])
        return count == 0 or edits[count - 1]["state"]["allowed"]

    def _check_verdict(self, pair: Pair, flow: Json) -> None:
        is_allowed = flow["verdict"]["allowed"]
        may_be_allowed = (flow["destination"].get("l4_port") != FORBIDDEN_PORT
                          and flow["destination"]["port_id"] in (pair.vms[SERVER].port_id, "deleted",
                                                                 pair.standby and pair.standby.port_id))
        if is_allowed != (may_be_allowed and self._is_allowed(pair, flow["epoch"])):
            self._add_violation("wrong_flow_verdict", flow)
        if flow["event"] not in ("cut", "resume"):
            return
        self._report.counts["flow records that name their edit"] += flow["edit"] is not None
        if is_allowed == self._is_allowed(pair, flow["first_epoch"] - 1):
            self._add_violation("wrong_flow_edit", flow)

    def _is_scanned(self, pair: Pair, edit: Json, end_time: float) -> bool:
        """Whether the client's switch has had the time to record `edit` before `end_time`, and still has its files."""
        wait = self._waits.get(edit["epoch"])
        host = pair.vms[CLIENT].hosts[0]
        if not wait or f"host-{host}" in wait["response"]["fenced_hosts"] or wait["end"] + SCAN_SECONDS > end_time:
            return False
        return not any(f"switch-{host}" in fault.nodes and fault.end + SCAN_SECONDS > edit["start"]
                       and (fault.kind in FILE_FAULTS or fault.start < wait["end"] + SCAN_SECONDS)
                       for fault in self._record.faults)

    def _check_cuts(self, pair: Pair, flows: list[Json]) -> None:
        """For the pair's first TCP connection, which lasts for the whole run."""
        flows = [flow for flow in flows
                 if flow["protocol"] == "tcp" and flow["source"]["l4_port"] == FIRST_CLIENT_PORT]
        # An earlier record shows that the connection was open.
        first_epoch = min((flow["epoch"] for flow in flows if flow["event"] in ("cut", "resume")), default=math.inf)
        edits = self._edits[pair.gate]
        end_times = [*(each["start"] for each in edits[1:]), self._record.plan.end_time]
        is_scanned = [self._is_scanned(pair, edit, end_time) for edit, end_time in zip(edits, end_times)]
        for index, edit in enumerate(edits):
            # If the previous edit's change was missed, this one only undoes it.
            if edit["epoch"] <= first_epoch or not is_scanned[index - 1] or not is_scanned[index]:
                continue
            self._report.counts["edits that must have a flow record"] += 1
            if not any(flow["event"] in ("cut", "resume") and flow["first_epoch"] <= edit["epoch"] <= flow["epoch"]
                       for flow in flows):
                self._add_violation("missing_flow_record", f"pair {pair.index}, epoch {edit['epoch']}")
