"""etcd members that fail, return with an empty or old disk, or run out of space."""

import os
import shutil
import ssl
import subprocess
from collections.abc import Callable, Iterator
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from support.api import ApiClient, Response
from support.cluster import Cluster
from support.control_plane import EditStream, edit_configs, find_etcd_leader
from support.network import PrivateNetwork
from support.waiting import wait_until

MEMBERS = ("etcd-0", "etcd-1", "etcd-2")
PROMOTION_MESSAGE = "has caught up and now votes"


def get_state_directory(cluster: Cluster, name: str) -> Path:
    return Path(cluster.get_node(name)["state_dir"])


def copy_state(cluster: Cluster, name: str, destination: Path) -> None:
    """Copy the files of a running member. Its maintenance process may replace one meanwhile."""
    cluster.pause_nodes(name)
    shutil.copytree(get_state_directory(cluster, name), destination, ignore=shutil.ignore_patterns("*.new", "*.tmp"))
    cluster.resume_nodes(name)


def wait_for_promotion(cluster: Cluster, name: str) -> None:
    wait_until(lambda: PROMOTION_MESSAGE in cluster.read_log(name), f"{name} is promoted")


def create_network(cluster: Cluster) -> Response:
    """One attempt, on a new connection."""
    return ApiClient(cluster.admin.urls, cluster.admin.ca_file, cluster.admin.token).send(
        "POST", "/v2.0/networks", {"network": {}})


def test_only_controllers_and_members_may_connect(cluster: Cluster) -> None:
    def fetch_version(node_name: str, address: str) -> int:
        context = ssl.create_default_context(cafile=cluster.admin.ca_file)
        context.load_cert_chain(cluster.directory / "nodes" / node_name / "identity.pem")
        connection = HTTPSConnection(address, context=context, timeout=10)
        connection.request("GET", "/version")
        return connection.getresponse().status

    member = cluster.get_node("etcd-0")
    assert fetch_version("controller-0", member["service_address"]) == 200
    with pytest.raises(OSError):
        fetch_version("switch-0", member["service_address"])
    with pytest.raises(OSError):
        fetch_version("controller-0", member["peer_address"])


def test_edits_survive_a_killed_paused_or_cut_off_leader(private_network: PrivateNetwork,
                                                         start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        leader = find_etcd_leader(cluster)
        cluster.kill_nodes(leader)
        edits.wait_for_progress()
        cluster.start_nodes(leader)
        cluster.wait_until_healthy(leader)
        assert "learner" not in "".join(line for line in cluster.read_log(leader).splitlines() if '"node"' in line)

        leader = find_etcd_leader(cluster)
        cluster.pause_nodes(leader)
        edits.wait_for_progress()
        cluster.resume_nodes(leader)
        cluster.wait_until_healthy(leader)

        private_network.isolate_nodes(cluster, find_etcd_leader(cluster))
        edits.wait_for_progress()
        private_network.heal()


def test_every_member_can_be_wiped_in_turn(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        for name in MEMBERS:
            cluster.restart_nodes(name, wipe=True)
            wait_for_promotion(cluster, name)
            edits.wait_for_progress()
        cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))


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
        shutil.copytree(tmp_path / "old", get_state_directory(cluster, "etcd-1"), dirs_exist_ok=True)
    cluster.start_nodes("etcd-1", "etcd-2", *others)
    wait_until(lambda: "waiting for a quorum" in cluster.read_log("etcd-1"), "etcd-1 waits")
    assert create_network(cluster).status == 503

    cluster.start_nodes("etcd-0")
    wait_for_promotion(cluster, "etcd-1")
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_the_relays_repair_a_cluster_of_old_copies(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        for name in MEMBERS:
            copy_state(cluster, name, tmp_path / name)
        edits.wait_for_progress()
        cluster.kill_nodes(*MEMBERS)
        cluster.wipe_nodes(*MEMBERS)
        for name in MEMBERS:
            shutil.copytree(tmp_path / name, get_state_directory(cluster, name), dirs_exist_ok=True)
        cluster.start_nodes(*MEMBERS)
        edits.wait_for_progress()


def test_a_rolled_back_disk_with_its_original_files_rejoins(start_cluster: Callable[..., Cluster]) -> None:
    """Renaming keeps inodes and creation times, as a block-level snapshot does."""
    cluster = start_cluster(1)
    state_directory = get_state_directory(cluster, "etcd-1")
    cluster.kill_nodes("etcd-1")
    snapshot = state_directory.rename(state_directory.with_name("snapshot"))
    cluster.start_nodes("etcd-1")
    wait_for_promotion(cluster, "etcd-1")
    stamp = (state_directory / "disk-stamp").read_text()
    for _ in range(2):
        stamp = wait_until(lambda: text if (text := (state_directory / "disk-stamp").read_text()) != stamp else None,
                           "the stamp advances")
    cluster.kill_nodes("etcd-1")
    shutil.rmtree(state_directory)
    snapshot.rename(state_directory)
    cluster.start_nodes("etcd-1")
    wait_until(lambda: cluster.read_log("etcd-1").count(PROMOTION_MESSAGE) == 2, "etcd-1 is promoted again")


def test_one_remaining_disk_rebuilds_the_cluster(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        cluster.kill_nodes(*MEMBERS)
        cluster.wipe_nodes("etcd-1", "etcd-2")
        Cluster(cluster.directory, environment={"ETCD_FORCE_NEW_CLUSTER": "true"}).start_nodes("etcd-0")
        cluster.start_nodes("etcd-1", "etcd-2")
        wait_for_promotion(cluster, "etcd-1")
        wait_for_promotion(cluster, "etcd-2")
        cluster.kill_nodes("etcd-0")
        edits.wait_for_progress()


def test_leadership_moves_to_the_active_controllers_machine(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    follower = min(set(MEMBERS) - {find_etcd_leader(cluster)})
    edit_configs(cluster, "controller", lambda config: config.update(address=cluster.get_node(follower)["address"]))
    with EditStream(cluster):
        wait_until(lambda: find_etcd_leader(cluster) == follower, f"{follower} leads", interval=0.2)


def check_refusal(cluster: Cluster, network_id: str) -> None:
    """Edits are refused clearly, while reads work and a restarted relay still gets its root lease."""
    wait_until(lambda: create_network(cluster).status == 507, "edits are refused")
    assert "out of disk space" in create_network(cluster).body["NeutronError"]["message"]
    cluster.restart_nodes("relay-0")
    cluster.wait_until_healthy("relay-0")
    assert cluster.admin.get_resource("network", network_id)["id"] == network_id


def test_edits_resume_when_the_quota_is_raised(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=4096))
    check_refusal(cluster, network["id"])
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=0))
    cluster.admin.create_resource("network")


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", tmp_path], capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_edits_resume_when_disk_space_returns(small_disk: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    cluster.kill_nodes("etcd-0")
    shutil.rmtree(get_state_directory(cluster, "etcd-0"))
    get_state_directory(cluster, "etcd-0").symlink_to(small_disk)
    cluster.start_nodes("etcd-0")
    wait_for_promotion(cluster, "etcd-0")

    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (8 << 20))
    check_refusal(cluster, network["id"])
    (small_disk / "filler").unlink()
    cluster.admin.create_resource("network")
    cluster.wait_until_healthy(*MEMBERS)
