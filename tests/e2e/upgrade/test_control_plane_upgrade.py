"""The rolling upgrade of relays and controllers, and the raise of the cluster version."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import EditStream, find_active_controller
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture(params=["previous_build_directory", "release_0_4_0_directory"], ids=["0.3.0", "0.4.0"])
def cluster(start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Cluster:
    return start_cluster(3, build_directory=request.getfixturevalue(request.param))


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
    cluster.wait_until_healthy(*cluster.get_node_names("switch", "relay", "controller"))


def test_a_host_that_is_down_delays_the_raise_until_the_operator_finishes(cluster: Cluster) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(2, [group_id])
    previous_cluster = Cluster(cluster.directory, cluster.build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("relay", "controller"), "switch-0", "switch-1")
    wait_until(lambda: cluster.admin.call("GET", "/v1/upgrade")["outdated_hosts"] == ["host-2"], "host-2 is named")
    assert cluster.run_command("upgrade", "finish", check=False).returncode == 1
    assert tenant.api.request("POST", "/v1/upgrade/finish").status == 403

    cluster.kill_nodes("switch-2")
    wait_until(lambda: re.search("host-2 +unreachable", cluster.run_command("upgrade", "status").stdout),
               "host-2 is unreachable")
    assert "version is 5" in cluster.run_command("upgrade", "finish").stdout

    previous_cluster.start_nodes("switch-2")
    wait_until(lambda: "install release" in cluster.run_command("node", "list", check=False).stdout,
               "the relays refuse the outdated switch")
    cluster.run_command("node", "restart", "switch-2")
    cluster.wait_until_switches_recovered()
    Connection(client, server).open()


def test_an_outdated_leaf_delays_the_raise(start_cluster: Callable[..., Cluster],
                                           previous_build_directory: Path) -> None:
    cluster = start_cluster(1, "--leaves", 1, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("relay", "controller", "switch"))
    wait_until(lambda: cluster.admin.call("GET", "/v1/upgrade")["outdated_relays"] == ["leaf-0"], "leaf-0 is named")
    cluster.run_command("node", "restart", "leaf-0")
    wait_until_upgraded(cluster)


def test_an_active_controller_of_0_4_0_counts_as_outdated(start_cluster: Callable[..., Cluster],
                                                          release_0_4_0_directory: Path) -> None:
    cluster = start_cluster(1, build_directory=release_0_4_0_directory)
    cluster.build_directory = BUILD_DIRECTORY
    assert re.search("a controller +outdated", cluster.run_command("upgrade", "status").stdout)
    assert cluster.run_command("upgrade", "finish", check=False).returncode == 1
