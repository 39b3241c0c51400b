"""Replicas and waits while holders, or the hosts that they serve, are down."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.packets import ACK, SYN
from support.vm import Tenant, send_until_delivered
from support.waiting import wait_until


def test_replicas_are_refilled_while_their_ports_host_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=0)
    cluster.kill_nodes("switch-0")
    for holder in ("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes(holder, wipe=True)
        cluster.wait_until_healthy(holder)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    assert connection.try_send(from_client=True, timeout=2), "no holder had a replica of the connection"


def test_replicas_are_refilled_after_a_migration_to_a_host_that_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, server_host_index=1, client_host_index=1)
    cluster.kill_nodes("switch-0")
    tenant.migrate_vms((connection.client, 0), (connection.server, 0))
    for holder in ("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes(holder, wipe=True)
        cluster.wait_until_healthy(holder)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    assert connection.try_send(from_client=True, timeout=2), "no holder had a replica of the connection"


def test_an_old_connection_survives_two_wipes_after_two_holders_paused(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])
    old_connection, new_connection = Connection(client, server).open(), Connection(client, server)
    cluster.wait_until_replicated()
    with cluster.keep_paused("switch-2", "switch-3"):
        new_connection.assert_delivered(True, SYN)
        server.send(new_connection.build_packet(False, SYN | ACK))  # Waits for the paused holders.
        time.sleep(3)
        cluster.kill_nodes("switch-0", "switch-1")
    cluster.wipe_nodes("switch-0", "switch-1")
    cluster.start_nodes("switch-0", "switch-1")
    cluster.wait_until_switches_recovered()
    is_delivered = any(old_connection.try_send(from_client) for from_client in [True, False] * 10)
    assert is_delivered, "old_connection ended, although switch-2 and switch-3 were never wiped"


def test_a_switch_whose_opens_wait_for_dead_holders_is_unhealthy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()
    wait_until(lambda: Connection(client, server, "udp").try_send(from_client=True), "a flow opens")
    cluster.kill_nodes("switch-1")
    Connection(client, server, "udp").try_send(from_client=True, timeout=2.5)  # The switch drops it after 2 s.
    for _ in range(30):  # The health check can fail briefly for another reason, such as a lapsed lease.
        is_opened = Connection(client, server, "udp").try_send(from_client=True)
        assert is_opened or not cluster.is_healthy("switch-0"), "/healthz answers 200 although no flow opens"
    cluster.start_nodes("switch-1")
    cluster.wait_until_healthy("switch-0")


def test_a_reversal_does_not_wait_for_a_wiped_departing_holder(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=1)
    cluster.admin.call("POST", "/v1/hosts/host-3/delist")
    with cluster.keep_paused("relay-1", "relay-2"):
        time.sleep(2.5)  # A delisting is written within about 2 s.
        cluster.restart_nodes("switch-3", wipe=True)
        reversal = connection.reverse()
        send_until_delivered(reversal.client, reversal.server, reversal.build_packet(True, SYN))
        syn_ack = reversal.build_packet(False, SYN | ACK)
        reversal.server.send(syn_ack)
        assert reversal.client.is_received(syn_ack, 2), "syn_ack waited for a majority of the relays"
