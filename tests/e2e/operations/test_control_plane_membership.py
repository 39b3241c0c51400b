"""Controllers and etcd members are added and removed while edits continue."""

import os
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from support.api import ApiClient
from support.cluster import Cluster
from support.control_plane import EditStream, find_active_controller, find_etcd_leader
from support.deployment import Deployment
from support.etcd import (MEMBERS, fetch_members, get_state_directory, make_etcdctl_command, read_stamp_counter,
                          try_create_network, wait_for_log, wait_for_promotion)
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until


def list_voters(cluster: Cluster, name: str) -> list[str]:
    return sorted(member["name"] for member in fetch_members(cluster, name) if not member.get("isLearner"))


def wait_until_status_succeeds(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status finds no problem")


def assert_refused(result: subprocess.CompletedProcess[str], cause: str) -> None:
    assert result.returncode != 0 and cause in result.stderr, result.stderr


def test_every_etcd_member_is_replaced_during_edits(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        for _ in MEMBERS:
            cluster.run_command("node", "add", "etcd")
            edits.wait_for_progress()
            leader = find_etcd_leader(cluster)
            cluster.run_command("node", "remove", leader if leader in MEMBERS else cluster.get_node_names("etcd")[0])
            edits.wait_for_progress()
        assert list_voters(cluster, "etcd-3") == ["etcd-3", "etcd-4", "etcd-5"]
        wait_until_status_succeeds(cluster)
        cluster.kill_nodes("etcd-3")
        edits.wait_for_progress()
        cluster.wipe_nodes("etcd-3")
        cluster.run_command("node", "start", "etcd-3")
    cluster.run_command("backup", tmp_path / "backup")


def test_every_controller_is_replaced_during_edits(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    old_names = cluster.get_node_names("controller")
    with EditStream(cluster) as edits:
        for _ in old_names:
            cluster.run_command("node", "add", "controller")
            active = find_active_controller(cluster)
            cluster.run_command("node", "remove",
                                active if active in old_names else cluster.get_node_names("controller")[0])
            cluster.admin.urls = cluster.manifest["api_urls"]
            edits.wait_for_progress()
        assert cluster.get_node_names("controller") == ["controller-3", "controller-4", "controller-5"]
        wait_until_status_succeeds(cluster)
        cluster.kill_nodes(find_active_controller(cluster))
        edits.wait_for_progress()


def test_a_member_whose_vote_is_needed_is_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    with EditStream(cluster) as edits:
        for name in ("etcd-0", "etcd-1"):
            cluster.run_command("node", "remove", name)
            edits.wait_for_progress()
    assert list_voters(cluster, "etcd-2") == ["etcd-2"]


def test_an_accepted_removal_outlasts_a_pause_of_another_member(start_cluster: Callable[..., Cluster]) -> None:
    """The election after a removed leader's handover looks the same, for a few milliseconds."""
    cluster = start_cluster(0)
    process_id = cluster.get_process_id("etcd-0")
    maintenance_id = int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())
    command = make_etcdctl_command(cluster, "etcd-1", "get", "removed/etcd-0")
    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        os.kill(maintenance_id, signal.SIGSTOP)  # So that etcd-0 does not leave yet.
        stack.callback(os.kill, maintenance_id, signal.SIGCONT)
        removal = executor.submit(cluster.run_command, "node", "remove", "etcd-0")
        wait_until(lambda: subprocess.run(command, capture_output=True).stdout, "the removal is recorded")
        time.sleep(0.5)  # Its response reaches the command.
        with cluster.keep_paused("etcd-2"):
            time.sleep(2.5)  # The controllers wait 1 s for a member's status.
    removal.result()
    assert list_voters(cluster, "etcd-1") == ["etcd-1", "etcd-2"]


def test_a_removal_that_would_stop_edits_is_refused(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes("etcd-2", "controller-1", "controller-2")
    assert_refused(cluster.run_command("node", "remove", "etcd-0", check=False), "only 1 of the 2 remaining")
    assert_refused(cluster.run_command("node", "remove", "controller-0", check=False), "no other controller answers")
    assert cluster.admin.request("DELETE", "/v1/control-plane/relay-0").status == 400
    token = cluster.admin.call("POST", "/v1/projects", {"project": {"name": "tenant"}})["project"]["token"]
    tenant_client = type(cluster.admin)(cluster.admin.urls[:1], cluster.admin.ca_file, token)
    assert tenant_client.send("DELETE", "/v1/control-plane/etcd-2").status == 401
    assert list_voters(cluster, "etcd-0") == list(MEMBERS)


def test_a_member_is_not_removed_beside_the_previous_release(start_cluster: Callable[..., Cluster],
                                                             previous_build_directory: Path) -> None:
    cluster = start_cluster(0, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    assert_refused(cluster.run_command("node", "add", "etcd", check=False), "runs an earlier release")
    cluster.run_command("node", "restart", "--role", "controller")
    assert_refused(cluster.run_command("node", "remove", "etcd-0", check=False), "runs an earlier release")
    cluster.run_command("node", "restart", "--role", "etcd")
    wait_until(lambda: cluster.run_command("node", "remove", "etcd-1", check=False).returncode == 0, "it is removed")
    assert list_voters(cluster, "etcd-0") == ["etcd-0", "etcd-2"]
    assert "add a third" in cluster.run_command("status", check=False).stdout


def test_a_dead_machine_is_replaced_and_cannot_return(private_network: PrivateNetwork, tmp_path: Path,
                                                      adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.start()
    operator, dead_machine = deployment.operator, deployment.machines["127.5.0.3"]
    survivors = [deployment.machines["127.5.0.1"], deployment.machines["127.5.0.2"]]

    def update_machine(machine: Cluster) -> None:
        shutil.copytree(operator.directory / "machines" / machine.directory.name, machine.directory, dirs_exist_ok=True)
        machine.start()
        operator.run_command("node", "restart", "--role", "controller", "--state-dir", machine.directory)

    def update_survivors() -> None:
        for machine in survivors:
            update_machine(machine)

    def count_controller_refusals() -> int:
        """Once every member has the revocation list, the controller cannot read its own removal."""
        return (dead_machine.read_log("controller-2").count("has been removed from the cluster;")
                + sum(machine.read_log(f"etcd-{index}").count("revoked") for index, machine in enumerate(survivors)))

    dead_machine.kill_nodes("etcd-2", "controller-2")
    new_machine = adopt_cluster(tmp_path / "127.5.0.4")
    with EditStream(operator) as edits:
        operator.run_command("node", "remove", "etcd-2")
        assert "has not restarted since etcd-2" in operator.run_command("status", check=False).stdout
        assert_refused(operator.run_command("node", "remove", "etcd-1", check=False), "has not restarted")
        update_survivors()
        operator.run_command("node", "remove", "controller-2")
        update_survivors()
        operator.run_command("node", "add", "etcd", "--machine", "127.5.0.4")
        update_machine(new_machine)
        update_survivors()
        operator.run_command("node", "add", "controller", "--machine", "127.5.0.4")
        update_survivors()
        update_machine(new_machine)
        wait_until_status_succeeds(operator)

        for count, is_wiped in enumerate((False, True), 1):
            if is_wiped:
                dead_machine.kill_nodes("etcd-2", "controller-2")
                dead_machine.wipe_nodes("etcd-2")
            refusal_count = count_controller_refusals()
            dead_machine.start_nodes("etcd-2", "controller-2")
            wait_for_log(dead_machine, "etcd-2", "has been removed from the cluster;", count)
            wait_until(lambda: count_controller_refusals() > refusal_count, "controller-2 is told or refused")
            assert not dead_machine.is_healthy("controller-2")
            assert list_voters(survivors[0], "etcd-0") == ["etcd-0", "etcd-1", "etcd-3"]
        survivors[0].kill_nodes("etcd-0", "controller-0")
        edits.wait_for_progress()


@pytest.mark.parametrize("role", ["controller", "etcd"])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_removals_in_quick_succession_leave_one_node(start_cluster: Callable[..., Cluster], role: str,
                                                     is_concurrent: bool) -> None:
    def send_removal(name: str) -> int:
        client = ApiClient(cluster.admin.urls, cluster.admin.ca_file, cluster.admin.token)
        return client.send("DELETE", f"/v1/control-plane/{name}", url=cluster.admin.urls[-1]).status

    cluster = start_cluster(0)
    wait_until_status_succeeds(cluster)
    with ThreadPoolExecutor(3 if is_concurrent else 1) as executor:
        statuses = list(executor.map(send_removal, cluster.get_node_names(role)))
    assert statuses.count(202) + statuses.count(204) < 3, statuses
    cluster.admin.create_resource("network")


def test_an_unused_name_cannot_be_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    for name in ("controller-3", "etcd-3"):
        assert cluster.admin.request("DELETE", f"/v1/control-plane/{name}").status == 404


def test_a_removed_controller_does_not_fill_a_vacancy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes("controller-2")
    wait_until(lambda: cluster.admin.request("DELETE", "/v1/control-plane/controller-2").status == 204, "it is removed")
    cluster.kill_nodes("controller-0", "controller-1")
    log_offset = len(cluster.read_log("controller-2"))
    for count in range(1, 4):
        cluster.start_nodes("controller-2")
        wait_for_log(cluster, "controller-2", "has been removed from the cluster;", count)
        assert cluster.fetch_metrics("controller-2")["epochwall_controller_activations_total"] == 0
        cluster.kill_nodes("controller-2")
    assert "the active controller is controller-2\n" not in cluster.read_log("controller-2")[log_offset:]


def add_learner(cluster: Cluster, address: str) -> None:
    """Add a member that never starts."""
    subprocess.run(make_etcdctl_command(cluster, "etcd-0", "member", "add", "new", "--learner",
                                        f"--peer-urls=https://{address}"), check=True, capture_output=True)


def test_a_member_that_never_started_is_removed(private_network: PrivateNetwork, tmp_path: Path,
                                                adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.start()
    machine = deployment.machines["127.5.0.1"]
    deployment.operator.run_command("node", "add", "etcd", "--machine", "127.5.0.4")
    add_learner(machine, deployment.operator.get_node("etcd-3")["peer_address"])
    deployment.operator.run_command("node", "remove", "etcd-3")
    wait_until(lambda: len(fetch_members(machine, "etcd-0")) == 3, "etcd lists no learner")


def test_a_silent_learner_outside_the_configuration_blocks_no_rejoin(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    add_learner(cluster, cluster.get_node("relay-0")["address"] + ":2380")
    cluster.restart_nodes("etcd-2", wipe=True)
    wait_for_promotion(cluster, "etcd-2")


@pytest.mark.parametrize("restarted_indexes", [[1], [0, 1]])
def test_a_member_that_never_joined_does_not_enlarge_the_majority(
        private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster],
        restarted_indexes: list[int]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.start()
    deployment.operator.run_command("node", "add", "etcd", "--machine", "127.5.0.4")
    deployment.copy_directories()
    machines = [deployment.machines[f"127.5.0.{number}"] for number in (1, 2, 3)]
    for machine, name in zip(machines, MEMBERS):
        machine.start()
        wait_until(lambda: read_stamp_counter(get_state_directory(machine, name), f"{name}:"), f"{name} has published")
    for index in [2, *restarted_indexes]:
        machines[index].kill_nodes(MEMBERS[index])
    for index in restarted_indexes:
        machines[index].start_nodes(MEMBERS[index])
    wait_until(lambda: try_create_network(deployment.operator).status == 201, "edits resume")


@known_issue
def test_a_single_member_restarts_without_a_second_that_never_joined(
        private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster, control_machine_count=1)
    deployment.start()
    deployment.operator.run_command("node", "add", "etcd", "--machine", "127.5.0.4")
    deployment.copy_directories()
    machine = deployment.machines["127.5.0.1"]
    machine.start()
    deployment.operator.admin.create_resource("network")
    machine.kill_nodes("etcd-0")
    log_size = len(machine.read_log("etcd-0"))
    machine.start_nodes("etcd-0")

    def is_waiting() -> bool:
        return "waiting until a majority" in machine.read_log("etcd-0")[log_size:]

    wait_until(lambda: is_waiting() or try_create_network(deployment.operator).status == 201, "etcd-0 has decided")
    check_promise(not is_waiting(), "etcd-0 waits for etcd-1")


def test_a_machine_loses_the_secrets_of_its_removed_controller(private_network: PrivateNetwork, tmp_path: Path,
                                                               adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.start()
    deployment.operator.run_command("node", "remove", "controller-2")
    deployment.copy_directories()
    for name, has_token in (("127.5.0.3", False), ("127.5.0.2", True)):
        deployment.machines[name].start()
        for directory in (deployment.operator.directory / "machines" / name, deployment.machines[name].directory):
            assert (directory / "secrets/admin.token").exists() == has_token, directory


def is_accepted_by_etcd(cluster: Cluster, address: str, identity_file: Path) -> bool:
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    context.load_cert_chain(identity_file)
    try:
        with closing(HTTPSConnection(address, timeout=30, context=context)) as connection:
            connection.request("GET", "/version")
            return connection.getresponse().status == 200
    except (ConnectionError, ssl.SSLError):
        return False


def test_etcd_refuses_every_certificate_of_a_removed_node(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(0)
    member = cluster.get_node("etcd-0")
    attempts: list[tuple[str, Path]] = []
    for directory in (tmp_path / "before_rotation", tmp_path / "after_rotation"):
        if attempts:
            cluster.run_command("rotate", "certificates")
        shutil.copytree(cluster.directory / "nodes", directory)
        attempts += [(member[field], directory / name / "identity.pem") for field, name in (
            ("service_address", "controller-2"), ("service_address", "etcd-2"), ("peer_address", "etcd-2"))]
    assert all(is_accepted_by_etcd(cluster, *attempt) for attempt in attempts)
    for name in ("controller-2", "etcd-2"):
        cluster.run_command("node", "remove", name)
    wait_until(lambda: not any(is_accepted_by_etcd(cluster, *attempt) for attempt in attempts), "all are refused")
    assert is_accepted_by_etcd(cluster, member["service_address"], tmp_path / "before_rotation/etcd-1/identity.pem")
    cluster.admin.create_resource("network")


@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_up_completes_an_interrupted_addition(start_cluster: Callable[..., Cluster], role: str) -> None:
    cluster = start_cluster(0)
    # This fails the command at its first step after it has written cluster.json.
    blocked_file = Path(cluster.get_node("etcd-0")["config_file"])
    saved_file = blocked_file.rename(blocked_file.with_suffix(".saved"))
    blocked_file.mkdir()
    assert cluster.run_command("node", "add", role, check=False).returncode != 0
    assert len(cluster.get_nodes(role)) == 4
    blocked_file.rmdir()
    saved_file.rename(blocked_file)
    cluster.start()
    assert "has not restarted" not in cluster.run_command("status", check=False).stdout


@pytest.mark.parametrize("command", [["up"], ["node", "start", "controller-0"]])
def test_a_stopping_controller_is_started_again(start_cluster: Callable[..., Cluster], command: list[str]) -> None:
    cluster = start_cluster(0)
    cluster.admin.send("GET", "/v1/health", url=cluster.admin.urls[0])  # The idle connection prolongs the drain.
    process_id = cluster.get_process_id("controller-0")
    cluster.signal_nodes(signal.SIGTERM, "controller-0")
    cluster.run_command(*command)
    assert cluster.get_process_id("controller-0") != process_id
    cluster.wait_until_healthy("controller-0")


def test_a_refused_removal_prints_the_message_of_the_api(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    Tenant(cluster).create_vm(0, [])
    result = cluster.run_command("node", "remove", "switch-0", check=False)
    assert_refused(result, "port")
    assert "NeutronError" not in result.stderr
