"""A migration during another fault."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.packets import build_udp
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until


def check_uncommitted_migration(cluster: Cluster, is_holder: bool) -> None:
    """Moves a port from host-1. The controller logs that only until it has noticed the relays' failure."""
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    cluster.wait_until_switches_recovered()
    holders = {host["host_id"]: host["holders"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]}
    host_id = next(other for other in holders if other != "host-1" and (other in holders["host-1"]) == is_holder)
    with cluster.keep_paused("relay-0", "relay-1"):
        assert cluster.admin.send("PUT", f"/v2.0/ports/{server.id}", {"port": {"binding:host_id": host_id}},
                                  timeout=60).status == 503
        packet = build_udp(client.address, server.address, 4000, 53)
        client.send(packet)
        check_promise(server.is_received(packet, 3), "a new flow did not reach the port")


@pytest.mark.parametrize("is_holder", [True, False], ids=["to-a-holder", "to-another-host"])
def test_an_uncommitted_migration_does_not_stall_its_port(start_cluster: Callable[..., Cluster],
                                                          is_holder: bool) -> None:
    check_uncommitted_migration(start_cluster(6), is_holder)


@intermittent_known_issue
def test_an_uncommitted_migration_does_not_stall_its_port_during_an_upgrade(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(4, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    for role in ("relay", "controller"):
        cluster.run_command("node", "restart", "--role", role)
    for index in range(3):  # switch-3 keeps the cluster version from rising.
        cluster.run_command("node", "restart", f"switch-{index}")
    check_uncommitted_migration(cluster, is_holder=True)


@intermittent_known_issue
def test_a_resumed_previous_host_does_not_reorder_packets(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(5, "--workers", 4))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    for _ in range(4):
        connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
        tenant.cluster.wait_until_replicated()
        first_packet = connection.build_packet(from_client=True)
        with tenant.cluster.keep_paused("switch-1"):
            connection.client.send(first_packet)
            tenant.cluster.admin.update_resource("port", connection.server.id, **{"binding:host_id": "host-2"})
            wait_until(lambda: connection.try_send(True, 0.1), "a later packet reaches the new host")
        check_promise(not connection.server.is_received(first_packet, 0.5), "first_packet arrived after a later packet")
