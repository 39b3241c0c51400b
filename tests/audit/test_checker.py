"""Shows that each check can fail: a correct synthetic record passes, and each doctored copy has its violation."""
from collections.abc import Callable
from typing import Any

import pytest

from .checker import check_record
from .packets import Kind, Marker
from .plan import CLIENT, FORBIDDEN_PORT, SERVER, TCP, Flow, Mechanism, Parameters, Plan
from .record import Fault, Json, Packet, PacketLog, Record
from .report import Allowances
from .traffic_checks import DELIVERED_IN_DELAYED_RESTORE, DELIVERED_WITHOUT_COPY, LOST_WITHOUT_COPY

DURATION = 30
EDIT_TIME = 10
PLAN = Plan(Parameters(seed=1, host_count=6, start_time=0, duration=DURATION))


def find_flow(mechanism: Mechanism, protocol: int = TCP) -> Flow:
    return next(flow for flow in PLAN.flows if flow.pair.mechanism is mechanism and flow.protocol == protocol
                and not flow.reuses_tuple
                and flow.pair.vms[CLIENT].hosts[0] != flow.pair.vms[SERVER].hosts[0])


STABLE_FLOW = find_flow(Mechanism.NONE)
DENIED_FLOW = find_flow(Mechanism.ALLOW_RULE)
MIGRATED_FLOW = find_flow(Mechanism.MIGRATION)
FORBIDDEN_FLOW = next(flow for flow in PLAN.flows if flow.server_port == FORBIDDEN_PORT)
REVERSED_FLOWS = {flow.pair.allows_opposite_direction: flow for flow in PLAN.flows
                  if flow.initiator == SERVER and flow.pair.mechanism is Mechanism.ALLOW_RULE}
CLIENT_SWITCH, SERVER_SWITCH = (f"switch-{vm.hosts[0]}" for vm in STABLE_FLOW.pair.vms)


def add_packet(record: Record, flow: Flow, time: float, is_delivered: bool = True, kind: Kind = Kind.DATA,
               **received_fields: Any) -> None:
    source, destination = flow.pair.vms
    marker = Marker(flow.index, CLIENT, kind, source.hosts[0], int(time * 1e6))
    log = record.packet_logs[0]
    log.sent.append(Packet(time, source.hosts[0], record.port_numbers[source.port_id], 0, marker))
    if is_delivered:
        packet = Packet(time + 0.001, destination.hosts[0], record.port_numbers[destination.port_id], 0, marker)
        log.received.append(packet._replace(**received_fields))


def make_call(call_type: str, time: float, **fields: object) -> Json:
    return {"type": call_type, "path": "", "start": time, "end": time + 0.01, "status": 200, "failed_attempts": [],
            "response": {}, "tenant": 0, **fields}


def make_record() -> Record:
    nodes = [{"name": f"{role}-{number}", "role": role, "machine": "local", "host_id": f"host-{number}"}
             for role, count in (("etcd", 3), ("controller", 3), ("relay", 3), ("switch", 6))
             for number in range(count)]
    calls = [make_call("write", tick / 2, epoch=100 + 10 * tick, key=str(tick), value=str(tick))
             for tick in range(2 * DURATION)]
    calls += [
        make_call("edit", EDIT_TIME + 0.1, epoch=301, key="deny", gate=DENIED_FLOW.pair.gate,
                  state={"allowed": False, "replicas": [0, 0]}),
        make_call("edit", EDIT_TIME + 0.2, epoch=302, key="migrate", gate=MIGRATED_FLOW.pair.gate,
                  state={"allowed": True, "replicas": [0, 1]}),
        make_call("wait", EDIT_TIME + 0.3, epoch=301,
                  response={"host_count": 2, "enforced_host_count": 2, "pending_hosts": [], "fenced_hosts": []}),
        make_call("read", 1.1, setup_epoch=1, response={"security_group": {"epoch": 120, "description": "2"}}),
        make_call("replay", 5, epoch=120, key="2", replayed=True),
        make_call("invalid", 5, status=409, expected_status=409),
    ]
    epochs = [call["epoch"] for call in calls if call["type"] in ("edit", "write")]
    calls += [{"type": "history", "tenant": tenant, "epochs": [] if tenant else epochs, "oldest_epoch": 0}
              for tenant in range(PLAN.tenant_count)]
    port_numbers = {vm.port_id: 2 * pair.index + side for pair in PLAN.pairs for side, vm in enumerate(pair.vms)}
    log = PacketLog(hosts=list(range(6)), ticks=[tick / 10 for tick in range(10 * DURATION)])
    record = Record(PLAN, nodes, port_numbers, calls, [], [log])
    for flow in (STABLE_FLOW, DENIED_FLOW):
        add_packet(record, flow, 1, kind=Kind.OPEN)
        add_packet(record, flow, 5)
    add_packet(record, DENIED_FLOW, 15, is_delivered=False)
    return record


