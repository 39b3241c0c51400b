"""etcd members that fail or run out of space."""

import base64
import json
import os
import re
import shutil
import ssl
import subprocess
from collections.abc import Callable, Iterator
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.control_plane import EditStream, edit_configs, find_etcd_leader
from support.etcd import (MEMBERS, bind_source_addresses, fetch_members, get_state_directory, make_etcdctl_command,
                          try_create_network, wait_for_promotion)
from support.network import PrivateNetwork
from support.waiting import wait_until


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

        bind_source_addresses(cluster)
        leader = find_etcd_leader(cluster)
        private_network.isolate_nodes(cluster, leader)
        wait_until(lambda: not cluster.fetch_metrics(leader)["etcd_server_has_leader"], f"{leader} has no leader")
        edits.wait_for_progress()
        private_network.heal()


def test_variables_that_configure_etcd_are_ignored(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0, environment={"ETCD_NAME": "other", "ETCD_UNSAFE_NO_FSYNC": "true"})
    variables = Path(f"/proc/{cluster.get_process_id('etcd-0')}/environ").read_bytes().split(b"\0")
    assert b"NO_PROXY=*" in variables and not any(variable.startswith(b"ETCD_") for variable in variables)


def test_leadership_moves_to_the_active_controllers_machine(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    follower = min(set(MEMBERS) - {find_etcd_leader(cluster)})
    edit_configs(cluster, "controller", lambda config: config.update(address=cluster.get_node(follower)["address"]))
    with EditStream(cluster):
        wait_until(lambda: find_etcd_leader(cluster) == follower, f"{follower} leads", interval=0.2)


def check_refusal(cluster: Cluster, network_id: str) -> None:
    """Edits are refused clearly, while reads work and a restarted relay still gets its root lease."""
    wait_until(lambda: try_create_network(cluster).status == 507, "edits are refused")
    assert "out of disk space" in try_create_network(cluster).body["NeutronError"]["message"]
    cluster.restart_nodes("relay-0")
    cluster.wait_until_healthy("relay-0")
    assert cluster.admin.get_resource("network", network_id)["id"] == network_id


def test_edits_resume_when_the_quota_is_raised(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    network = cluster.admin.create_resource("network")
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=4096))
    check_refusal(cluster, network["id"])
    cluster.start("--etcd-quota-bytes", 1 << 30, "--timeout", 30)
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


@pytest.mark.parametrize("is_running", [False, True])
def test_a_member_without_disk_space_can_be_removed(small_disk: Path, start_cluster: Callable[..., Cluster],
                                                    is_running: bool) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes("etcd-0")
    shutil.rmtree(get_state_directory(cluster, "etcd-0"))
    get_state_directory(cluster, "etcd-0").symlink_to(small_disk)
    cluster.start_nodes("etcd-0")
    wait_for_promotion(cluster, "etcd-0")
    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (100 << 20))
    wait_until(lambda: try_create_network(cluster).status == 507, "etcd-0 has raised its alarm")
    if is_running:
        wait_until(lambda: cluster.run_command("status", check=False).stdout.count("out of disk space") == 3,
                   "status gives each controller's own problem")
    else:
        cluster.kill_nodes("etcd-0")

    assert "out of space on etcd-0" in cluster.run_command("node", "remove", "controller-0", "--timeout", 3,
                                                           check=False).stderr
    cluster.run_command("node", "remove", "etcd-0")
    cluster.admin.create_resource("network")
    command = make_etcdctl_command(cluster, "etcd-1", "get", "--keys-only", "--prefix", "removed/")
    assert subprocess.check_output(command, text=True).split() == ["removed/etcd-0"]


def test_a_dead_member_is_removed_after_another_has_cleared_its_alarm(small_disk: Path,
                                                                      start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes("etcd-0")
    shutil.rmtree(get_state_directory(cluster, "etcd-0"))
    get_state_directory(cluster, "etcd-0").symlink_to(small_disk)
    cluster.start_nodes("etcd-0")
    wait_for_promotion(cluster, "etcd-0")
    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (100 << 20))
    wait_until(lambda: try_create_network(cluster).status == 507, "etcd-0 has raised its alarm")
    cluster.kill_nodes("etcd-0")
    # As etcd-1 does before it clears an alarm of its own.
    subprocess.run(make_etcdctl_command(cluster, "etcd-1", "del", "replay-barrier/etcd-1"), check=True)
    cluster.run_command("node", "remove", "etcd-0")
    cluster.admin.create_resource("network")


