"""A majority of the etcd members return with empty or old disks."""

import shutil
import subprocess
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import EditStream, edit_configs, find_etcd_leader
from support.etcd import (MEMBERS, bind_source_addresses, copy_state, get_state_directory, make_etcdctl_command,
                          replace_state, start_with_source_address, try_create_network, wait_for_log,
                          wait_for_promotion, wait_for_refusal, wait_for_switches, wait_until_outdated)
from support.network import PrivateNetwork
from support.traffic import Traffic
from support.vm import Tenant
from support.waiting import wait_until

REPAIR_MESSAGE = "starting, to complete a quorum"


@pytest.mark.parametrize("survivor_state", ["leader", "follower", "lagging"])
def test_two_lost_disks_recover_by_themselves(start_cluster: Callable[..., Cluster], survivor_state: str) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        leader = find_etcd_leader(cluster)
        survivor = leader if survivor_state == "leader" else min(set(MEMBERS) - {leader})
        lost = [name for name in MEMBERS if name != survivor]
        if survivor_state == "lagging":
            cluster.kill_nodes(survivor)
            edits.wait_for_progress()
        cluster.restart_nodes(*lost, wipe=True)
        if survivor_state == "lagging":
            cluster.start_nodes(survivor)
        wait_for_promotion(cluster, lost[1])
        edits.wait_for_progress()
        # The edits must now be on the two new disks alone.
        cluster.kill_nodes(survivor)
        cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))
        edits.wait_for_progress()


