"""Shows that each check can fail: a correct synthetic record passes, and each doctored copy has its violation."""
from collections.abc import Callable
from typing import Any

import pytest

from .checker import check_record
from .connection_state import list_holder_shortages
from .failure_table import FailureTable
from .packets import Kind, Marker, decrement_hop_limit
from .plan import (CLIENT, FORBIDDEN_PORT, REUSED_UDP_CLIENT_PORT, SERVER, TCP, UDP, Flow, Mechanism, Parameters, Plan,
                   Variant)
from .record import Fault, Json, Packet, PacketLog, Record
from .report import Allowances
from .traffic_checks import NO_ENTRY, REPLACED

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
                  if flow.initiator == SERVER and flow.protocol == TCP and flow.pair.mechanism is Mechanism.ALLOW_RULE}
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


def list_holders(*hosts: int) -> list[int]:
    return [holder for holder in range(6) if holder not in hosts][:3]


def make_host_poll(*excluded_hosts: int) -> Json:
    holders = {f"host-{host}": [f"host-{holder}" for holder in list_holders(host, *excluded_hosts)]
               for host in range(6)}
    return make_call("hosts", 0, response={"holders": holders, "max_connection_count": 0})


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
        make_host_poll(),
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


def list_findings(record: Record) -> list[str]:
    """Returns the violations, and the excuses that were used."""
    report = check_record(record, Allowances())
    return [*report.violations, *report.excuses]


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
    ("holders_abandoned", lambda record: record.calls.append(make_host_poll(0, 1, 2, 3))),
    ("record_incomplete", lambda record: record.packet_logs[0].hosts.pop()),
])
def test_doctored_record_fails(violation: str, doctor_record: Callable[[Record], object]) -> None:
    record = make_record()
    doctor_record(record)
    assert violation in list_violations(record)


