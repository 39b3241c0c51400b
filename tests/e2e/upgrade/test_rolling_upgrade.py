"""The upgrades from 0.3.0 and 0.4.0: their stores, backups, cluster directories, policy caches and tables."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.programs import BUILD_DIRECTORY
from support.traffic import Traffic, edit_continuously
from support.upgrade import assert_contains, list_resources
from support.vm import Tenant
from support.vm_pair import VmPair
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Cluster:
    build_directory = request.getfixturevalue(getattr(request, "param", "previous_build_directory"))
    return start_cluster(5, "--leaves", 1, build_directory=build_directory)


from_both_releases = pytest.mark.parametrize("cluster", ["previous_build_directory", "release_0_4_0_directory"],
                                             ids=["0.3.0", "0.4.0"], indirect=True, scope="function")


def open_revoked_pair(tenant: Tenant, client_host_index: int, server_host_index: int) -> VmPair:
    pair = VmPair(tenant, client_host_index, server_host_index).open_connections()
    pair.revoke()
    return pair


@from_both_releases
def test_one_node_at_a_time_loses_no_packet(cluster: Cluster, tenant: Tenant) -> None:
    pairs = [open_revoked_pair(tenant, 0, index) for index in (0, 1, 0, 4, 0, 1)]
    allowed = pairs[0].allowed + pairs[1].allowed
    cluster.build_directory = BUILD_DIRECTORY

    with (edit_continuously(tenant, tenant.create_security_group()),
          Traffic(pairs[2].revocable + pairs[3].revocable) as denied_traffic):
        for name in cluster.get_node_names("etcd", "relay", "controller", "leaf", "switch"):
            with Traffic(allowed) as traffic:
                cluster.run_command("node", "restart", name)
            assert traffic.count_lost_packets() == 0, name
            pairs.append(open_revoked_pair(tenant, 0, 4))
    assert denied_traffic.count_lost_packets() == denied_traffic.sent_count
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status reports no problem")

    cluster.wait_until_replicated()
    cluster.restart_nodes("switch-0", "switch-1", wipe=True)
    for pair in pairs:
        pair.assert_orientations_kept()


@from_both_releases
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_stopped_cluster_resumes_whole(cluster: Cluster, tenant: Tenant, is_killed: bool) -> None:
    pairs = [open_revoked_pair(tenant, 0, index) for index in (0, 1)]
    expected_resources, expected_history = list_resources(tenant), tenant.api.call("GET", "/v1/history")["history"]
    if is_killed:
        cluster.kill_nodes(*cluster.get_node_names("etcd", "relay", "controller", "leaf", "switch"))
    else:
        cluster.stop()

    cluster.build_directory = BUILD_DIRECTORY
    cluster.start()
    assert_contains(list_resources(tenant), expected_resources)
    assert_contains(tenant.api.call("GET", "/v1/history")["history"], expected_history)
    for pair in pairs:
        pair.assert_orientations_kept()
        Connection(pair.client, pair.server).open()


def test_an_earlier_backup_is_restored(cluster: Cluster, tenant: Tenant, tmp_path: Path) -> None:
    pair = open_revoked_pair(tenant, 0, 1)
    expected_resources = list_resources(tenant)
    cluster.run_command("backup", tmp_path / "backup")

    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart")
    tenant.create_security_group("discarded")
    cluster.run_command("restore", tmp_path / "backup")
    assert_contains(list_resources(tenant), expected_resources)
    pair.allowed[0].wait_until_flowing()
    pair.assert_orientations_kept()


def fetch_store_version(cluster: Cluster, name: str) -> float:
    return cluster.fetch_metrics(name)["epochwall_controller_store_format_version"]


def test_the_store_changes_its_version_with_the_last_controller(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(1, build_directory=previous_build_directory)
    previous_cluster = Cluster(cluster.directory, previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "controller-0", "controller-1")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.kill_nodes("controller-2")
    cluster.run_command("restore", tmp_path / "backup")
    network = cluster.admin.create_resource("network")
    assert fetch_store_version(cluster, "controller-0") == 3

    cluster.kill_nodes("controller-0", "controller-1")
    previous_cluster.start_nodes("controller-2")
    new_fields = {"qos_policy_id": None, "qos_policy_imposed": False}
    assert cluster.admin.get_resource("network", network["id"]) | new_fields == network
    cluster.admin.create_resource("network")
    cluster.start_nodes("controller-0", "controller-1")
    cluster.run_command("node", "restart", "controller-2")
    wait_until(lambda: fetch_store_version(cluster, "controller-0") == 5, "the store has version 5")

    cluster.kill_nodes("controller-2")
    previous_cluster.start_nodes("controller-2")
    wait_until(lambda: "etcd holds format_version 5" in cluster.read_log("controller-2"), "0.3.0 refuses the store")
    result = previous_cluster.run_command("restore", tmp_path / "backup", check=False)
    assert result.returncode != 0 and "format_version is 5" in result.stderr
    assert cluster.admin.get_resource("network", network["id"]) == network


def test_an_upgrade_converts_the_table_and_a_downgrade_restores_it_from_the_holders(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(3, build_directory=previous_build_directory)
    pair = open_revoked_pair(Tenant(cluster), 0, 0)
    for build_directory in (BUILD_DIRECTORY, previous_build_directory):
        assert "discarded" not in cluster.read_log("switch-0")
        cluster.wait_until_replicated()
        cluster.build_directory = build_directory
        cluster.run_command("node", "restart", "switch-0")
        pair.assert_orientations_kept()
        pair.revoke()
    assert "discarded" in cluster.read_log("switch-0"), "0.3.0 must not read table format 4"
    assert cluster.read_log("switch-0").count("ms after the request") == 1, "only the upgrade is a handover"


@pytest.mark.parametrize("host_fails_first", [False, True])
def test_holders_refill_each_other_soon_after_the_upgrade(cluster: Cluster, host_fails_first: bool) -> None:
    connection = open_replicated_connection(Tenant(cluster), 0)
    holders = cluster.get_node_names("switch")[1:]
    cluster.build_directory = BUILD_DIRECTORY
    first_nodes = [*cluster.get_node_names("relay", "controller", "leaf"), "switch-0"] if host_fails_first else []
    cluster.run_command("node", "restart", *first_nodes)
    time.sleep(3)  # Less than the 10 s between an idle port's probes.
    cluster.wait_until_replicated()
    cluster.kill_nodes("switch-0")
    if host_fails_first:
        cluster.run_command("node", "restart", *holders)
    for name in holders:
        cluster.restart_nodes(name, wipe=True)
        cluster.wait_until_healthy(name)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_replicated()
    assert connection.try_send(from_client=False, timeout=2)
    assert connection.try_send(from_client=True, timeout=2)


def test_a_connection_opens_within_a_host_after_an_earlier_controller_took_over(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(3, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])
    cluster.wait_until_switches_recovered()
    previous_cluster = Cluster(cluster.directory, previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("relay"), "controller-0", "switch-0")
    cluster.kill_nodes("controller-1", "controller-2")
    wait_until(lambda: cluster.fetch_metrics("controller-0")["epochwall_controller_active"], "controller-0 is active")
    cluster.wait_until_switches_recovered()
    time.sleep(2)  # controller-0 stores the known_listing of switch-0, which then asks for renewals.
    cluster.kill_nodes("controller-0")
    previous_cluster.start_nodes("controller-1")
    wait_until(lambda: cluster.fetch_metrics("controller-1")["epochwall_controller_active"], "controller-1 is active")
    Connection(client, server, "udp").open()
    cluster.kill_nodes("switch-2")
    assert any(Connection(client, server, "udp").try_send(from_client=True, timeout=2.5) for _ in range(4))