def test_a_member_without_disk_space_stays_a_learner(small_disk: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (180 << 20))
    cluster.kill_nodes("etcd-0")
    shutil.rmtree(get_state_directory(cluster, "etcd-0"))
    (small_disk / "state").mkdir(mode=0o700)
    get_state_directory(cluster, "etcd-0").symlink_to(small_disk / "state")
    cluster.start_nodes("etcd-0")
    wait_until(lambda: "staying a learner" in cluster.read_log("etcd-0"), "etcd-0 stays a learner")
    for command in (["status"], ["node", "list"]):
        wait_until(lambda: "lacks disk space" in cluster.run_command(*command, check=False).stdout,
                   f"{command} names the cause")
    cluster.admin.create_resource("network")
    (small_disk / "filler").unlink()
    wait_for_promotion(cluster, "etcd-0")


def test_a_damaged_learner_does_not_outvote_the_only_voter(small_disk: Path,
                                                           start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    for name in ("etcd-2", "etcd-1"):
        cluster.run_command("node", "remove", name)
    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (180 << 20))
    (small_disk / "state").mkdir(mode=0o700)
    get_state_directory(cluster, "etcd-0").with_name("etcd-3").symlink_to(small_disk / "state")
    cluster.run_command("node", "add", "etcd", "--timeout", 8, check=False)
    wait_until(lambda: "staying a learner" in cluster.read_log("etcd-3"), "etcd-3 stays a learner")
    controllers = cluster.get_node_names("controller")
    cluster.run_command("node", "stop", *controllers)
    output = subprocess.check_output(make_etcdctl_command(cluster, "etcd-0", "get", "head", "-w", "json"))
    value = base64.b64decode(json.loads(output)["kvs"][0]["value"])
    database_file = small_disk / "state/data/member/snap/db"
    for marker in ("first-marker", "second-marker"):  # A commit during the first round may copy an intact page.
        subprocess.check_output(make_etcdctl_command(cluster, "etcd-0", "put", "marker", marker))
        wait_until(lambda: marker.encode() in database_file.read_bytes(), "the learner has stored every write")
        with database_file.open("r+b") as database:
            for match in re.finditer(re.escape(value), database.read()):
                os.pwrite(database.fileno(), bytes([value[-1] ^ 1]), match.end() - 1)
    cluster.start_nodes(*controllers)
    wait_until(lambda: "one of the databases is damaged" in cluster.read_log("etcd-0"), "the voter sees the difference")
    cluster.admin.create_resource("network")
    assert "ending this member" not in cluster.read_log("etcd-0")


def test_each_member_without_disk_space_raises_its_own_alarm(small_disk: Path,
                                                             start_cluster: Callable[..., Cluster]) -> None:
    """Otherwise writes resume on its full disk as soon as another member clears its alarm."""
    cluster = start_cluster(0)
    cluster.kill_nodes("etcd-0")
    shutil.rmtree(get_state_directory(cluster, "etcd-0"))
    get_state_directory(cluster, "etcd-0").symlink_to(small_disk)
    cluster.run_command("node", "start", "etcd-0")
    config_file = Path(cluster.get_node("etcd-1")["config_file"])
    config = json.loads(config_file.read_text())
    config["etcd"]["quota_bytes"] = 4096
    config_file.write_text(json.dumps(config))
    cluster.restart_nodes("etcd-1")
    wait_until(lambda: try_create_network(cluster).status == 507, "etcd-1 has raised its alarm")

    with open(small_disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - (8 << 20))
    list_alarms = make_etcdctl_command(cluster, "etcd-2", "alarm", "list")
    member_id = next(member["id"] for member in fetch_members(cluster, "etcd-2") if member["name"] == "etcd-0")
    wait_until(lambda: str(member_id) in subprocess.check_output(list_alarms, text=True), "etcd-0 raises its alarm")