@pytest.mark.parametrize("kind, nodes, loss_time, is_excused", [
    ("kill", [CLIENT_SWITCH], 21, True),
    ("kill", [CLIENT_SWITCH], 24.1, False),
    ("restart", [CLIENT_SWITCH, SERVER_SWITCH], 21, False),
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


def make_wiped_record(protocol: int, end_count: int, open_time: float,
                      holder_faults: list[str]) -> tuple[Record, Flow]:
    """The flow's `end_count` switches are wiped from 14 to 16 s. So are holders, or else they are paused until 25 s."""
    flow = next(flow for flow in PLAN.flows
                if flow.protocol == protocol and not flow.reuses_tuple and flow.pair.allows_opposite_direction
                and flow.pair not in (DENIED_FLOW.pair, STABLE_FLOW.pair) and not flow.pair.migrates
                and len({vm.hosts[0] for vm in flow.pair.vms}) == end_count)
    record = make_record()
    end_hosts = {vm.hosts[0] for vm in flow.pair.vms}
    get_call(record, "hosts").update(make_host_poll(*end_hosts))
    record.faults.append(Fault("wipe", [f"switch-{host}" for host in end_hosts], 14, 16))
    for holder, kind in zip(list_holders(*end_hosts), holder_faults):
        record.faults.append(Fault(kind, [f"switch-{holder}"], 14, 16 if kind == "wipe" else 25))
    add_packet(record, flow, open_time, kind=Kind.OPEN)
    add_packet(record, flow, open_time + 0.002)
    return record, flow


@pytest.mark.parametrize("protocol", [TCP, UDP])
@pytest.mark.parametrize("end_count, open_time, holder_faults, is_lost", [
    (2, 1, [], False),
    (2, 1, ["wipe", "wipe"], False),
    (2, 1, ["wipe", "wipe", "pause"], False),
    (2, 1, ["wipe", "wipe", "wipe"], True),
    (2, 13.7, [], False),
    (2, 13.99, [], True),
    (2, 17, ["wipe", "wipe", "wipe"], False),
    (1, 13.99, [], False),
    (1, 13.99, ["wipe"], False),
    (1, 13.99, ["wipe", "wipe"], True),
])
def test_only_the_loss_of_every_copy_is_excused(protocol: int, end_count: int, open_time: float,
                                                holder_faults: list[str], is_lost: bool) -> None:
    record, flow = make_wiped_record(protocol, end_count, open_time, holder_faults)
    add_packet(record, flow, 27.5, is_delivered=False)
    assert list_findings(record) == [f"loss, {NO_ENTRY}" if is_lost else "allowed_packet_lost"]

    record, flow = make_wiped_record(protocol, end_count, open_time, holder_faults)
    record.calls.append(make_call("edit", 20.1, epoch=501, key="revoke", gate=flow.pair.gate, tenant=None,
                                  state={"allowed": False, "replicas": [0, 0]}))
    add_packet(record, flow, 27.5)
    assert list_findings(record) == [
        f"delivery, {NO_ENTRY}" if is_lost and protocol == UDP else "denied_packet_delivered"]


@pytest.mark.parametrize("silent_count, kind, loss_time, is_excused", [
    (0, Kind.OPEN, 18.2, False),
    (1, Kind.OPEN, 18.2, True),
    (1, Kind.OPEN, 19, False),
    (2, Kind.OPEN, 24, True),
    (2, Kind.DATA, 19, False),
    (3, Kind.DATA, 24, True),
    (3, Kind.OPEN, 27.5, False),
])
def test_restore_waits_for_silent_holders(silent_count: int, kind: Kind, loss_time: float, is_excused: bool) -> None:
    record, flow = make_wiped_record(TCP, 2, 1, ["pause"] * silent_count)
    add_packet(record, flow, loss_time, False, kind)
    assert list_findings(record) == ["loss, restore with a silent holder" if is_excused else "allowed_packet_lost"]


@pytest.mark.parametrize("kind, finding", [(Kind.OPEN, "denied_packet_delivered"),
                                           (Kind.ACCEPT, f"delivery, {REPLACED}")])
def test_only_an_answered_syn_replaces_a_connection(kind: Kind, finding: str) -> None:
    flow = next(flow for flow in PLAN.flows if flow.collides and flow.initiator == CLIENT and flow.start_time < 1)
    record = make_record()
    get_call(record, "edit")["gate"] = flow.pair.gate
    del record.packet_logs[0].sent[-1]
    add_packet(record, flow, 15, is_delivered=False)
    add_packet(record, PLAN.flows[flow.index + 1], 19, kind=kind)
    add_packet(record, flow, 20)
    assert list_findings(record) == [finding]


@pytest.mark.parametrize("old_open_time, handshake_replica, kind, is_wiped, is_admission", [
    (1, 1, Kind.DATA, False, False),
    (1, 1, Kind.OPEN, False, True),
    (1, 1, Kind.ACCEPT, False, True),
    (1, 1, Kind.DATA, True, True),
    (1, 0, Kind.DATA, False, True),
    (1, None, Kind.DATA, False, True),
    (8, 1, Kind.DATA, False, True),
    (None, 1, Kind.DATA, False, True),
])
def test_cut_off_former_host_may_use_only_an_older_entry(old_open_time: float | None, handshake_replica: int | None,
                                                         kind: Kind, is_wiped: bool, is_admission: bool) -> None:
    old_flow, flow = next((old_flow, flow) for old_flow, flow in zip(PLAN.flows, PLAN.flows[1:])
                          if flow.pair.mechanism is Mechanism.MIGRATION and flow.initiator == CLIENT
                          and old_flow.client_port == flow.client_port
                          and flow.pair.vms[CLIENT].hosts[0] != flow.pair.vms[SERVER].hosts[0])
    hosts = flow.pair.vms[SERVER].hosts
    record = make_record()
    next(call for call in record.calls if call.get("key") == "migrate")["gate"] = flow.pair.gate
    record.faults.append(Fault("cut_off", [f"switch-{hosts[0]}"], 5, 15))
    if is_wiped:
        record.faults.append(Fault("wipe", [f"switch-{hosts[0]}"], 6, 7))
    if old_open_time is not None:
        add_packet(record, old_flow, old_open_time, False, Kind.ACCEPT)
    if handshake_replica is not None:
        add_packet(record, flow, EDIT_TIME + 0.5, kind=Kind.ACCEPT, host=hosts[handshake_replica])
    add_packet(record, flow, EDIT_TIME + 0.6, kind=kind)
    assert ("cut_off_host_admitted" in list_violations(record)) == is_admission


@pytest.mark.parametrize("kind, loss_time, is_excused", [
    ("kill", 19.9, True), ("kill", 20.005, True), ("kill", 20.02, False), ("kill", 21.1, False), ("stop", 20.5, True)])
def test_short_kill_excuses_only_packets_that_were_read(kind: str, loss_time: float, is_excused: bool) -> None:
    record = make_record()
    record.faults.append(Fault(kind, [CLIENT_SWITCH], 20, 21, slack=0.01))
    add_packet(record, STABLE_FLOW, loss_time, is_delivered=False)
    assert list_violations(record) == ([] if is_excused else ["allowed_packet_lost"])


@pytest.mark.parametrize("flow, relay_fault_end, is_required", [
    (DENIED_FLOW, 10, False), (DENIED_FLOW, 9.4, True), (DENIED_FLOW, None, True), (STABLE_FLOW, 10, True)])
def test_packet_that_waits_for_a_first_lease_may_meet_a_deny(flow: Flow, relay_fault_end: float | None,
                                                             is_required: bool) -> None:
    record = make_record()
    record.faults.append(Fault("kill", [f"switch-{flow.pair.vms[SERVER].hosts[0]}"], 9, 9.2, slack=0.01))
    if relay_fault_end:
        record.faults.append(Fault("pause", ["relay-0"], 9, relay_fault_end))
    add_packet(record, flow, 9.1, is_delivered=False)
    assert list_violations(record) == ["allowed_packet_lost"] * is_required


def add_deletion(record: Record, flow: Flow, time: float, is_complete: bool) -> None:
    record.calls.append(make_call("deletion", time, tenant=flow.pair.tenant, client_port=flow.client_port,
                                  response={"unanswered_hosts": [] if is_complete else [{"host_id": "host-0"}]}))


@pytest.mark.parametrize("is_complete, send_time, is_delivered, violations", [
    (True, 19, False, ["allowed_packet_lost"]),
    (True, 20.1, False, []),
    (True, 20.1, True, ["deleted_connection_passed"]),
    (False, 20.1, True, []),
])
def test_deleted_connection_passes_nothing(is_complete: bool, send_time: float, is_delivered: bool,
                                           violations: list[str]) -> None:
    flow = next(flow for flow in PLAN.flows if flow.pair is STABLE_FLOW.pair and flow.variant is Variant.DELETED)
    record = make_record()
    add_packet(record, flow, 5)
    add_deletion(record, flow, 20, is_complete)
    add_packet(record, flow, send_time, is_delivered)
    assert list_violations(record) == violations


@pytest.mark.parametrize("is_complete", [False, True])
def test_deleted_udp_tuple_is_judged_as_new(is_complete: bool) -> None:
    flow = next(flow for flow in PLAN.flows if flow.pair is STABLE_FLOW.pair and flow.reuses_tuple
                and flow.protocol == UDP and flow.initiator == CLIENT)
    record = make_record()
    add_deletion(record, flow, flow.start_time - 1, is_complete)
    add_packet(record, flow, flow.start_time, False, Kind.OPEN)
    assert list_violations(record) == ["allowed_packet_lost"] * is_complete


@pytest.mark.parametrize("stall_seconds, violations", [(0.5, ["allowed_packet_lost"]), (1.5, [])])
def test_datagram_that_may_follow_its_deletion_is_not_judged(stall_seconds: float, violations: list[str]) -> None:
    flow = next(flow for flow in PLAN.flows if flow.pair is STABLE_FLOW.pair and flow.reuses_tuple
                and flow.protocol == UDP and flow.initiator == CLIENT)
    record, send_time = make_record(), flow.end_time - 0.1
    for deletion_time in (flow.start_time - 1, flow.end_time + 1):
        add_deletion(record, flow, deletion_time, True)
    add_packet(record, flow, send_time, False, Kind.OPEN)
    record.packet_logs[0].ticks = [tick / 10 for tick in range(20 * DURATION)
                                   if not send_time < tick / 10 < send_time + stall_seconds]
    assert list_violations(record) == violations


@pytest.mark.parametrize("is_denied", [False, True])
def test_flow_after_a_stalled_recorders_datagram_is_judged_where_both_directions_agree(is_denied: bool) -> None:
    first, second = next(
        flows[:2] for pair in PLAN.pairs if pair.mechanism is Mechanism.ALLOW_RULE and pair is not DENIED_FLOW.pair
        and pair.allows_opposite_direction != is_denied
        and len(flows := [flow for flow in PLAN.flows
                          if flow.pair is pair and flow.client_port == REUSED_UDP_CLIENT_PORT]) > 1)
    record, send_time = make_record(), first.end_time - 0.1
    if is_denied:
        record.calls.append(make_call("edit", 0.1, epoch=101, key="early", gate=first.pair.gate,
                                      state={"allowed": False, "replicas": [0, 0]}))
        get_call(record, "history")["epochs"].append(101)
    for deletion_time in (first.start_time - 1, first.end_time + 1):
        add_deletion(record, first, deletion_time, True)
    add_packet(record, first, send_time, False, Kind.OPEN)
    add_packet(record, second, second.start_time + 0.1, is_denied, Kind.OPEN)
    record.packet_logs[0].ticks = [tick / 10 for tick in range(20 * DURATION)
                                   if not send_time < tick / 10 < send_time + 1.5]
    assert list_violations(record) == ["denied_packet_delivered" if is_denied else "allowed_packet_lost"]


@pytest.mark.parametrize("is_delivered, violations", [(False, []), (True, ["denied_packet_delivered"])])
def test_a_removed_route_also_denies_what_the_server_opens(is_delivered: bool, violations: list[str]) -> None:
    flow = next(flow for flow in PLAN.flows
                if flow.pair.is_routed and flow.pair.allows_opposite_direction and flow.initiator == SERVER)
    record = make_record()
    record.calls.append(make_call("edit", 0.1, epoch=101, key="route", gate=flow.pair.gate,
                                  state={"allowed": False, "replicas": [0, 0]}))
    get_call(record, "history")["epochs"].append(101)
    add_packet(record, flow, 20, is_delivered, Kind.ACCEPT if is_delivered else Kind.OPEN)
    assert list_violations(record) == violations


@pytest.mark.parametrize("kind, send_time, is_unsent", [
    ("power_loss", 31, False), ("power_loss", 29, True), ("power_loss", 33, True), ("wipe", 31, True)])
def test_power_loss_may_truncate_a_log(kind: str, send_time: float, is_unsent: bool) -> None:
    record = make_record()
    record.faults.append(Fault(kind, [CLIENT_SWITCH], 32, 35))
    add_packet(record, STABLE_FLOW, send_time)
    del record.packet_logs[0].sent[-1]
    assert list_violations(record) == ["unsent_packet_delivered"] * is_unsent


def test_host_keeps_its_holders_while_all_others_are_down() -> None:
    record = make_record()
    record.faults.append(Fault("kill", [f"switch-{index}" for index in range(1, 6)], 20, 25))
    record.calls.append(make_host_poll() | {"start": 22, "end": 22.1})
    record.calls[-1]["response"]["holders"]["host-0"] = []
    assert list_violations(record) == ["holders_abandoned"]


@pytest.mark.parametrize("kind, failed_count, is_same_host, is_excused", [
    ("kill", 4, True, True), ("kill", 3, True, False), ("cut_off", 4, True, False), ("kill", 4, False, False)])
def test_open_within_a_host_waits_for_two_other_switches(kind: str, failed_count: int, is_same_host: bool,
                                                         is_excused: bool) -> None:
    flow = STABLE_FLOW if not is_same_host else next(
        flow for flow in PLAN.flows if flow.pair.mechanism is Mechanism.NONE and flow.protocol == TCP
        and not flow.reuses_tuple and flow.pair.vms[CLIENT].hosts == flow.pair.vms[SERVER].hosts)
    others = [f"switch-{host}" for host in range(6) if all(host not in vm.hosts for vm in flow.pair.vms)]
    record = make_record()
    record.faults.append(Fault(kind, others[:failed_count], 20, 25))
    add_packet(record, flow, 22, False, Kind.ACCEPT)
    assert list_violations(record) == ["allowed_packet_lost"] * (not is_excused)


@pytest.mark.parametrize("host_count, failed_count, is_excused", [
    (3, 1, False), (3, 2, True), (4, 2, False), (4, 3, True), (5, 2, False), (5, 3, True)])
def test_small_cluster_needs_only_one_other_switch(host_count: int, failed_count: int, is_excused: bool) -> None:
    plan = Plan(Parameters(seed=1, host_count=host_count, start_time=0, duration=DURATION))
    fault = Fault("kill", [f"switch-{1 + index}" for index in range(failed_count)], 20, 25)
    table = FailureTable(Record(plan, make_record().nodes, {}, [], [fault], []), Allowances())
    assert bool(list_holder_shortages(table, host=0)) == is_excused


def test_routed_header_may_have_a_checksum_of_zero() -> None:
    header = bytes.fromhex("4500002c 02b90003 4011feff 0a006502 0a010003")
    assert decrement_hop_limit(header)[8:12] == bytes.fromhex("3f110000")
