"""Controllers and etcd members are added and removed while edits continue."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import EditStream, find_active_controller, find_etcd_leader
from support.deployment import Deployment
from support.etcd import MEMBERS, fetch_members, make_etcdctl_command, wait_for_log
from support.network import PrivateNetwork
from support.programs import BUILD_DIRECTORY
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
            dead_machine.start_nodes("etcd-2", "controller-2")
            for name in ("etcd-2", "controller-2"):
                wait_for_log(dead_machine, name, "has been removed from the cluster;", count)
            assert not dead_machine.is_healthy("controller-2")
            assert list_voters(survivors[0], "etcd-0") == ["etcd-0", "etcd-1", "etcd-3"]
        survivors[0].kill_nodes("etcd-0", "controller-0")
        edits.wait_for_progress()
