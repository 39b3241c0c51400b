"""The upgrade of CHANGELOG.md, from the programs that tools/build_last_release.sh builds."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.programs import BUILD_DIRECTORY
from support.traffic import Traffic, edit_continuously
from support.vm import Tenant
from support.vm_pair import VmPair
from support.waiting import wait_until

HOST_COUNT = 5
SWITCHES = [f"switch-{index}" for index in range(HOST_COUNT)]


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], release_0_1_0_directory: Path) -> Cluster:
    """Runs the released programs. Each node that restarts is upgraded."""
    cluster = start_cluster(HOST_COUNT, build_directory=release_0_1_0_directory)
    cluster.build_directory = BUILD_DIRECTORY
    return cluster


def open_revoked_pairs(tenant: Tenant) -> list[VmPair]:
    pairs = [VmPair(tenant, 0, server_host_index).open_connections() for server_host_index in (0, 1)]
    for pair in pairs:
        pair.revoke()
    return pairs


def list_state_files(cluster: Cluster) -> list[Path]:
    """Return the paths in state_dir and in /dev/shm."""
    links = [Path(node["state_dir"]) / "connections" for node in cluster.get_nodes("switch")]
    return links + [link.resolve(strict=True) for link in links]


@pytest.mark.parametrize("is_killed, batch_size", [(False, HOST_COUNT), (True, HOST_COUNT), (False, 1)],
                         ids=["stopped", "killed", "one_by_one"])
def test_upgrade_keeps_allowed_and_blocked_connections(cluster: Cluster, tenant: Tenant, is_killed: bool,
                                                       batch_size: int) -> None:
    """A stopped switch leaves a regular state file, and a killed one a link into /dev/shm."""
    idle_pairs, busy_pairs, blocked_pairs, wiped_pairs = (open_revoked_pairs(tenant) for _ in range(4))
    tenant.migrate_vm(idle_pairs[1].server, 2)
    allowed = [connection for pair in busy_pairs for connection in pair.allowed]
    state_files = list_state_files(cluster)

    with (edit_continuously(tenant, tenant.create_security_group()),
          Traffic([connection for pair in blocked_pairs for connection in pair.revocable]) as denied_traffic):
        for name in cluster.get_node_names("etcd", "relay", "controller"):
            with Traffic(allowed) as traffic:
                cluster.run_command("node", "restart", name)
            assert traffic.count_lost_packets() == 0, name
            new_pair = VmPair(tenant, 0, 1).open_connections()
        # The new control plane binds these ports while the old switches still record their connections.
        new_pair.revoke()
        idle_pairs += [new_pair, *open_revoked_pairs(tenant)]
        tenant.migrate_vms((idle_pairs[0].client, 3), (idle_pairs[0].server, 3))
        idle_pairs[0].allowed[0].wait_until_flowing()

        with Traffic(allowed):
            if is_killed:
                cluster.kill_nodes(*SWITCHES)
            cluster.run_command("node", "restart", "--role", "switch", "--batch-size", batch_size)
    assert denied_traffic.count_lost_packets() == denied_traffic.sent_count

    for pair in idle_pairs + busy_pairs + blocked_pairs:
        pair.assert_orientations_kept()
        Connection(pair.client, pair.server).open()
    wait_until(lambda: not any(map(os.path.lexists, state_files)), "the state files are deleted")
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status reports no problem")

    cluster.wait_until_replicated()
    cluster.restart_nodes("switch-0", "switch-1", wipe=True)
    for pair in wiped_pairs:
        pair.assert_orientations_kept()


def test_state_file_that_returns_revives_no_connection_of_a_migrated_port(cluster: Cluster, tenant: Tenant,
                                                                          tmp_path: Path) -> None:
    pair = VmPair(tenant, 0, 1)
    connection = pair.open_revocable("tcp")
    cluster.stop()
    cluster.copy_state("switch-0", tmp_path / "old")
    cluster.start()
    # A previous host that is also a holder of the new host keeps its listing.
    new_host = next(host["host_id"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]
                    if "host-0" in host["holders"])
    tenant.migrate_vm(pair.client, int(new_host.removeprefix("host-")))
    cluster.wait_until_replicated()
    cluster.run_command("delete-connections", "--all", token=tenant.api.token)
    cluster.restart_nodes(new_host.replace("host", "switch"), wipe=True)  # Discards the tombstone.
    cluster.wait_until_replicated()

    cluster.kill_nodes("switch-0")
    cluster.replace_state("switch-0", tmp_path / "old")
    cluster.start_nodes("switch-0")
    cluster.wait_until_replicated()
    tenant.migrate_vm(pair.client, 0)
    cluster.wait_until_replicated()
    connection.assert_blocked()


def test_state_file_that_returns_after_the_upgrade_is_not_imported(cluster: Cluster, tenant: Tenant,
                                                                   tmp_path: Path) -> None:
    pair = VmPair(tenant, 0, 0).open_connections()
    old_connection = pair.open_revocable("tcp").reverse().open()
    cluster.stop()
    cluster.copy_state("switch-0", tmp_path / "old")
    cluster.start()
    pair.revocable[-1] = old_connection.reverse().open()
    pair.revoke()

    cluster.kill_nodes("switch-0")
    cluster.replace_state("switch-0", tmp_path / "old")
    cluster.start_nodes("switch-0")
    cluster.wait_until_switches_recovered()
    pair.assert_orientations_kept()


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


def test_restore_is_refused_while_controllers_of_version_0_1_0_run(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_command("backup", tmp_path / "backup")
    assert "runs version 0.1.0" in cluster.run_command("restore", tmp_path / "backup", check=False).stderr
    cluster.admin.create_resource("network")
    cluster.run_command("node", "stop", *cluster.get_node_names("controller"))
    cluster.run_command("restore", tmp_path / "backup")
