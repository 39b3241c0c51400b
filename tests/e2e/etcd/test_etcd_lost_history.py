"""etcd continues without some of its disks. Their epochs are not issued again, and the disks never vote again."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection
from support.etcd import (MEMBERS, copy_state, fetch_members, get_state_directory, read_stamp_counter,
                          run_on_second_disk, wait_for_log, wait_for_promotion, wait_for_refusal, wait_for_stamp,
                          wait_for_switches, wait_until_outdated)
from support.vm import Tenant
from support.waiting import wait_until


def create_bootstrap_markers(cluster: Cluster, *names: str) -> None:
    for name in names:
        (cluster.directory / "nodes" / name / "bootstrap").touch()


def detach_disk(cluster: Cluster, name: str) -> Path:
    """A rename keeps inodes and creation times, as a detached volume does."""
    state_directory = get_state_directory(cluster, name)
    return state_directory.rename(state_directory.with_name(f"{name}-detached"))


def restart_on_disk(cluster: Cluster, name: str, disk: Path) -> None:
    cluster.run_command("node", "stop", name)
    shutil.rmtree(get_state_directory(cluster, name))
    disk.rename(get_state_directory(cluster, name))
    cluster.start_nodes(name)


def list_member_ids(cluster: Cluster, name: str) -> set[int]:
    return {member["id"] for member in fetch_members(cluster, name)}


@pytest.mark.parametrize("loss", ["rollback", "empty"])
def test_switches_that_are_ahead_of_etcd_stop_edits_until_a_restore(start_cluster: Callable[..., Cluster],
                                                                    tmp_path: Path, loss: str) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client, server = (tenant.create_vm(host_index, [group]) for host_index in (0, 1))
    connection = Connection(client, server).open()
    cluster.run_command("backup", tmp_path / "backup")
    others = cluster.get_node_names("controller", "relay")
    wait_for_stamp(cluster, "etcd-2")
    cluster.run_command("node", "stop", "etcd-2")
    with run_on_second_disk(cluster, "etcd-0"):
        lost_epoch = cluster.admin.create_resource("network")["epoch"]
        wait_for_switches(cluster, lost_epoch)
        cluster.kill_nodes("etcd-1", *others)
    if loss == "empty":
        cluster.wipe_nodes(*MEMBERS)
        create_bootstrap_markers(cluster, *MEMBERS)
        cluster.start_nodes("etcd-1")
    cluster.start_nodes("etcd-0", "etcd-2", *others)

    wait_for_refusal(cluster, "etcd has lost epoch")
    status = cluster.run_command("status", check=False)
    assert status.returncode != 0 and "Lost history" in status.stdout
    connection.wait_until_flowing()

    cluster.run_command("restore", tmp_path / "backup")
    epoch = cluster.admin.create_resource("network")["epoch"]
    assert epoch > lost_epoch
    wait_for_switches(cluster, epoch)


def test_a_diverged_switch_stops_edits_and_follows_the_restore(start_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    """The only switch is down while etcd loses a port, so nothing keeps its number from going to another project."""
    cluster = start_cluster(1)
    first_tenant, second_tenant = Tenant(cluster), Tenant(cluster)
    others = cluster.get_node_names("controller", "relay")

    def create_port(tenant: Tenant) -> Json:
        return cluster.admin.create_resource("port", **{
            "project_id": tenant.api.project_id, "network_id": tenant.network_id, "binding:host_id": "host-0"})

    wait_for_stamp(cluster, "etcd-2")
    cluster.run_command("node", "stop", "etcd-2")
    with run_on_second_disk(cluster, "etcd-0"):
        lost_port = create_port(first_tenant)
        wait_for_switches(cluster, lost_port["epoch"])
        cluster.run_command("node", "stop", "switch-0")
        cluster.kill_nodes("etcd-1", *others)
    cluster.start_nodes("etcd-0", "etcd-2", *others)
    port_number = create_port(second_tenant)["binding:vif_details"]["port_number"]
    assert port_number == lost_port["binding:vif_details"]["port_number"]

    cluster.start_nodes("switch-0")
    wait_until(lambda: "the history of switch-0 has diverged" in cluster.run_command("status", check=False).stdout,
               "status names the switch")
    cluster.run_command("backup", tmp_path / "backup", "--accept-loss")
    cluster.run_command("restore", tmp_path / "backup")
    wait_for_switches(cluster, cluster.admin.create_resource("network")["epoch"])
    cluster.wait_until_healthy("switch-0")
    cluster.restart_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")


def test_a_disk_from_before_a_bootstrap_rejoins(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """The members are already waiting when their markers are created, as under systemd."""
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    old_ids = list_member_ids(cluster, "etcd-0")
    wait_for_stamp(cluster, "etcd-2")
    cluster.kill_nodes(*MEMBERS, *cluster.get_node_names("controller"))
    old_disks = {name: detach_disk(cluster, name) for name in MEMBERS}
    cluster.start_nodes(*MEMBERS)
    wait_for_log(cluster, "etcd-0", "no member has data")
    create_bootstrap_markers(cluster, *MEMBERS)
    cluster.wait_until_healthy(*MEMBERS)
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start()
    assert not old_ids & list_member_ids(cluster, "etcd-0")
    network = cluster.admin.create_resource("network")

    restart_on_disk(cluster, "etcd-2", old_disks["etcd-2"])
    wait_for_promotion(cluster, "etcd-2")
    cluster.stop()
    cluster.start()
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_a_majority_forms_a_cluster_beside_an_empty_member_of_the_previous_version(
        start_cluster: Callable[..., Cluster], release_0_2_0_directory: Path) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes(*MEMBERS, *cluster.get_node_names("controller"))
    cluster.wipe_nodes(*MEMBERS)
    create_bootstrap_markers(cluster, *MEMBERS)
    Cluster(cluster.directory, release_0_2_0_directory).start_nodes("etcd-2")

    def is_running() -> bool:
        try:
            return bool(fetch_members(cluster, "etcd-2"))
        except OSError:
            return False

    wait_until(is_running, "etcd-2 runs etcd")
    cluster.start_nodes(*MEMBERS[:2])
    cluster.wait_until_healthy(*MEMBERS[:2])
    cluster.run_command("node", "restart", "etcd-2")
    wait_for_promotion(cluster, "etcd-2")


def test_a_member_that_outlives_its_cluster_ends_and_rejoins(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    controllers = cluster.get_node_names("controller")
    wait_for_stamp(cluster, "etcd-2")
    cluster.pause_nodes("etcd-2")  # Its maintenance process keeps running.
    cluster.kill_nodes(*MEMBERS[:2], *controllers)
    cluster.wipe_nodes(*MEMBERS[:2])
    create_bootstrap_markers(cluster, *MEMBERS[:2])
    cluster.start_nodes(*MEMBERS[:2])
    wait_for_log(cluster, "etcd-2", "has replaced this one")
    cluster.run_command("node", "restart", "etcd-2")
    wait_for_promotion(cluster, "etcd-2")


def test_a_member_rejoins_after_its_only_peer_was_wiped_during_the_bootstrap(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes(*MEMBERS, *cluster.get_node_names("controller"))
    cluster.wipe_nodes(*MEMBERS)
    create_bootstrap_markers(cluster, *MEMBERS)
    cluster.start_nodes("etcd-0", "etcd-1")
    wait_until((get_state_directory(cluster, "etcd-1") / "bootstrap-token").exists, "etcd-1 has the token")
    time.sleep(1)  # etcd-0 learns that in its next survey. Both wait 3 s for etcd-2.
    cluster.kill_nodes("etcd-1")
    cluster.wipe_nodes("etcd-1")
    wait_for_log(cluster, "etcd-0", "forming a new etcd cluster", 2)

    cluster.start_nodes("etcd-1", "etcd-2")
    wait_for_log(cluster, "etcd-0", "has replaced this one")
    cluster.start()
    assert list_member_ids(cluster, "etcd-0") == list_member_ids(cluster, "etcd-1")


def test_a_disk_from_before_an_automatic_recovery_rejoins(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    """The survivor has missed many revisions, from which the counters of the new disks would otherwise continue."""
    cluster = start_cluster(1)
    wait_for_stamp(cluster, "etcd-2")
    cluster.run_command("node", "stop", "etcd-2")
    min_counter = read_stamp_counter(get_state_directory(cluster, "etcd-0")) + 500
    wait_until(lambda: cluster.admin.call("GET", "/v1/hosts")
               and read_stamp_counter(get_state_directory(cluster, "etcd-0")) > min_counter,
               "etcd-2 lags", interval=0)
    cluster.kill_nodes(*MEMBERS[:2])
    old_disks = {name: detach_disk(cluster, name) for name in MEMBERS[:2]}
    cluster.run_command("node", "start", *MEMBERS)
    network = cluster.admin.create_resource("network")
    copy_state(cluster, "etcd-0", tmp_path / "new")
    wait_until_outdated(cluster, "etcd-0", tmp_path / "new", "etcd-2")  # The new disk has published a counter.

    restart_on_disk(cluster, "etcd-0", old_disks["etcd-0"])
    wait_for_promotion(cluster, "etcd-0")
    cluster.stop()
    cluster.start()
    assert cluster.admin.get_resource("network", network["id"]) == network