def get_call(record: Record, call_type: str) -> Json:
    return next(call for call in record.calls if call["type"] == call_type)


def admit_while_cut_off(record: Record) -> None:
    record.faults.append(Fault("cut_off", [CLIENT_SWITCH], 20, 25))
    add_packet(record, PLAN.flows[STABLE_FLOW.index + 1], 23, kind=Kind.OPEN)


def remove_writes(record: Record) -> None:
    del record.calls[40:46]
    del get_call(record, "history")["epochs"][40:46]


def list_violations(record: Record) -> list[str]:
    return list(check_record(record, Allowances()).violations)


def get_excuse_counts(record: Record, prefix: str) -> dict[str, int]:
    counts = check_record(record, Allowances()).counts
    return {name: count for name, count in counts.items() if name.startswith(prefix) and count}


def test_correct_record_passes() -> None:
    assert list_violations(make_record()) == []


@pytest.mark.parametrize("violation, doctor_record", [
    ("denied_packet_delivered", lambda record: add_packet(record, DENIED_FLOW, EDIT_TIME + 2.2)),
    ("denied_packet_delivered", lambda record: add_packet(record, DENIED_FLOW, EDIT_TIME + 0.4)),  # After the wait.
    ("forbidden_packet_delivered", lambda record: add_packet(record, FORBIDDEN_FLOW, 5)),
    ("allowed_packet_lost", lambda record: add_packet(record, STABLE_FLOW, 20, is_delivered=False)),
    ("forbidden_packet_delivered", lambda record: add_packet(record, REVERSED_FLOWS[False], 5)),
    ("allowed_packet_lost", lambda record: add_packet(record, REVERSED_FLOWS[True], 20, False, Kind.OPEN)),
    ("cut_off_host_admitted", admit_while_cut_off),
    ("old_binding_used", lambda record: add_packet(record, MIGRATED_FLOW, 20)),
    ("wrong_port_delivery", lambda record: add_packet(record, STABLE_FLOW, 20, port_number=999)),
    ("unsent_packet_delivered", lambda record: add_packet(record, STABLE_FLOW, 20, crc=1)),
    ("spoofed_packet_delivered", lambda record: add_packet(record, STABLE_FLOW, 20, kind=Kind.SPOOFED)),
    ("unexpected_status", lambda record: get_call(record, "invalid").update(status=200)),
    ("epoch_reused", lambda record: get_call(record, "edit").update(epoch=300)),
    ("epoch_out_of_order", lambda record: get_call(record, "edit").update(epoch=299)),
    ("stale_read", lambda record: get_call(record, "read").update(start=2, end=2.1)),
    ("read_of_unwritten_value", lambda record: get_call(record, "read").update(start=0.6, end=0.7)),
    ("read_of_unwritten_value",
     lambda record: get_call(record, "read")["response"]["security_group"].update(description="other")),
    ("replay_differs", lambda record: get_call(record, "replay").update(epoch=121)),
    ("acknowledged_edit_lost", lambda record: get_call(record, "history")["epochs"].pop()),
    ("unacknowledged_edit_stored", lambda record: get_call(record, "history")["epochs"].append(121)),
    ("wait_returned_early", lambda record: get_call(record, "wait")["response"].update(enforced_host_count=1)),
    ("reachable_host_fenced", lambda record: get_call(record, "wait")["response"].update(fenced_hosts=["host-0"])),
    ("wait_too_long", lambda record: get_call(record, "wait").update(end=EDIT_TIME + 5)),
    ("edits_unavailable", remove_writes),
    ("record_incomplete", lambda record: record.packet_logs[0].hosts.pop()),
])
def test_doctored_record_fails(violation: str, doctor_record: Callable[[Record], object]) -> None:
    record = make_record()
    doctor_record(record)
    assert violation in list_violations(record)


