"""The rolling upgrade of relays and controllers, under switches of the previous release."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import EditStream, find_active_controller
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant


def test_released_switches_enforce_edits_at_every_step(start_cluster: Callable[..., Cluster],
                                                       released_build_directory: Path) -> None:
    cluster = start_cluster(3, build_directory=released_build_directory)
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
