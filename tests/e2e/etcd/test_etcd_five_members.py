"""Recoveries that only a cluster of five etcd members can need."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.deployment import Deployment
from support.etcd import wait_for_stamp
from support.network import PrivateNetwork

EXTRA_MEMBERS = """
  - addresses: 127.5.0.{4..5}
    roles: [etcd]
"""


@pytest.fixture
def deployment(private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster]) -> Deployment:
    started = Deployment(tmp_path, 0, adopt_cluster, EXTRA_MEMBERS)
    started.start()
    return started


def get_machine(deployment: Deployment, name: str) -> Cluster:
    return deployment.machines[deployment.operator.get_node(name)["address"]]


def stop_and_wipe_member(deployment: Deployment, name: str) -> None:
    get_machine(deployment, name).kill_nodes(name)
    get_machine(deployment, name).wipe_nodes(name)


def run_etcdctl(deployment: Deployment, *arguments: str) -> str:
    machine = get_machine(deployment, "etcd-0")
    identity_file = machine.directory / "nodes/etcd-0/identity.pem"
    return subprocess.check_output(
        ["etcdctl", f"--endpoints=https://{machine.get_node('etcd-0')['service_address']}", "--command-timeout=30s",
         f"--cacert={machine.directory / 'ca.pem'}", f"--cert={identity_file}", f"--key={identity_file}", *arguments],
        text=True)


def test_a_dead_learner_does_not_block_another_rejoin(deployment: Deployment) -> None:
    # The first steps of a rejoin of etcd-3, which then never starts etcd.
    stop_and_wipe_member(deployment, "etcd-3")
    deployment.operator.admin.create_resource("network")  # Any election is over.
    member_line = next(line for line in run_etcdctl(deployment, "member", "list").splitlines() if "etcd-3" in line)
    run_etcdctl(deployment, "member", "remove", member_line.split(",")[0])
    run_etcdctl(deployment, "member", "add", "etcd-3", "--learner",
                f"--peer-urls=https://{deployment.operator.get_node('etcd-3')['peer_address']}")

    stop_and_wipe_member(deployment, "etcd-4")
    get_machine(deployment, "etcd-4").start("--timeout", 30)
    get_machine(deployment, "etcd-4").wait_until_healthy("etcd-4")
    deployment.start()


def test_three_lost_disks_recover_although_a_survivor_missed_a_rejoin(deployment: Deployment) -> None:
    wait_for_stamp(get_machine(deployment, "etcd-0"), "etcd-0")
    get_machine(deployment, "etcd-0").kill_nodes("etcd-0")
    stop_and_wipe_member(deployment, "etcd-1")
    get_machine(deployment, "etcd-1").start()
    network = deployment.operator.admin.create_resource("network")
    lost_members = ["etcd-2", "etcd-3", "etcd-4"]
    for name in lost_members:
        stop_and_wipe_member(deployment, name)
    for name in ["etcd-0", *lost_members]:
        get_machine(deployment, name).start_nodes(name)
    assert deployment.operator.admin.get_resource("network", network["id"]) == network
