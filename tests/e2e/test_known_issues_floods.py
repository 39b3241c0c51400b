"""Known issues of the isolation between tenants' receive queues."""

import socket
import struct
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.vm import UDP_SEGMENT, Tenant


def open_flow(tenant: Tenant) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp").open()


@known_issue
def test_flood_that_begins_during_a_pause_costs_a_neighbour_no_packet(tenant: Tenant) -> None:
    flood, victim = open_flow(tenant), open_flow(Tenant(tenant.cluster))
    flood_packet, victim_packet = (flow.build_packet(from_client=True, payload=bytes(1300)) for flow in (flood, victim))
    with tenant.cluster.keep_paused("switch-0"):
        for _ in range(30_000):  # More than the largest receive buffer holds.
            flood.client.send(flood_packet)
        victim.client.send(victim_packet)
    check_promise(victim.server.is_received(victim_packet, 2), "the neighbour's packet was lost")


def check_isolation_after_a_first_flood(cluster: Cluster, send_batch: Callable[[bytes], None], flood: Connection,
                                        victim: Connection) -> None:
    """`send_batch` sends 40 packets of `flood`, and the given one of `victim`. A pause stands for an overload."""
    for _ in range(2):
        flood.server.receive_all()
        victim.server.receive_all()
        filler_packet, last_packet = (victim.build_packet(from_client=True) for _ in range(2))
        with cluster.keep_paused("switch-0"):
            for _ in range(1000):  # More than the largest receive buffer holds.
                send_batch(filler_packet)
            send_batch(last_packet)
    check_promise(victim.server.is_received(last_packet, 2), "the neighbour's packet was lost in the second flood")


@intermittent_known_issue
def test_flood_costs_a_neighbour_in_its_gso_batches_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    flood, victim = open_flow(Tenant(cluster)), open_flow(Tenant(cluster))
    flood_frame = flood.client.port_number.to_bytes(8, "big") + flood.build_packet(True, payload=bytes(1300))
    address, port = flood.client.vm_link.split(":")

    def send_batch(victim_packet: bytes) -> None:
        flood.client.socket.sendmsg([flood_frame * 40, victim.client.port_number.to_bytes(8, "big"), victim_packet],
                                    [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(flood_frame)))], 0,
                                    (address, int(port)))

    cluster.admin.update_resource("port", victim.client.id, **{"binding:profile": flood.client.port["binding:profile"]})
    cluster.admin.wait_until_enforced()
    packet = victim.build_packet(from_client=True)
    send_batch(packet)
    assert victim.server.is_received(packet)
    check_isolation_after_a_first_flood(cluster, send_batch, flood, victim)


@intermittent_known_issue
def test_flood_among_interleaved_ports_costs_a_neighbour_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenants = [Tenant(cluster), Tenant(cluster)]
    for _ in range(6):
        cluster.admin.call("POST", "/v2.0/ports?fields=id", {"ports": [
            {"project_id": owner.api.project_id, "network_id": owner.network_id, "security_groups": [],
             "binding:host_id": "host-0"} for owner in tenants] * 400})
    flood, victim = map(open_flow, tenants)
    flood_packet = flood.build_packet(from_client=True, payload=bytes(1300))

    def send_batch(victim_packet: bytes) -> None:
        flood.client.send_burst([flood_packet] * 40)
        victim.client.send(victim_packet)

    check_isolation_after_a_first_flood(cluster, send_batch, flood, victim)
