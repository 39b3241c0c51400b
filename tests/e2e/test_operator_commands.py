"""Cluster commands beside stopped nodes, other users and copied directories."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.deployment import Deployment
from support.network import PrivateNetwork

NOBODY_USER_ID = 65534


def test_status_names_dead_leaves(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--leaves", 2)
    cluster.kill_nodes("leaf-0", "leaf-1")
    output = Cli(cluster).run_failing(1, "status").stdout
    assert "leaf-0: fails its health check" in output and "leaf-1: fails its health check" in output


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
