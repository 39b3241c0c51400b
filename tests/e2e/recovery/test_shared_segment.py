"""Connection tables in /dev/shm that are unlinked, do not fit, or belong to a directory that is out of sight."""

import os
import select
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.vm_pair import VmPair
from support.waiting import DEFAULT_TIMEOUT, wait_until


def open_revoked_pair(cluster: Cluster) -> VmPair:
    pair = VmPair(Tenant(cluster), 0, 0).open_connections()
    pair.revoke()
    cluster.wait_until_replicated()
    return pair


def restart_with_own_shared_memory(cluster: Cluster, name: str, mount_options: str) -> None:
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("a mount namespace needs CAP_SYS_ADMIN")
    cluster.kill_nodes(name)
    subprocess.run(["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o {mount_options} tmpfs /dev/shm && "$@"', "sh",
                    cluster.build_directory / "bin/epochwall", "node", "start", name, "--state-dir", cluster.directory],
                   check=True)
    wait_until(lambda: not any(cluster.fetch_metrics(switch)[f"epochwall_switch_{gauge}"]
                               for gauge in ("restoring", "missing_backups")
                               for switch in cluster.get_node_names("switch")), f"{name} has its entries and replicas")


def run_beside_first_switch(cluster: Cluster, *command: str | Path) -> None:
    """Run `command` in the mount namespace of switch-0."""
    subprocess.run(["nsenter", "--mount", "--target", str(cluster.get_process_id("switch-0")), *command], check=True)


def run_node_command_beside_first_switch(cluster: Cluster, *arguments: str) -> None:
    run_beside_first_switch(cluster, cluster.build_directory / "bin/epochwall", "node", *arguments,
                            "--state-dir", cluster.directory)


def test_unlinked_tables_survive_a_kill_of_every_switch(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    pair = open_revoked_pair(cluster)
    names = cluster.get_node_names("switch")
    paths = [cluster.get_segment_path(name) for name in names]
    for path in paths:
        path.unlink()
    wait_until(lambda: all(path.exists() for path in paths), "the segments are recreated")
    cluster.wait_until_healthy(*names)
    pair.allowed.append(Connection(pair.client, pair.server).open())
    cluster.run_command("node", "restart", "switch-0")
    cluster.restart_nodes(*names)
    pair.assert_orientations_kept()


def test_truncated_table_is_restored_from_its_replicas(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    pair = open_revoked_pair(cluster)
    process = os.pidfd_open(cluster.get_process_id("switch-0"))
    os.truncate(cluster.get_segment_path("switch-0"), 0)
    assert select.select([process], [], [], DEFAULT_TIMEOUT)[0], "switch-0 still runs without its table"
    os.close(process)
    cluster.start_nodes("switch-0")
    pair.assert_orientations_kept()


def test_switch_keeps_the_table_of_a_state_directory_that_it_cannot_see(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    restart_with_own_shared_memory(cluster, "switch-0", "size=16m")
    run_node_command_beside_first_switch(cluster, "stop", "switch-1")
    run_node_command_beside_first_switch(cluster, "start", "switch-1")
    segment_path = cluster.get_segment_path("switch-1")
    cluster.run_command("node", "stop", "switch-1")
    state_directory = Path(cluster.get_node("switch-1")["state_dir"])
    state_directory.rename(state_directory.with_name("moved"))
    for _ in range(2):
        # Version 0.2.0 deleted the segment at the second start that found this file a minute old.
        run_beside_first_switch(cluster, "touch", "--date=@0", segment_path.with_name("scan-time"))
        run_node_command_beside_first_switch(cluster, "restart", "switch-0")
    run_beside_first_switch(cluster, "test", "-e", segment_path)


def test_restart_wipes_private_tables_one_by_one_and_only_with_replicas(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    pair = open_revoked_pair(cluster)
    for name in cluster.get_node_names("switch"):
        restart_with_own_shared_memory(cluster, name, "ro")

    process_id = cluster.get_process_id("switch-0")
    with cluster.keep_paused("switch-1"):
        pair.client.send(Connection(pair.client, pair.server, "udp").build_packet(True))
        wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_missing_backups"], "a replica lags")
        result = cluster.run_command("node", "restart", "switch-0", "--timeout", 3, check=False)
    assert result.returncode == 3 and "replicas" in result.stderr
    assert cluster.get_process_id("switch-0") == process_id

    cluster.run_command("node", "restart", "--role", "switch", "--batch-size", 20)
    pair.assert_orientations_kept()


def test_upgrade_refills_an_unbound_port_on_a_wiped_switch(start_cluster: Callable[..., Cluster],
                                                           previous_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    pair = open_revoked_pair(cluster)
    restart_with_own_shared_memory(cluster, "switch-0", "ro")
    for vm in (pair.client, pair.server):
        cluster.admin.update_resource("port", vm.id, **{"binding:host_id": ""})
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "--role", "switch", "--timeout", 30)
    cluster.restart_nodes("switch-1", wipe=True)
    pair.tenant.migrate_vms((pair.client, 0), (pair.server, 0))
    pair.assert_orientations_kept()


def test_private_table_returns_to_shared_memory_that_has_room_again(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    restart_with_own_shared_memory(cluster, "switch-0", "size=256k")
    pair = open_revoked_pair(cluster)
    for _ in range(2000):
        Connection(pair.client, pair.server, "udp").assert_delivered(True)
    assert not cluster.is_healthy("switch-0")

    run_beside_first_switch(cluster, "mount", "-o", "remount,size=16m", "/dev/shm")
    cluster.wait_until_healthy("switch-0")
    run_node_command_beside_first_switch(cluster, "restart", "switch-0")
    assert "took over" in cluster.read_log("switch-0")
    pair.assert_orientations_kept()
