"""Shows that each check of external connections can fail, and that a gateway's fault excuses only its failover."""
from typing import Any

import pytest

from tests.e2e.support.external_history import (ALLOWED_PORT, FORBIDDEN_PORT, TOGGLED_PORT, WRONG_TRANSLATION, Edit,
                                                ExternalHistory, Observation)

from .checker import check_record
from .record import Fault
from .report import Allowances
from .test_checker import make_record

ADDRESS = "203.0.113.250"
MISDELIVERED, LOST = "external_packet_misdelivered", "allowed_packet_lost"


def make_packet(send_time: float, is_delivered: bool = True, **fields: Any) -> Observation:
    """By default, of a connection from the outside that was opened at 1 s."""
    return Observation("tcp", "outside", "a1", "", ALLOWED_PORT, 1, 1.01, True, False, send_time,
                       send_time + 0.01 if is_delivered else None, "")._replace(**fields)


def make_open(send_time: float, server: str, delay: float = 0.01) -> Observation:
    """Returns a SYN to ADDRESS, which is lost if `server` is empty."""
    receive_time = send_time + delay if server else None
    return make_packet(send_time, server=server, moving_address=ADDRESS, open_time=send_time, accept_time=receive_time,
                       is_opening=True, receive_time=receive_time)


def list_violations(packet: Observation, *faults: Fault, reassignment_time: float = 200) -> list[str]:
    """TOGGLED_PORT is denied at 10 s. ADDRESS moves from a1 to a2 at 10 s, is released at 15 s, and goes to b1."""
    record = make_record()
    record.nodes += [{"name": f"gateway-{index}", "role": "gateway"} for index in range(2)]
    record.faults += faults
    names = ("a1", "a2", "b1")
    record.external_history = ExternalHistory(
        packets=[make_packet(2), make_packet(2, False, dst_port=FORBIDDEN_PORT), packet],
        toggles=[Edit("allowed", 0, 0, 0), Edit("", 10, 10.1, 10.1)],
        assignments={ADDRESS: [Edit(name, time, time + 0.1, time + 0.1) for name, time in (
            ("a1", 0), ("a2", 10), ("", 15), ("b1", reassignment_time))]},
        projects={name: name[0] for name in names}, ports={name: name for name in names},
        bindings={name: [Edit("host-0", 0, 0, 0)] for name in names})
    return list(check_record(record, Allowances()).violations)


@pytest.mark.parametrize("packet, violations", [
    (make_packet(5), []),
    (make_packet(5, False), [LOST]),
    (make_packet(5, dst_port=FORBIDDEN_PORT), [MISDELIVERED]),
    (make_packet(5, defect=WRONG_TRANSLATION), [MISDELIVERED]),
    (make_packet(5, False, dst_port=TOGGLED_PORT), [LOST]),
    (make_packet(10.05, dst_port=TOGGLED_PORT), []),
    (make_packet(10.2, dst_port=TOGGLED_PORT), [MISDELIVERED]),
    (make_open(11, "a2"), []),
    (make_open(11, ""), [LOST]),
    (make_open(11, "a1"), [MISDELIVERED]),
    (make_packet(11, moving_address=ADDRESS), [MISDELIVERED]),
    (make_open(16, ""), []),
    (make_open(16, "a2"), [MISDELIVERED]),
    (make_open(201, "b1"), []),
    (make_open(12, "b1", delay=190), [MISDELIVERED]),
])
def test_each_packet_is_judged_by_the_edits(packet: Observation, violations: list[str]) -> None:
    assert list_violations(packet) == violations


def test_a_short_quarantine_is_a_violation() -> None:
    assert list_violations(make_packet(5), reassignment_time=194) == ["quarantine_cut_short"]


@pytest.mark.parametrize("loss_time, faults, is_excused", [
    (20.2, [("kill", "gateway-0")], True),
    (23, [("kill", "gateway-0")], False),
    (23, [("kill", "gateway-0"), ("pause", "gateway-1")], True),
    (20.2, [("restart", "gateway-0"), ("restart", "gateway-1")], False),
    (23, [("cut_off", "gateway-0"), ("cut_off", "gateway-1")], False),
    (23, [("cut_off", "switch-0")], False),
    (23, [("cut_off", "switch-0"), ("cut_off", "gateway-0"), ("kill", "gateway-1")], True),
])
def test_only_documented_faults_excuse_a_loss(loss_time: float, faults: list[tuple[str, str]],
                                              is_excused: bool) -> None:
    violations = list_violations(make_packet(loss_time, False), *(Fault(kind, [name], 20, 26) for kind, name in faults))
    assert violations == [LOST] * (not is_excused)


def test_a_cut_off_host_must_refuse_an_open_from_the_outside() -> None:
    packet = make_packet(23, open_time=23, is_opening=True)
    assert list_violations(packet, Fault("cut_off", ["switch-0"], 20, 26)) == ["cut_off_host_admitted"]
