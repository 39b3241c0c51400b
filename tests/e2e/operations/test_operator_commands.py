"""Cluster commands beside stopped nodes, other users and copied directories."""

import json
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.control_plane import fetch_health, find_active_controller
from support.deployment import Deployment
from support.etcd import bind_source_addresses
from support.network import PrivateNetwork
from support.programs import run_epochwall
from support.waiting import wait_until

NOBODY_USER_ID = 65534


def test_status_names_dead_leaves(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--leaves", 2)
    cluster.kill_nodes("leaf-0", "leaf-1")
    output = Cli(cluster).run_failing(1, "status").stdout
    assert "leaf-0: fails its health check" in output and "leaf-1: fails its health check" in output


def test_status_without_a_directory_names_an_etcd_member_without_a_leader(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    bind_source_addresses(cluster)
    environment = {**cluster.get_environment(), "EPOCHWALL_STATE_DIR": "", "OS_ENDPOINT": ",".join(cluster.admin.urls)}
    with private_network.partition(cluster, ["etcd-2"], ["etcd-0", "etcd-1"]):
        wait_until(lambda: not cluster.fetch_metrics("etcd-2")["etcd_server_has_leader"], "etcd-2 has no leader")
        result = run_epochwall("status", check=False, environment=environment)
    assert result.returncode == 1 and "etcd-2: etcd member has no leader" in result.stdout, result.stdout


def test_a_cut_off_controller_is_the_only_reported_problem(private_network: PrivateNetwork,
                                                           start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    *others, last = cluster.get_node_names("controller")
    while (active := find_active_controller(cluster)) != last:
        cluster.run_command("node", "restart", active)
    private_network.isolate_nodes(cluster, last)
    wait_until(lambda: not cluster.is_healthy(last) and all(map(cluster.is_healthy, others)), "a standby takes over")
    wait_until(lambda: fetch_health(cluster, last)["problem"] == "etcd does not answer", "it has lost etcd")
    status = json.loads(Cli(cluster).run_failing(1, "status", "--json").stdout)
    assert [problem["node"] for problem in status["problems"]] == [last]
    assert status["active_controller"] in others and status["switches"]["answered_host_count"] == 1
    assert "controller_relay_up" not in cluster.fetch_monitoring_page(last, "/metrics")


def test_status_ignores_a_replaced_controller_that_has_not_noticed_it(private_network: PrivateNetwork,
                                                                      start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    *others, last = cluster.get_node_names("controller")
    while (active := find_active_controller(cluster)) != last:
        cluster.run_command("node", "restart", active)
    private_network.cut_links(cluster, [last], cluster.get_node_names("etcd"))
    wait_until(lambda: any(fetch_health(cluster, name)["active"] for name in others), "a standby takes over")
    status = json.loads(Cli(cluster).run_failing(1, "status", "--json").stdout)
    assert status["active_controller"] in others
    assert [problem["node"] for problem in status["problems"]] == [last]


def test_a_command_does_not_wait_for_a_cut_off_controller(private_network: PrivateNetwork,
                                                          start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    private_network.isolate_nodes(cluster, "controller-0")
    wait_until(lambda: fetch_health(cluster, "controller-0")["problem"] == "etcd does not answer", "it has lost etcd")
    Cli(cluster).run("project", "create", "shop")
    assert 'status="503"' not in cluster.fetch_monitoring_page("controller-0", "/metrics")


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a directory's owner needs root")
def test_another_users_switch_is_not_restarted(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    process_id = cluster.get_process_id("switch-0")
    os.chown(cluster.get_node("switch-0")["state_dir"], NOBODY_USER_ID, -1)
    for command in (["node", "restart", "--role", "switch"], ["node", "start", "switch-0"], ["up"]):
        assert "run this command as that user" in Cli(cluster).run_failing(1, *command).stderr
    assert cluster.get_process_id("switch-0") == process_id


def test_a_machines_settings_survive_a_copy_of_its_directory(
        private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.start()
    machine = deployment.machines["127.5.0.10"]
    machine.start("--max-connections", 6_000_000)
    deployment.copy_directories()
    deployment.operator.run_command("node", "restart", "switch-0", "--state-dir", machine.directory)
    assert deployment.operator.fetch_metrics("switch-0")["epochwall_switch_max_connections"] == 6_000_000


def list_relay_names(cluster: Cluster) -> set[str]:
    return {relay["name"] for relay in cluster.admin.call("GET", "/v1/relays")["relays"]}


def test_adding_a_switch_registers_no_removed_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--relays", 5)
    cluster.run_command("node", "stop", "relay-0", "switch-1")
    cluster.run_command("relay", "remove", "relay-0")
    cluster.run_command("host", "remove", "host-1")
    cluster.run_command("node", "add", "switch")
    assert "relay-0" not in list_relay_names(cluster)
    assert [host["host_id"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]] == ["host-0", "host-2"]


def test_nodes_join_a_deployment_beside_stopped_ones(
        private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster, "  - {addresses: 127.5.0.3, roles: leaf}\n")
    deployment.start()
    operator = deployment.operator
    deployment.machines["127.5.0.3"].stop()
    for role, machine in (("switch", "127.5.0.20"), ("relay", "127.5.0.20"), ("relay", "127.5.0.21")):
        output = operator.run_command("node", "add", role, "--machine", machine).stdout
        assert role != "switch" or "directories of the controllers' machines" in output
    deployment.copy_directories()
    deployment.machines["127.5.0.20"].start()

    assert "etcd-2" in Cli(operator).run_failing(3, "up", "--timeout", 15).stderr
    assert "host-4" in [host["host_id"] for host in operator.admin.call("GET", "/v1/hosts")["hosts"]]
    assert list_relay_names(operator) == {f"relay-{index}" for index in range(4)}
