"""Restoring the backup from before an upgrade, as in the return to an earlier release of docs/runbook.md."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.etcd import replace_every_etcd_disk
from support.known_issues import check_promise, known_issue
from support.programs import BUILD_DIRECTORY
from support.upgrade import CLUSTER_VERSION, wait_until_upgraded
from support.vm import Tenant


def test_a_cluster_with_a_zone_and_a_gateway_returns_to_0_3_0(start_cluster: Callable[..., Cluster],
                                                              previous_build_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    cluster.run_command("backup", tmp_path / "backup")
    archive_file = tmp_path / "directory.tar"
    subprocess.run(["tar", "-C", cluster.directory, "--exclude=./state", "--exclude=./run", "--exclude=./logs",
                    "-cf", archive_file, "."], check=True)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("up", "--underlay-mtu", 1500)
    cluster.run_command("node", "restart")
    wait_until_upgraded(cluster)
    cluster.run_command("node", "label", "switch-0", "--zone", "east")
    cluster.run_command("node", "add", "gateway")

    cluster.stop()
    (cluster.directory / "machine-settings.json").unlink(missing_ok=True)
    subprocess.run(["tar", "-C", cluster.directory, "-xf", archive_file], check=True)
    cluster.build_directory = previous_build_directory
    cluster.start_nodes(*cluster.get_node_names("etcd"))
    cluster.run_command("restore", tmp_path / "backup", "--keep-tokens")
    cluster.start()
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()


@known_issue
def test_a_recovery_keeps_the_cluster_version_while_every_switch_is_down(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(1, build_directory=previous_build_directory)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart")
    wait_until_upgraded(cluster)
    cluster.kill_nodes("switch-0")
    replace_every_etcd_disk(cluster)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start_nodes(*cluster.get_node_names("controller"))
    version = cluster.admin.call("GET", "/v1/upgrade")["cluster_version"]
    check_promise(version == CLUSTER_VERSION, f"the cluster version is {version}")


def test_a_recovery_keeps_the_cluster_version_while_a_host_is_down(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart")
    wait_until_upgraded(cluster)
    cluster.kill_nodes("switch-1")
    replace_every_etcd_disk(cluster)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start_nodes(*cluster.get_node_names("controller"))
    cluster.wait_until_healthy(*cluster.get_node_names("controller"))
    wait_until_upgraded(cluster)  # Without switch-0's report, the raise would wait 10 minutes for switch-1.