def test_a_cut_off_member_is_not_taken_for_wiped(private_network: PrivateNetwork,
                                                 start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    bind_source_addresses(cluster)
    with private_network.partition(cluster, ["etcd-2"], ["etcd-0", "etcd-1"]):
        cluster.kill_nodes("etcd-0")
        cluster.wipe_nodes("etcd-0")
        start_with_source_address(cluster, "etcd-0")
        assert try_create_network(cluster).status == 503
    wait_for_promotion(cluster, "etcd-0")
    assert REPAIR_MESSAGE not in cluster.read_log("etcd-0")


def test_recovery_waits_for_a_silent_relay_or_controller(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    cluster.pause_nodes("controller-2", "relay-1")
    cluster.restart_nodes("etcd-0", "etcd-1", wipe=True)
    for name in ("controller-2", "relay-1"):
        wait_for_log(cluster, "etcd-0", f"{name} does not answer")
        assert REPAIR_MESSAGE not in cluster.read_log("etcd-0")
        cluster.resume_nodes(name)
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_recovery_is_refused_without_the_relays_log(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """Two machines, each with a member and a relay, lose everything. Only the operator can accept that."""
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    cluster.run_command("node", "stop", "etcd-2")
    cluster.restart_nodes("etcd-0", "etcd-1", "relay-0", "relay-1", wipe=True)
    cluster.start_nodes("etcd-2")
    wait_until(lambda: "acknowledged edits may be lost with them, because relay-0 has restarted"
               in cluster.run_command("node", "list").stdout, "etcd-0 refuses")
    assert try_create_network(cluster).status == 503

    # The procedure in docs/storage.md.
    cluster.run_command("node", "stop", "etcd-2")
    Cluster(cluster.directory, environment={"ETCD_FORCE_NEW_CLUSTER": "true"}).start_nodes("etcd-2")
    wait_for_promotion(cluster, "etcd-0")
    wait_for_promotion(cluster, "etcd-1")
    wait_for_refusal(cluster, "ETCD_FORCE_NEW_CLUSTER")
    cluster.run_command("backup", tmp_path / "backup")
    start_time = int(time.time())
    cluster.run_command("restore", tmp_path / "backup")
    restored = cluster.admin.get_resource("network", network["id"])
    # The restore stamps it, because it may have reverted a lost edit.
    assert start_time <= datetime.fromisoformat(restored["updated_at"]).timestamp() <= time.time()
    assert restored == network | {"updated_at": restored["updated_at"]}
    cluster.kill_nodes("etcd-2")
    assert cluster.admin.create_resource("network")["epoch"] >> 44 == 1


def test_members_get_the_database_of_a_killed_and_forced_follower(start_cluster: Callable[..., Cluster]) -> None:
    """A follower's database has the last write before its log says that the write is committed."""
    cluster = start_cluster(0)
    cluster.kill_nodes(*cluster.get_node_names("controller", "relay"))

    def run_etcdctl(name: str, *arguments: str) -> str:
        return subprocess.check_output(make_etcdctl_command(cluster, name, *arguments), text=True).strip()

    survivor = min(set(MEMBERS) - {find_etcd_leader(cluster)})
    lost = [name for name in MEMBERS if name != survivor]
    run_etcdctl(survivor, "put", "last-write", "kept")
    cluster.kill_nodes(*lost)
    run_etcdctl(survivor, "defrag")  # Commits the database.
    cluster.kill_nodes(survivor)
    cluster.wipe_nodes(*lost)

    Cluster(cluster.directory, environment={"ETCD_FORCE_NEW_CLUSTER": "true"}).start_nodes(survivor)
    for name in lost:
        cluster.start_nodes(name)
        wait_for_promotion(cluster, name)
        assert run_etcdctl(name, "get", "last-write", "--print-value-only") == "kept"


def test_two_old_copies_do_not_outvote_the_current_disk(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """Only etcd-2 has the edit: the relays and controllers restart too. No stamp shows the copies to be old."""
    cluster = start_cluster(1)
    for name in MEMBERS[:2]:
        copy_state(cluster, name, tmp_path / name)
    cluster.kill_nodes("etcd-0")
    network = cluster.admin.create_resource("network")
    others = cluster.get_node_names("controller", "relay")
    cluster.kill_nodes("etcd-1", "etcd-2", *others)
    for name in MEMBERS[:2]:
        shutil.copy(get_state_directory(cluster, name) / "disk-stamp", tmp_path / name)
        replace_state(cluster, name, tmp_path / name)
    cluster.start_nodes(*MEMBERS, *others)
    assert cluster.admin.get_resource("network", network["id"]) == network
    cluster.wait_until_healthy(*MEMBERS)
    assert sum(REPAIR_MESSAGE in cluster.read_log(name) for name in MEMBERS) == 1


@pytest.mark.parametrize("are_relays_restarted", [False, True])
def test_two_outdated_copies_beside_a_lagging_member(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                     are_relays_restarted: bool) -> None:
    """No disk has the edit. The relays return it, or else etcd must not go on as if it had never been made."""
    cluster = start_cluster(1)
    for name in MEMBERS[:2]:
        copy_state(cluster, name, tmp_path / name)
    for name in MEMBERS[:2]:
        wait_until_outdated(cluster, name, tmp_path / name, "etcd-2")
    cluster.kill_nodes("etcd-2")
    network = cluster.admin.create_resource("network")
    others = cluster.get_node_names("controller", "relay") if are_relays_restarted else []
    cluster.kill_nodes(*MEMBERS[:2], *others)
    for name in MEMBERS[:2]:
        replace_state(cluster, name, tmp_path / name)
    cluster.start_nodes(*MEMBERS, *others)
    if not are_relays_restarted:
        assert cluster.admin.get_resource("network", network["id"]) == network
        return
    wait_until(lambda: "acknowledged edits may be lost with them, because relay-0 has restarted"
               in cluster.run_command("node", "list").stdout, "a member refuses")
    assert try_create_network(cluster).status == 503

    cluster.run_command("node", "stop", "etcd-2")
    Cluster(cluster.directory, environment={"ETCD_FORCE_NEW_CLUSTER": "true"}).start_nodes("etcd-2")
    cluster.wait_until_healthy(*MEMBERS)
    wait_for_refusal(cluster, "ETCD_FORCE_NEW_CLUSTER")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    assert cluster.admin.create_resource("network")["epoch"] > network["epoch"]


def test_a_copy_of_a_replaced_member_counts_as_empty(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        copy_state(cluster, "etcd-0", tmp_path / "old")
        cluster.restart_nodes("etcd-0", wipe=True)
        wait_for_promotion(cluster, "etcd-0")
        cluster.kill_nodes("etcd-0", "etcd-1")
        replace_state(cluster, "etcd-0", tmp_path / "old")
        cluster.wipe_nodes("etcd-1")
        cluster.start_nodes("etcd-0", "etcd-1")
        wait_for_promotion(cluster, "etcd-1")
        edits.wait_for_progress()


def roll_back_every_member(cluster: Cluster, copies: Path) -> None:
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        replace_state(cluster, name, copies / name)
    cluster.start_nodes(*MEMBERS)


def test_the_relays_repair_a_cluster_of_old_copies(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        for name in MEMBERS:
            copy_state(cluster, name, tmp_path / name)
        edits.wait_for_progress()
        roll_back_every_member(cluster, tmp_path)
        edits.wait_for_progress()


def trim_relay_logs(cluster: Cluster) -> None:
    """Make the relays' logs start after the current epoch: restarted together, they load the newest checkpoint."""
    edit_configs(cluster, "controller", lambda config: config["controller"].update(checkpoint_log_bytes=1))
    epoch = cluster.admin.create_resource("network")["epoch"]
    wait_until(lambda: cluster.admin.create_resource("network")
               and cluster.fetch_metrics("controller-0")["epochwall_controller_checkpoint_epoch"] > epoch,
               f"a checkpoint follows epoch {epoch}")
    cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))
    epoch = cluster.admin.create_resource("network")["epoch"]
    for name in cluster.get_node_names("relay"):
        wait_until(lambda: cluster.fetch_metrics(name)["epochwall_relay_recovered"], f"{name} votes")
    wait_for_switches(cluster, epoch)


def test_a_rollback_beyond_the_relays_log_stops_edits_until_a_restore(start_cluster: Callable[..., Cluster],
                                                                      tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    for name in MEMBERS:
        copy_state(cluster, name, tmp_path / name)
    client, server = (tenant.create_vm(host_index, [group]) for host_index in (0, 1))
    trim_relay_logs(cluster)
    connection = Connection(client, server).open()
    cluster.run_command("backup", tmp_path / "backup")

    with Traffic([connection]) as traffic:
        roll_back_every_member(cluster, tmp_path)
        wait_until(lambda: "stopped until etcd is restored" in cluster.run_command("status", check=False).stdout,
                   "status names the cause")
        refusal = try_create_network(cluster)
        assert refusal.status == 503 and "etcd has lost more records" in refusal.body["NeutronError"]["message"]
        cluster.run_command("restore", tmp_path / "backup")
        epoch = cluster.admin.create_resource("network")["epoch"]
        assert epoch >> 44 == 1
        wait_for_switches(cluster, epoch)
    assert traffic.count_lost_packets() == 0
    Connection(client, server).open()
