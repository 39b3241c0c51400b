"""Known issues of a migration that meets a fault."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.control_plane import find_active_controller
from support.known_issues import check_promise, known_issue
from support.vm import Tenant
from support.waiting import wait_until


def test_a_failover_after_a_migration_costs_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=1)
    client, server = connection.client, connection.server
    packet = Connection(client, server, "udp").build_packet(from_client=True)
    controller_name = find_active_controller(cluster)
    with cluster.keep_paused("switch-0"):
        cluster.admin.update_resource("port", client.id, **{"binding:host_id": "host-2"})
        epoch = cluster.admin.last_epoch
        wait_until(lambda: cluster.fetch_metrics("switch-2")["epochwall_switch_applied_epoch"] >= epoch,
                   "switch-2 has applied the migration")
        client.vm_link = cluster.get_node("switch-2")["vm_link"]
        client.send(packet)
        time.sleep(1)  # The next controller counts the 1.8 s before the delisting of switch-0 again.
        cluster.kill_nodes(controller_name)
        assert server.is_received(packet, 4), "the new flow's first datagram was lost"


@known_issue
def test_a_projects_drops_include_frames_to_a_restarted_previous_host(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    flow = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp")
    previous_vm_link = flow.client.vm_link
    tenant.migrate_vm(flow.client, 1)
    cluster.restart_nodes("switch-0", wipe=True)  # Its policy cache could otherwise still have the port.
    cluster.wait_until_healthy("switch-0")
    flow.client.vm_link = previous_vm_link
    flow.client.send(flow.build_packet(from_client=True))
    wait_until(lambda: "unknown_port" in cluster.admin.call("GET", "/v1/drops")["counts"], "the frame is counted")
    check_promise("unknown_port" in tenant.api.call("GET", "/v1/drops")["counts"], "the project's counts omit it")
