"""Operators' commands while tenants have filled a switch's connection table."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.packets import ACK, SYN
from support.vm import Tenant


def test_full_table_blocks_neither_a_restart_nor_up(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--max-connections", 256)
    while " full " not in cluster.run_command("node", "list").stdout:  # One tenant cannot fill the table.
        tenant = Tenant(cluster)
        groups = [tenant.create_open_security_group()]
        client, server = (tenant.create_vm(host_index, groups) for host_index in (0, 1))
        while True:
            connection = Connection(client, server)
            client.send(packet := connection.build_packet(True, SYN))
            if not server.is_received(packet, 0.5):
                break
            connection.assert_delivered(False, SYN | ACK)
            connection.assert_delivered(True)

    cluster.run_command("node", "restart", "--role", "switch", "--timeout", 30)
    cluster.stop()
    cluster.start("--timeout", 30)
