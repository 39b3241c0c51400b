"""etcd members that return with an empty or old disk, one at a time."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.control_plane import EditStream, find_etcd_leader
from support.etcd import (MEMBERS, bind_source_addresses, copy_state, get_state_directory, replace_state,
                          run_on_second_disk, start_with_source_address, try_create_network, wait_for_log,
                          wait_for_promotion, wait_until_outdated)
from support.network import PrivateNetwork
from support.waiting import wait_until


def test_every_member_can_be_wiped_in_turn(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        for name in MEMBERS:
            cluster.restart_nodes(name, wipe=True)
            wait_for_promotion(cluster, name)
            edits.wait_for_progress()
        cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))


@pytest.mark.parametrize("delay", [0.05, 0.2])
def test_a_second_disk_is_lost_while_the_first_member_rejoins(start_cluster: Callable[..., Cluster],
                                                              delay: float) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        cluster.restart_nodes("etcd-0", wipe=True)
        wait_for_log(cluster, "etcd-0", "rejoining as learner")
        time.sleep(delay)
        cluster.restart_nodes("etcd-1", wipe=True)
        edits.wait_for_progress()
        cluster.wait_until_healthy(*MEMBERS)


@pytest.mark.parametrize("is_empty", [False, True], ids=["old", "empty"])
def test_a_member_that_forgot_its_writes_does_not_vote(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                       is_empty: bool) -> None:
    """etcd-0 and etcd-1 commit an edit without etcd-2. Then etcd-1 forgets it while etcd-0 is down."""
    cluster = start_cluster(1)
    copy_state(cluster, "etcd-1", tmp_path / "old")
    cluster.kill_nodes("etcd-2")
    network = cluster.admin.create_resource("network")
    others = cluster.get_node_names("controller", "relay")
    cluster.kill_nodes("etcd-0", "etcd-1", *others)
    cluster.wipe_nodes("etcd-1")
    if not is_empty:
        replace_state(cluster, "etcd-1", tmp_path / "old")
    cluster.start_nodes("etcd-1", "etcd-2", *others)
    wait_for_log(cluster, "etcd-1", "waiting for a quorum")
    assert try_create_network(cluster).status == 503

    cluster.start_nodes("etcd-0")
    wait_for_promotion(cluster, "etcd-1")
    assert cluster.admin.get_resource("network", network["id"]) == network


def roll_back_in_place(cluster: Cluster, name: str) -> None:
    """Leave `name` stopped, with its original files of a few seconds ago. It is promoted once meanwhile.

    Renaming keeps inodes and creation times, as a block-level snapshot does.
    """
    state_directory = get_state_directory(cluster, name)
    cluster.kill_nodes(name)
    snapshot = state_directory.rename(state_directory.with_name("snapshot"))
    cluster.start_nodes(name)
    wait_for_promotion(cluster, name)
    stamp = (state_directory / "disk-stamp").read_text()
    for _ in range(2):
        stamp = wait_until(lambda: text if (text := (state_directory / "disk-stamp").read_text()) != stamp else None,
                           "the stamp advances")
    cluster.kill_nodes(name)
    shutil.rmtree(state_directory)
    snapshot.rename(state_directory)


def test_a_rolled_back_disk_with_its_original_files_rejoins(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    roll_back_in_place(cluster, "etcd-1")
    cluster.start_nodes("etcd-1")
    wait_for_promotion(cluster, "etcd-1", count=2)


def test_a_rolled_back_disk_that_starts_while_cut_off_rejoins(private_network: PrivateNetwork,
                                                              start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    bind_source_addresses(cluster)
    roll_back_in_place(cluster, "etcd-1")
    with private_network.partition(cluster, ["etcd-1"], ["etcd-0", "etcd-2"]):
        start_with_source_address(cluster, "etcd-1")
        wait_until(lambda: "majority of the members are reachable" in cluster.run_command("node", "list").stdout,
                   "etcd-1 waits")
    wait_for_promotion(cluster, "etcd-1", count=2)


@pytest.mark.parametrize("observer", ["etcd-0", "etcd-2"])
def test_a_rolled_back_disk_does_not_vote_after_a_power_loss(start_cluster: Callable[..., Cluster],
                                                             observer: str) -> None:
    """etcd-0 and etcd-1 commit an edit without etcd-2, and only the disk of `observer` can reveal etcd-1's rollback."""
    cluster = start_cluster(1)
    others = cluster.get_node_names("controller", "relay")
    if observer == "etcd-0":
        cluster.kill_nodes("etcd-2")
    with run_on_second_disk(cluster, "etcd-1") as snapshot:
        wait_until_outdated(cluster, "etcd-1", snapshot, observer)
        if observer == "etcd-2":
            cluster.kill_nodes("etcd-2")
        network = cluster.admin.create_resource("network")
        cluster.kill_nodes("etcd-0", "etcd-1", *others)

    if observer == "etcd-2":
        cluster.start_nodes("etcd-1", "etcd-2", *others)
        wait_for_log(cluster, "etcd-1", "waiting for a quorum")
        assert try_create_network(cluster).status == 503
        cluster.start_nodes("etcd-0")
    else:
        cluster.start_nodes(*MEMBERS, *others)
    wait_for_promotion(cluster, "etcd-1")
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_a_power_loss_that_one_member_does_not_survive_recovers(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    others = cluster.get_node_names("controller", "relay")
    with EditStream(cluster) as edits:
        cluster.kill_nodes(*MEMBERS, *others)
        cluster.start_nodes("etcd-1", "etcd-2", *others)
        edits.wait_for_progress()
    assert "starting without the stamp counters" in cluster.read_log("etcd-1")


def test_a_rollback_within_one_stamp_interval_rejoins_at_the_next_start(start_cluster: Callable[..., Cluster],
                                                                        tmp_path: Path) -> None:
    """The stamp is current but the Raft log is not, so etcd exits at its leader's first heartbeat."""
    cluster = start_cluster(1)
    name = min(set(MEMBERS) - {find_etcd_leader(cluster)})
    with EditStream(cluster) as edits:
        copy_state(cluster, name, tmp_path / "old")
        edits.wait_for_progress()
        cluster.kill_nodes(name)
        data_directory = get_state_directory(cluster, name) / "data"
        shutil.rmtree(data_directory)
        (tmp_path / "old/data").rename(data_directory)
        cluster.run_command("node", "start", name)
        wait_for_log(cluster, name, "Was the raft log corrupted")
        wait_for_promotion(cluster, name)


def test_members_that_start_together_do_not_wait_for_the_timeout(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    for _ in range(10):
        cluster.restart_nodes(*MEMBERS)
        cluster.wait_until_healthy(*MEMBERS)
    assert not any("starting without the stamp counters" in cluster.read_log(name) for name in MEMBERS)
