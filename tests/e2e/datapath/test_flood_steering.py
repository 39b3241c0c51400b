"""The isolation between tenants' receive queues."""

import itertools
import socket
import struct
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.floods import create_interleaved_ports, is_isolated_after_a_first_flood, open_flow
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.vm import UDP_SEGMENT, Tenant


def is_flood_during_a_pause_isolated(cluster: Cluster, flood: Connection, victim: Connection) -> bool:
    flood_packet, victim_packet = (flow.build_packet(from_client=True, payload=bytes(1300)) for flow in (flood, victim))
    with cluster.keep_paused("switch-0"):
        for _ in range(30_000):  # More than the largest receive buffer holds.
            flood.client.send(flood_packet)
        victim.client.send(victim_packet)
    return victim.server.is_received(victim_packet, 2)


def open_flows_from_one_address(cluster: Cluster) -> tuple[Connection, Connection]:
    first, second = open_flow(Tenant(cluster)), open_flow(Tenant(cluster))
    cluster.admin.update_resource("port", second.client.id, **{"binding:profile": first.client.port["binding:profile"]})
    cluster.admin.wait_until_enforced()
    second.client.socket.close()
    second.client.socket = first.client.socket.dup()
    second.assert_delivered(from_client=True)
    return first, second


def test_flood_that_begins_during_a_pause_costs_a_neighbour_no_packet(tenant: Tenant) -> None:
    assert is_flood_during_a_pause_isolated(tenant.cluster, open_flow(tenant), open_flow(Tenant(tenant.cluster)))


@known_issue
def test_flood_from_a_shared_address_during_a_pause_costs_a_neighbour_no_packet(cluster: Cluster) -> None:
    check_promise(is_flood_during_a_pause_isolated(cluster, *open_flows_from_one_address(cluster)),
                  "the neighbour's packet was lost")


def test_flood_from_a_shared_address_costs_a_neighbour_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    flood, victim = open_flows_from_one_address(cluster)
    flood_packet = flood.build_packet(from_client=True, payload=bytes(1300))

    def send_batch(victim_packet: bytes) -> None:
        flood.client.send_burst([flood_packet] * 40)
        victim.client.send(victim_packet)

    assert is_isolated_after_a_first_flood(cluster, send_batch, victim)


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
    check_promise(is_isolated_after_a_first_flood(cluster, send_batch, victim),
                  "the neighbour's packet was lost in the second flood")


def is_flood_from_ports_isolated(tenants: list[Tenant], flooding_port_numbers: list[int]) -> bool:
    """The first of the two `tenants` floods."""
    port_numbers = itertools.cycle(flooding_port_numbers)
    flood, victim = map(open_flow, tenants)
    flood_packet = flood.build_packet(from_client=True, payload=bytes(1300))
    address, port = flood.client.vm_link.split(":")

    def send_batch(victim_packet: bytes) -> None:
        for port_number in itertools.islice(port_numbers, 40):
            flood.client.socket.sendto(port_number.to_bytes(8, "big") + flood_packet, (address, int(port)))
        victim.client.send(victim_packet)

    return is_isolated_after_a_first_flood(tenants[0].cluster, send_batch, victim)


def test_flood_from_thousands_of_ports_costs_a_neighbour_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenants = [Tenant(cluster), Tenant(cluster)]
    assert is_flood_from_ports_isolated(tenants, create_interleaved_ports(tenants))


def test_flood_from_sparse_port_numbers_costs_a_neighbour_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenants = [Tenant(cluster), Tenant(cluster)]
    port_numbers = create_interleaved_ports(tenants, port_count=4400, gap_size=9)
    port_numbers += port_numbers[-400:] * 40  # Most of the flood comes from the last ports.
    assert is_flood_from_ports_isolated(tenants, port_numbers)
