"""Shows that the checks of claims can fail."""
import pytest

from .checker import check_record
from .packets import Kind
from .plan import TCP, UDP, Mechanism
from .report import Allowances
from .test_checker import EDIT_TIME, PLAN, add_packet, find_flow, get_call, make_call, make_record

STANDBY_PORT_NUMBER = 1000


@pytest.mark.parametrize("protocol, time, receiver, expected_violations", [
    (UDP, 5, "server", set()),
    (UDP, 5, "standby", {"wrong_port_delivery", "allowed_packet_lost"}),
    (UDP, 15, "standby", set()),
    (UDP, 15, "server", {"claim_ignored"}),
    (UDP, 15, None, {"allowed_packet_lost"}),
    (TCP, 15, "server", set()),
    (TCP, 15, "standby", {"wrong_port_delivery", "allowed_packet_lost"})])
def test_only_datagrams_follow_a_claim(protocol: int, time: float, receiver: str | None,
                                       expected_violations: set[str]) -> None:
    record, flow = make_record(), find_flow(Mechanism.CLAIM, protocol)
    assert flow.pair.standby
    record.port_numbers |= {pair.standby.port_id: STANDBY_PORT_NUMBER for pair in PLAN.pairs if pair.standby}
    record.calls.append(make_call("edit", EDIT_TIME + 0.3, epoch=303, key="claim", gate=flow.pair.gate,
                                  state={"allowed": True, "replicas": [0, 0]}))
    get_call(record, "history")["epochs"].append(303)
    add_packet(record, flow, 1, kind=Kind.OPEN)
    add_packet(record, flow, 2)
    fields = {"port_number": STANDBY_PORT_NUMBER, "host": flow.pair.standby.hosts[0]} if receiver == "standby" else {}
    add_packet(record, flow, time, receiver is not None, Kind.DATA, **fields)
    assert set(check_record(record, Allowances()).violations) == expected_violations
