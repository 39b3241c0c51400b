"""The etcd store, backups and cluster directory of every release open in this one."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from support.cluster import Cluster
from support.connection import Connection
from support.programs import BUILD_DIRECTORY
from support.upgrade import assert_contains, list_resources, wait_until_upgraded
from support.vm import Tenant
from support.vm_pair import VmPair


def read_state(tenant: Tenant) -> list[Any]:
    return [list_resources(tenant), tenant.api.call("GET", "/v1/history")["history"]]


def test_a_stopped_cluster_and_its_backup_open_whole(start_cluster: Callable[..., Cluster], release_directory: Path,
                                                     tmp_path: Path) -> None:
    cluster = start_cluster(3, build_directory=release_directory)
    tenant = Tenant(cluster)
    pair = VmPair(tenant, 0, 1).open_connections()
    tenant.migrate_vm(pair.server, 2)
    tenant.api.create_resource("address_group", addresses=["192.0.2.0/24", "2001:db8::/32"])
    expected_state = read_state(tenant)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.stop()

    cluster.build_directory = BUILD_DIRECTORY
    cluster.start()
    wait_until_upgraded(cluster)
    assert_contains(read_state(tenant), expected_state)
    cluster.wait_until_switches_recovered()
    Connection(pair.client, pair.server).open()

    tenant.create_security_group("discarded")
    cluster.run_command("restore", tmp_path / "backup")
    assert cluster.admin.call("GET", "/v1/upgrade")["cluster_version"] == 5
    assert_contains(list_resources(tenant), expected_state[0])
    cluster.wait_until_switches_recovered()
    Connection(pair.client, pair.server).open()


def test_an_epoch_that_version_0_2_0_discarded_is_refused(start_cluster: Callable[..., Cluster],
                                                          release_0_2_0_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(1, build_directory=release_0_2_0_directory)
    project = cluster.admin.create_project()
    kept_epoch = project.create_resource("security_group", name="kept")["epoch"]
    cluster.run_command("backup", tmp_path / "backup")
    discarded_epoch = project.create_resource("security_group", name="discarded")["epoch"]
    cluster.run_command("restore", tmp_path / "backup")
    cluster.stop()
    cluster.build_directory = BUILD_DIRECTORY
    cluster.start()
    assert project.request("POST", "/v1/rollback", {"epoch": discarded_epoch}).status == 410
    assert project.request("GET", f"/v1/diff?from={discarded_epoch}").status == 410
    assert project.request("POST", "/v1/rollback", {"epoch": kept_epoch}).status == 200


def test_restore_is_refused_while_controllers_that_cannot_read_it_run(
        start_cluster: Callable[..., Cluster], release_0_2_0_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(1, build_directory=release_0_2_0_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("backup", tmp_path / "backup")
    assert "runs a release before 0.3.0" in cluster.run_command("restore", tmp_path / "backup", check=False).stderr
    cluster.admin.create_resource("network")
    cluster.run_command("node", "stop", *cluster.get_node_names("controller"))
    cluster.run_command("restore", tmp_path / "backup")
