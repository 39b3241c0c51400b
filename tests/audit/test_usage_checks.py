"""Shows that the checks of usage can fail."""
import pytest

from .checker import check_record
from .record import Fault
from .report import Allowances
from .test_checker import DURATION, SERVER_SWITCH, STABLE_FLOW, make_call, make_record


@pytest.mark.parametrize("fault_kind, egress_error, ingress_error, expected_violations", [
    ("kill", 0, 0, set()),
    ("kill", 1, 0, {"usage_overcounted"}),
    ("kill", 0, -1, {"usage_lost"}),
    ("wipe", 0, -1, set())])
def test_usage_is_judged(fault_kind: str, egress_error: int, ingress_error: int, expected_violations: set[str]) -> None:
    record = make_record()
    record.faults.append(Fault(fault_kind, [SERVER_SWITCH], 20, 21))
    log = record.packet_logs[0]
    port_id = STABLE_FLOW.pair.vms[1].port_id
    number = record.port_numbers[port_id]
    sent_count, received_count = (sum(packet.port_number == number for packet in packets)
                                  for packets in (log.sent, log.received))
    port = {"id": port_id, "number": number, "egress": {"packets": sent_count + egress_error},
            "ingress": {"packets": received_count + ingress_error}}
    record.calls.append(make_call("usage", DURATION + 1, response={"ports": [port], "unanswered_hosts": []}))
    assert set(check_record(record, Allowances()).violations) == expected_violations