@pytest.mark.parametrize("kind, nodes, loss_time, is_excused", [
    ("kill", [CLIENT_SWITCH], 21, True),
    ("kill", [CLIENT_SWITCH], 24.1, False),
    ("wipe", [CLIENT_SWITCH, SERVER_SWITCH], 25, False),
    ("wipe", [f"switch-{number}" for number in range(6)], 25, True),
    ("clock_step", [CLIENT_SWITCH, SERVER_SWITCH], 21, False),
    ("cut_off", [CLIENT_SWITCH], 21, False),
    ("cut_off", [CLIENT_SWITCH, SERVER_SWITCH], 21, True),
    ("kill", ["etcd-0", "etcd-1", "etcd-2", "controller-0", "controller-1", "controller-2", "relay-0"], 21, False),
    ("kill", ["relay-0", "relay-1"], 21, False),
    ("kill", ["relay-0", "relay-1", "etcd-0", "etcd-1"], 21, True),
])
def test_failure_table(kind: str, nodes: list[str], loss_time: float, is_excused: bool) -> None:
    record = make_record()
    record.faults.append(Fault(kind, nodes, 20, 22))
    add_packet(record, STABLE_FLOW, loss_time, is_delivered=False)
    assert list_violations(record) == ([] if is_excused else ["allowed_packet_lost"])


def test_no_fault_excuses_a_denied_packet() -> None:
    record = make_record()
    record.faults.append(Fault("wipe", [node["name"] for node in record.nodes], 9, 22))
    add_packet(record, DENIED_FLOW, 20)
    assert list_violations(record) == ["denied_packet_delivered"]


def test_excused_loss_is_counted() -> None:
    record = make_record()
    record.faults.append(Fault("wipe", [f"switch-{number}" for number in range(6)], 20, 22))
    add_packet(record, STABLE_FLOW, 25, is_delivered=False)
    add_packet(record, STABLE_FLOW, 26)
    assert get_excuse_counts(record, "excused") == {LOST_WITHOUT_COPY: 1}


@pytest.mark.parametrize("end_count, is_exact, open_time, delivery_time, other_faults, excuse", [
    (2, False, 1, 16.5, [], None),
    (2, True, 1, 16.5, [], None),
    (2, False, 1, 20, 4 * [("old_files", 14, 16)], DELIVERED_WITHOUT_COPY),
    (1, True, 1, 16.5, [], None),
    (1, True, 1, 16.5, [("pause", 15, 18)], DELIVERED_IN_DELAYED_RESTORE),
    (1, False, 1, 16.5, [("pause", 15, 18)], None),
    (1, True, 1, 17.1, [("pause", 15, 18)], None),
    (1, True, 16.3, 16.5, [("pause", 15, 18)], None),
    (1, True, 1, 16.5, [("pause", 14, 15.4)], None),
    (1, True, 1, 16.5, [("pause", 16.6, 18)], None),
    (1, True, 1, 16.5, [("cut_off", 15, 18)], None),
])
def test_collision_is_excused_only_without_a_current_copy(
        end_count: int, is_exact: bool, open_time: float, delivery_time: float,
        other_faults: list[tuple[str, float, float]], excuse: str | None) -> None:
    """The flow's `end_count` switches get old files from 14 to 16 s. Each of `other_faults` affects another switch."""
    flow = next(flow for flow in PLAN.flows
                if flow.collides and flow.initiator == CLIENT and flow.is_exact_collision == is_exact
                and len({vm.hosts[0] for vm in flow.pair.vms}) == end_count)
    record = make_record()
    get_call(record, "edit")["gate"] = flow.pair.gate
    end_hosts = {vm.hosts[0] for vm in flow.pair.vms}
    record.faults.append(Fault("old_files", [f"switch-{host}" for host in end_hosts], 14, 16))
    for host, (kind, start, end) in zip(set(range(6)) - end_hosts, other_faults):
        record.faults.append(Fault(kind, [f"switch-{host}"], start, end))
    add_packet(record, flow, open_time, kind=Kind.OPEN)
    add_packet(record, flow, delivery_time)
    assert list_violations(record) == ([] if excuse else ["denied_packet_delivered"])
    assert get_excuse_counts(record, "excused: denied") == ({excuse: 1} if excuse else {})
