"""`epochwall bench` against real processes: it passes on the real system and fails on broken ones."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.programs import BUILD_DIRECTORY, REPOSITORY, run_epochwall

# Light enough for two cores. The limits on timing are loose because only the promises are under test.
WORKLOAD: Json = {
    "duration_s": 6, "host_count": 4, "vm_count": 60, "tenant_count": 6,
    "identical_address_share": 1, "ipv6_share": 0.3, "allow_opposite_direction": True,
    "featured_tenants": [{"name": "large", "vm_count": 16, "host_count": 4}],
    "revocable_groups": [{"name": "partners", "tenants": ["large"], "other_tenant_count": 1}],
    "traffic": [
        {"connection_count": 2000, "pair_count": 60, "packets_per_second": 600, "idle_share": 0.5,
         "packet_bytes": [64, 1300], "stray_share": 0.02, "spoofed_share": 0.02},
        {"protocol": "udp", "connection_count": 200, "pair_count": 20, "packets_per_second": 200},
        {"new_connections_per_second": 60, "tuple_reuse": True},
        {"protocol": "icmp", "new_connections_per_second": 10},
        {"new_connections_per_second": 20, "denied": True},
    ],
    "edits": {"edits_per_second": 30, "probe_interval_ms": 5, "measured": [{"edits_per_second": 2}]},
    "events": [{"type": "revoke_group", "group": "partners", "at_s": 0.5, "duration_s": 5},
               {"type": "replace_vms", "at_s": 1, "count": 2}],
    "setup_connections_per_second": 4000, "host_tick_ms": 10, "min_offered_share": 0.5, "recovery_limit_s": 4,
}
CUT_OFF = {"faults": [{"type": "cut_off", "role": "switch", "count": 2, "at_s": 0, "duration_s": 5.5}]}
# A dead switch's sockets keep its packets for 2 s, so only a longer outage is certain to lose some.
LOSSY_OUTAGE = {"at_s": 2, "duration_s": 2.5}
TUNNEL_LOSS = {"type": "lose_packets", "role": "switch", "count": 4, "loss_share": 0.05, "at_s": 0, "duration_s": 6}
NO_VIOLATIONS = {"P1": 0, "P2": 0, "P3": 0, "P4": 0}

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="user namespaces may be disabled, so partitions need root")


def write_workload(directory: Path, changes: Json) -> Path:
    path = directory / "workload.json"
    path.write_text(json.dumps({**WORKLOAD, **changes}))
    return path


def run_bench(directory: Path, changes: Json, *arguments: object, build_directory: Path = BUILD_DIRECTORY,
              mutant: str = "") -> Json:
    """Return the report, after checking that the exit code and the summary agree with it."""
    report_path = directory / "report.json"
    result = run_epochwall("bench", "--workload", write_workload(directory, changes), "--report", report_path,
                           *arguments, check=False, build_directory=build_directory,
                           environment={"TMPDIR": str(directory), "EPOCHWALL_MUTANT": mutant})
    assert "violations" in result.stdout, result.stderr
    report = json.loads(report_path.read_text())
    assert result.returncode == (0 if report["passed"] else 1)
    assert ("PASSED" in result.stdout) == report["passed"]
    assert not list(directory.glob("epochwall-bench-*"))
    return report


def test_passes_with_faults_and_reports_figures(tmp_path: Path) -> None:
    report = run_bench(tmp_path, {"faults": [{"type": "wipe", "role": "switch", **LOSSY_OUTAGE},
                                             {"type": "kill", "active_controller": True, "at_s": 3, "duration_s": 1}]})
    assert report["failures"] == []
    assert report["violations"] == NO_VIOLATIONS
    assert report["edits"]["acknowledged_count"] == report["edits"]["planned_count"] > 100
    assert report["enforcement"]["by_width"]["1-9"]["last_old_verdict"]["count"] > 0
    packets = report["traffic"]["packets"]
    assert packets["must_deliver"] > 2000 and packets["must_drop"] > 50 and packets["lost_in_fault_windows"] > 0
    assert [fault["node_count"] for fault in report["faults"]] == [1, 1]
    assert {"etcd", "controller", "relay", "switch", "host"} <= set(report["resources"])
    [machine] = report["machines"].values()
    assert machine["restarted_switch_count"] == 1
    assert machine["missing_before_switches"] == machine["missing_after_switches"] == 0 < machine["vm_sent_count"]
    assert report["outcome"] == "no_loss"
    assert report["floor"]["lost_count"] == 0 < report["floor"]["slowest_machine"]["p50_ms"]
    assert report["floor"]["slowest_machine"]["count"] > 100
    assert set(report["floor"]["enforcement_above_floor"]) == {"p50_ms", "p99_ms"}


@needs_root
def test_proves_loss_in_the_underlay_across_restarts(tmp_path: Path) -> None:
    restarts = {"type": "restart", "role": "switch", "in_turn": True, "at_s": 1, "repeat_count": 4,
                "repeat_interval_s": 1}
    report = run_bench(tmp_path, {"faults": [TUNNEL_LOSS, restarts]})
    assert (report["outcome"], report["failures"]) == ("underlay_loss", []), report["losses"]
    packets = report["traffic"]["packets"]
    [loss] = report["losses"]
    assert 50 < packets["lost"] == packets["lost_in_underlay"] == loss["proved_count"] <= loss["tunnel_loss_count"]
    assert sum(report["strict"]["violations"].values()) == packets["lost"]
    assert report["unproved_losses"] == []


@needs_root
def test_slow_machine_loses_packets_but_no_lease(tmp_path: Path) -> None:
    report = run_bench(tmp_path, {"faults": [
        {"type": "slow_machine", "nodes": ["switch-0"], "at_s": 0.2, "duration_s": 5, "round_trip_ms": 600,
         "loss_share": 0.2, "stolen_cpu_share": 0.3}]})
    assert report["failures"] == []
    assert report["slow_machines"]["lease_lapses"] == 0
    assert report["traffic"]["packets"]["lost_in_fault_windows"] > 20
    assert report["traffic"]["packets"]["in_same_host_opens"] > 0


@needs_root
def test_syn_of_a_cut_off_host_may_wait_at_a_killed_switch_but_opens_nothing(tmp_path: Path) -> None:
    report = run_bench(tmp_path, {
        "traffic": [WORKLOAD["traffic"][0], {"new_connections_per_second": 200, "pair_count": 100}],
        "faults": [{"type": "cut_off", "nodes": ["switch-0"], "at_s": 0.5, "duration_s": 5},
                   {"type": "kill", "nodes": ["switch-1"], "at_s": 1.5, "duration_s": 1.2}]})
    assert report["traffic"]["packets"]["must_refuse"] > 0
    assert report["violation_details"] == {}


def test_restarts_nodes_in_turn_and_excuses_nothing(tmp_path: Path) -> None:
    restarts = [{"type": "restart", "role": role, "in_turn": True, "at_s": 1, "repeat_count": count,
                 "repeat_interval_s": 1.5} for role, count in [("switch", 4), ("relay", 3)]]
    report = run_bench(tmp_path, {"faults": restarts, "max_edit_ms": 0.001})
    assert sorted(node for fault in report["faults"] for node in fault["nodes"]) == [
        "relay-0", "relay-1", "relay-2", "switch-0", "switch-1", "switch-2", "switch-3"]
    assert report["traffic"]["packets"]["lost_in_fault_windows"] == 0
    assert report["traffic"]["packets"]["lost"] == 0
    assert all(fault["end_s"] > fault["begin_s"] + 0.001 for fault in report["faults"])
    assert not [failure for failure in report["failures"] if "the fault at" in failure]
    assert any("longer than max_edit_ms" in failure for failure in report["failures"])


def test_migrated_connections_continue_and_stay_revocable(tmp_path: Path) -> None:
    migrations = {"type": "migrate_vms", "tenant": "large", "at_s": 0.2, "count": 4, "repeat_count": 3,
                  "repeat_interval_s": 1}
    report = run_bench(tmp_path, {"events": [*WORKLOAD["events"], migrations]})
    assert report["failures"] == []
    assert report["migrations"]["count"] >= 8


def test_counters_of_a_switch_survive_its_restarts(tmp_path: Path) -> None:
    # The slack moves the reading ahead of the kill, for a slow machine.
    kills = [{"type": "kill", "role": "switch", "count": 0, "at_s": 6, "duration_s": 2, "slack_s": 2},
             {"type": "kill", "nodes": ["switch-0"], "at_s": 10, "duration_s": 0.5}]
    report = run_bench(tmp_path, {"duration_s": 11, "faults": kills, "recovery_limit_s": 60})
    [machine] = report["machines"].values()
    assert (machine["restarted_switch_count"], machine["incomplete_switch_count"]) == (4, 0)
    # The last restarts' recovery outlasts the run, so these frames were all counted by the first processes.
    assert machine["switch_counters"]["vm_frames"] > 1000
    assert "drops.admission_closed" not in machine["unexpected_drops"]


def test_machine_check_counts_requests_to_a_silent_peer_as_lost() -> None:
    prefix = f"127.255.{os.getpid() % 256}"
    start_time = time.time() + 3

    def check_machine(address: str, *peers: str) -> Json:
        result = run_epochwall("bench", "machine", "--address", address, "--peers", *peers, "--duration", 0.2,
                               "--batch-size", 2, "--start-time", start_time)
        return json.loads(result.stdout)

    with ThreadPoolExecutor() as pool:
        first = pool.submit(check_machine, f"{prefix}.1", f"{prefix}.1", f"{prefix}.2")
        second = pool.submit(check_machine, f"{prefix}.2", f"{prefix}.1", f"{prefix}.3")
    assert (first.result()["lost_count"], first.result()["round_trip"]["count"]) == (0, 400)
    assert (second.result()["lost_count"], second.result()["round_trip"]["count"]) == (200, 200)


@needs_root
def test_passes_with_hosts_cut_off(tmp_path: Path) -> None:
    report = run_bench(tmp_path, CUT_OFF)
    assert report["failures"] == []
    assert report["lease_lapses"]["on_faulted_hosts"] >= 2
    assert report["traffic"]["packets"]["must_refuse"] > 0


def test_fails_if_leases_lapse_on_hosts_without_a_fault(tmp_path: Path) -> None:
    report = run_bench(tmp_path, {"max_lease_lapse_count": 0, "events": [], "faults": [
        {"type": "pause", "role": "relay", "count": 0, "at_s": 0.5, "duration_s": 3}]})
    assert report["lease_lapses"]["on_other_hosts"] >= 4
    assert any("max_lease_lapse_count is 0" in failure for failure in report["failures"])


def test_leaves_a_running_cluster_as_it_found_it(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    projects = cluster.admin.send("GET", "/v1/projects").body
    for _ in range(2):
        report = run_bench(tmp_path, {"duration_s": 2, "events": []}, "--state-dir", cluster.directory)
        assert report["failures"] == []
    assert cluster.admin.send("GET", "/v1/projects").body == projects


def test_phases_of_an_edit_are_traced_in_order(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    trace_directory, recording, machine = tmp_path / "trace", tmp_path / "recording", tmp_path / "machine.json"
    trace_directory.mkdir()
    cluster = start_cluster(4, environment={"EPOCHWALL_TRACE_DIRECTORY": str(trace_directory)})
    address = cluster.manifest["nodes"][0]["address"]
    with recording.open("w") as output:
        with subprocess.Popen([REPOSITORY / "bench/machine_recorder.py", "--reference", address],
                              stdout=output) as recorder:
            try:
                run_bench(tmp_path, {}, "--state-dir", cluster.directory)
            finally:
                recorder.terminate()
    command = [str(REPOSITORY / "bench/edit_phases.py"), f"--report={tmp_path / 'report.json'}", "--min-hosts=1"]
    machine.write_bytes(subprocess.check_output([*command, "extract", f"--trace-directory={trace_directory}",
                                                 f"--recording={recording}"]))
    table = subprocess.check_output([*command, "table", str(machine)], text=True)
    phases = ("| sequencer reads", "| etcd write returns", "| switch has applied")
    rows = [line.split(" | ") for line in table.splitlines() if line.startswith(phases)]
    medians = [float(row[1].split(" / ")[0]) for row in rows]
    assert len(medians) == 3 and medians == sorted(medians), table


def test_fault_that_is_not_declared_violates_p2(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    start_time = time.time() + 12
    (tmp_path / "faults").mkdir()
    faults = write_workload(tmp_path / "faults",
                            {"faults": [{"type": "kill", "nodes": ["switch-1"], **LOSSY_OUTAGE}]})
    with subprocess.Popen([BUILD_DIRECTORY / "bin" / "epochwall", "bench", "faults", "--workload", faults,
                           "--state-dir", cluster.directory, "--start-time", str(start_time)]) as injector:
        report = run_bench(tmp_path, {}, "--state-dir", cluster.directory, "--start-time", start_time)
    assert injector.returncode == 0
    assert report["violations"]["P2"] > 0
    assert sum(loss["count"] for loss in report["unproved_losses"]) == report["traffic"]["packets"]["lost"]


def test_load_waits_for_its_start_time_file(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    command: list[Path | str] = [BUILD_DIRECTORY / "bin" / "epochwall", "bench", "--workload",
                                 write_workload(tmp_path, {}), "--state-dir", cluster.directory,
                                 "--start-time-file", tmp_path / "start-time"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout and any("Waiting for --start-time-file" in line for line in process.stdout)
        start_time = time.time() + 5
        (tmp_path / "start-time").write_text(f"{start_time}\n")
        assert any("edits acknowledged" in line for line in process.stdout)
        assert time.time() >= start_time
        assert "PASSED" in process.communicate()[0]


def test_stored_policy_that_differs_from_the_edits_violates_p1(tmp_path: Path,
                                                               start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    command: list[Path | str] = [BUILD_DIRECTORY / "bin" / "epochwall", "bench", "--workload",
                                 write_workload(tmp_path, {}), "--state-dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout and any("Offering the load" in line for line in process.stdout)
        groups = cluster.admin.send("GET", "/v2.0/address-groups").body["address_groups"]
        shared_id = next(group["id"] for group in groups if group["shared"])
        cluster.admin.send("PUT", f"/v2.0/address-groups/{shared_id}/add_addresses", {"addresses": ["192.0.2.0/24"]})
        output = process.stdout.read()
    assert process.returncode == 1
    assert "edit_not_durable" in output and "still has 192.0.2.0/24" in output


def test_interrupt_stops_the_cluster_and_removes_its_files(tmp_path: Path) -> None:
    faults = [{"type": "pause", "role": "switch", "at_s": 0, "duration_s": 100}]
    command: list[Path | str] = [BUILD_DIRECTORY / "bin" / "epochwall", "bench", "--workload",
                                 write_workload(tmp_path, {"duration_s": 100, "faults": faults})]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True,
                          env={**os.environ, "TMPDIR": str(tmp_path)}) as process:
        assert process.stderr and any("edits acknowledged" in line for line in process.stderr)
        process_ids = [path.read_text().strip() for path in tmp_path.glob("epochwall-bench-*/run/*.pid")]
        process.send_signal(signal.SIGINT)
        assert "interrupted" in process.stderr.read()
    assert process.returncode == 1
    assert len(process_ids) == 17
    assert not [process_id for process_id in process_ids if Path("/proc", process_id, "exe").exists()]
    assert not list(tmp_path.glob("epochwall-bench-*"))


def test_bad_workload_is_refused_before_anything_starts(tmp_path: Path) -> None:
    result = run_epochwall("bench", "--workload", write_workload(tmp_path, {"ipv6_share": 2}), check=False)
    assert result.returncode == 2
    assert "ipv6_share is 2" in result.stderr and "Starting" not in result.stderr


@pytest.mark.parametrize("mutant, changes, violation", [
    ("no_revalidation", {}, "denied_packet_delivered"),
    ("drop_one_frame_on_change", {}, "allowed_packet_lost"),
    ("cross_tenant_delivery", {}, "cross_tenant_delivery"),
    pytest.param("no_admission_gate", CUT_OFF, "cut_off_host_admitted", marks=needs_root),
    pytest.param("no_delivery_gate", CUT_OFF, "denied_packet_delivered", marks=needs_root),
])
def test_catches_mutant(tmp_path: Path, mutant_build_directory: Path, mutant: str, changes: Json,
                        violation: str) -> None:
    report = run_bench(tmp_path, changes, build_directory=mutant_build_directory, mutant=mutant)
    assert violation in report["violation_details"]


@needs_root
@pytest.mark.parametrize("mutant", ["drop_before_sending", "drop_before_counting", "drop_after_counting"])
def test_loss_in_the_underlay_does_not_hide_silent_drops(tmp_path: Path, mutant_build_directory: Path,
                                                         mutant: str) -> None:
    report = run_bench(tmp_path, {"faults": [TUNNEL_LOSS]}, build_directory=mutant_build_directory, mutant=mutant)
    assert report["traffic"]["packets"]["lost_in_underlay"] > 0
    assert report["outcome"] == "failed"
    assert report["violations"]["P2"] > 0


def test_runs_every_heavy_load_at_a_small_scale(tmp_path: Path) -> None:
    workload = json.loads((REPOSITORY / "bench/workloads/heavy-tenants.json").read_text())
    types = [load["type"] for load in workload["heavy_loads"]] + ["large_tenants"]
    loads = [{"type": name, "at_s": 3, "duration_s": 2, "scale": 0.002, "per_second": 5, "count": 2} for name in types]
    report = run_bench(tmp_path, {"heavy_loads": loads})
    assert report["failures"] == []
    assert [period["heavy_loads"] for period in report["neighbours"]] == [[], types]
    assert [load["type"] for load in report["heavy_loads"]] == types
    for load in report["heavy_loads"]:
        assert "requests" in load or "packets" in load
        assert "requests" not in load or {"200", "204"} & set(load["requests"]["counts_by_status"]), load
        assert "packets" not in load or load["packets"]["delivered_per_second"] > 0, load


def test_selects_a_heavy_load_and_checks_the_neighbour_limits(tmp_path: Path) -> None:
    loads = [{"type": name, "at_s": 1, "duration_s": 1, "scale": 0.002} for name in ["sorted_lists", "large_diffs"]]
    changes = {"duration_s": 2, "events": [], "heavy_loads": loads, "neighbour_limits": {"switch_memory_mib": 1}}
    report = run_bench(tmp_path, changes, "--heavy-loads", "large_diffs")
    assert [load["type"] for load in report["heavy_loads"]] == ["large_diffs"]
    assert ["switch_memory_mib" in failure for failure in report["failures"]] == [True, True]
