"""Established connections of a host that misses an operator's change."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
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
