"""No command succeeds before a wiped etcd member votes again."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.etcd import MEMBERS, fetch_members, wait_for_promotion
from support.waiting import wait_until


@pytest.mark.parametrize("command", ["node start", "up", "status"])
def test_wiped_member_votes_once_a_command_succeeds(start_cluster: Callable[..., Cluster], command: str) -> None:
    """An operator replaces every disk, and moves on as soon as the command allows."""
    cluster = start_cluster(0)
    network = cluster.admin.create_resource("network", name="kept")
    for name in MEMBERS:
        old_members = fetch_members(cluster, name)
        cluster.kill_nodes(name)
        cluster.wipe_nodes(name)
        if command == "status":
            cluster.start_nodes(name)
            wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status succeeds")
        else:
            cluster.run_command(*command.split(), *([name] if command == "node start" else []))
        members = fetch_members(cluster, name)
        assert len(members) == 3 and not any(member.get("isLearner") for member in members)
        assert {member["id"] for member in members} != {member["id"] for member in old_members}
    cluster.restart_nodes(*cluster.get_node_names("controller", "relay"))
    assert cluster.admin.get_resource("network", network["id"])["name"] == "kept"


def test_start_without_a_quorum_fails_only_for_a_wiped_member(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes(*MEMBERS)
    cluster.wipe_nodes("etcd-1")
    cluster.run_command("node", "start", "etcd-0")
    result = cluster.run_command("node", "start", "etcd-1", "--timeout", 3, check=False)
    assert result.returncode == 3 and "etcd-1" in result.stderr
    cluster.run_command("node", "start", "etcd-2")
    wait_for_promotion(cluster, "etcd-1")
