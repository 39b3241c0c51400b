"""Judges the flow records that the tenants have read after the run, by the epochs of their edits."""
import bisect
from collections import defaultdict

from .plan import CLIENT, FIRST_CLIENT_PORT, FORBIDDEN_PORT, SERVER, TOGGLED_MECHANISMS, Pair
from .record import Json, Record
from .report import Report

# Without a fault within this time of a denial, which lasts as long, its cut must have a record.
QUIET_SECONDS = 3


class FlowRecordChecker:
    def __init__(self, record: Record, report: Report) -> None:
        self._record = record
        self._report = report
        self._edits: defaultdict[int, list[Json]] = defaultdict(list)  # By gate, oldest first.
        for call in record.calls:
            if call["type"] == "edit" and call["status"] == 200:
                self._edits[call["gate"]].append(call)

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
            if pair.mechanism in TOGGLED_MECHANISMS and not call["omitted_count"]:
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

    def _check_cuts(self, pair: Pair, flows: list[Json]) -> None:
        """For the pair's first TCP connection, which lasts for the whole run."""
        flows = [flow for flow in flows
                 if flow["protocol"] == "tcp" and flow["source"]["l4_port"] == FIRST_CLIENT_PORT]
        # A wipe of the switch erases its records, so only those after a surviving one are certain to be there.
        first_epoch = min((flow["epoch"] for flow in flows if flow["event"] in ("cut", "resume")), default=None)
        edits = self._edits[pair.gate]
        for edit, end_time in zip(edits, [*(each["start"] for each in edits[1:]), self._record.plan.end_time]):
            if first_epoch is None or edit["epoch"] <= first_epoch or end_time < edit["end"] + QUIET_SECONDS or any(
                    fault.start < edit["end"] + QUIET_SECONDS and fault.end > edit["start"] - QUIET_SECONDS
                    for fault in self._record.faults):
                continue
            self._report.counts["edits that must have a flow record"] += 1
            if not any(flow["event"] in ("cut", "resume") and flow["first_epoch"] <= edit["epoch"] <= flow["epoch"]
                       for flow in flows):
                self._add_violation("missing_flow_record", f"pair {pair.index}, epoch {edit['epoch']}")
