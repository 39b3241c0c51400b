"""The rolling upgrade of relays and controllers, under switches of the previous release."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import EditStream, find_active_controller
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], release_0_1_0_directory: Path) -> Cluster:
    return start_cluster(3, build_directory=release_0_1_0_directory)


def test_released_switches_enforce_edits_at_every_step(cluster: Cluster) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(group_id, protocol="tcp")
    client = tenant.create_vm(0, [group_id])
    connection = Connection(client, tenant.create_vm(1, [group_id])).open()
    active_controller = find_active_controller(cluster)
    standbys = [name for name in cluster.get_node_names("controller") if name != active_controller]

    cluster.build_directory = BUILD_DIRECTORY
    with EditStream(cluster):
        for name in [*cluster.get_node_names("relay"), *standbys, active_controller]:
            cluster.restart_nodes(name)
            cluster.wait_until_healthy(name)
            tenant.delete_rule(rule_id)
            connection.assert_blocked()
            rule_id = tenant.create_rule(group_id, protocol="tcp")
            connection.assert_flowing()
            Connection(client, tenant.create_vm(2, [group_id])).open()
    tenant.migrate_vm(connection.server, 2)
    connection.wait_until_flowing()
    assert sum(cluster.fetch_metrics(name)["epochwall_controller_placement_epochs_total"]
               for name in cluster.get_node_names("controller")) > 0
    cluster.wait_until_healthy(*cluster.get_node_names("switch", "relay", "controller"))


def test_upgrading_the_controllers_first_only_delays_edits(cluster: Cluster) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(group_id, protocol="tcp")
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()

    cluster.build_directory = BUILD_DIRECTORY
    cluster.restart_nodes(*cluster.get_node_names("controller"))
    wait_until(lambda: "protocol_version 2" in cluster.run_command("node", "list", check=False).stdout,
               "the controller names the relays' refusal")
    for name in cluster.get_node_names("relay"):
        Connection(connection.client, connection.server).open()
        cluster.restart_nodes(name)
        cluster.wait_until_healthy(name)
        connection.assert_flowing()
    tenant.delete_rule(rule_id)
    connection.assert_blocked()


def test_a_large_network_is_not_disabled_while_version_0_2_0_may_take_over(start_cluster: Callable[..., Cluster],
                                                                           release_0_2_0_directory: Path) -> None:
    cluster = start_cluster(1, build_directory=release_0_2_0_directory)
    cluster.kill_nodes("controller-2")
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "--role", "relay")
    cluster.run_command("node", "restart", "controller-0", "controller-1")
    network_id = cluster.admin.create_resource("network")["id"]
    for _ in range(5):
        cluster.admin.call("POST", "/v2.0/ports?fields=id",
                           {"ports": [{"network_id": network_id, "description": "d" * 255}] * 4000})
    request = "PUT", f"/v2.0/networks/{network_id}", {"network": {"admin_state_up": False}}
    assert cluster.admin.request(*request).status == 413

    cluster.run_command("node", "start", "controller-2")
    wait_until(lambda: cluster.admin.request(*request).status == 200, "the network is disabled")
