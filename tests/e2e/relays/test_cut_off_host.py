"""Established connections of a host that reaches no relay."""

import socket
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.policy_cache import is_served_with_old_cache
from support.preload import build_addresses
from support.vm import Tenant
from support.waiting import wait_until


def open_connection_to_cut_off_host(cluster: Cluster, network: PrivateNetwork) -> Connection:
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    network.cut_links(cluster, ["switch-1"], cluster.get_node_names("relay"))
    return connection


def test_restore_keeps_the_connections_of_a_cut_off_host(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    connection = open_connection_to_cut_off_host(cluster, private_network)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= 2**44,
               "switch-0 has applied the restore")
    connection.wait_until_flowing()


def restore_to_generation_16(cluster: Cluster, backup_path: Path) -> None:
    """The tunnel header cannot express a binding of 16 generations earlier."""
    cluster.run_command("backup", backup_path)
    cluster.run_command("restore", backup_path, "--min-generation", 16)
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= 2**44,
               "switch-0 has applied the restore")
    time.sleep(2)  # Until every lease of the previous generation has expired.


@pytest.mark.parametrize("from_client", [True, False])
def test_a_restore_to_generation_16_keeps_the_connections_of_a_cut_off_host(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path,
        from_client: bool) -> None:
    cluster = start_cluster(2)
    connection = open_connection_to_cut_off_host(cluster, private_network)
    restore_to_generation_16(cluster, tmp_path / "backup")
    assert connection.try_send(from_client, timeout=3)
    connection.assert_flowing()


def test_a_restore_to_generation_16_does_not_revive_a_former_host(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    connection = open_connection_to_cut_off_host(cluster, private_network)
    for host_id in ("host-0", "host-1"):
        cluster.admin.update_resource("port", connection.server.id, **{"binding:host_id": host_id})
    restore_to_generation_16(cluster, tmp_path / "backup")
    connection.assert_blocked()


def test_cut_off_host_does_not_serve_a_previous_udp_address(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    connection = open_connection_to_cut_off_host(cluster, private_network)
    with socket.socket(type=socket.SOCK_DGRAM) as new_socket:
        new_socket.bind(("127.0.0.1", 0))
        profile = {"udp_address": f"127.0.0.1:{new_socket.getsockname()[1]}"}
        cluster.admin.update_resource("port", connection.server.id, **{"binding:profile": profile})
        assert cluster.admin.wait_until_enforced()["fenced_hosts"] == ["host-1"]
        connection.assert_blocked()

        private_network.heal()
        connection.server.socket = new_socket
        connection.wait_until_flowing()
        cluster.wait_until_switches_recovered()
        connection.server.receive_all()
        connection.client.receive_all()
        Connection(connection.client, connection.server).open().assert_flowing()


def test_a_cut_off_switch_serves_a_port_that_its_cache_lacks(private_network: PrivateNetwork,
                                                             start_cluster: Callable[..., Cluster]) -> None:
    assert is_served_with_old_cache(start_cluster(2), private_network)


def test_a_cut_off_switch_serves_a_large_tenant_that_its_cache_lacks(private_network: PrivateNetwork,
                                                                     start_cluster: Callable[..., Cluster]) -> None:
    assert is_served_with_old_cache(
        start_cluster(2), private_network,
        lambda tenant: tenant.api.create_resource("address_group", name="list", addresses=build_addresses(100_000)))


def test_a_wait_includes_a_cut_off_host_that_was_just_deleted(private_network: PrivateNetwork,
                                                              start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()
    connection = Connection(client, server).open()
    with private_network.partition(cluster, ["switch-0"], cluster.get_node_names("relay")):
        epoch = tenant.api.update_resource("port", server.id, security_groups=[])["epoch"]
        for vm in (client, server):
            cluster.admin.update_resource("port", vm.id, **{"binding:host_id": ""})
        cluster.admin.call("DELETE", "/v1/hosts/host-0")
        tenant.api.call("GET", f"/v1/epochs/{epoch}?wait=enforced")
        assert not connection.try_send(True)

    def list_pending_hosts() -> list[str]:
        tenant.api.update_resource("port", other_vm.id, security_groups=[tenant.create_open_security_group()])
        return tenant.api.call("GET", f"/v1/epochs/{tenant.api.last_epoch}")["pending_hosts"]

    other_vm = tenant.create_vm(1, [])
    wait_until(lambda: "(deleted)" not in list_pending_hosts(), "new edits no longer wait for the deleted host")
