"""Delays and drop counts at an address with several owners."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.packets import ACK, build_fragments, build_tcp, build_udp
from support.vm import Tenant, assert_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


@pytest.mark.parametrize("client_switch_fault", [None, "restart", "wipe"])
def test_a_new_flow_does_not_wait_for_a_standby_that_is_down(
        start_cluster: Callable[..., Cluster], client_switch_fault: str | None) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, other_server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    owner, _ = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                for index in (1, 2))
    cluster.wait_until_switches_recovered()
    if client_switch_fault:
        cluster.restart_nodes("switch-0", wipe=client_switch_fault == "wipe")
        cluster.wait_until_switches_recovered()
    cluster.kill_nodes("switch-2")
    flow = Connection(client, owner, "udp")
    flow.addresses = client.address, VIRTUAL_ADDRESS
    datagram = flow.build_packet(from_client=True)

    client.send(datagram)
    Connection(client, other_server).open()  # switch-0 has now read the datagram, and has sent it unless it waits.
    with cluster.keep_paused("switch-0"):
        is_received = owner.is_received(datagram, 1)
    assert is_received or owner.is_received(datagram), "the datagram was lost"
    assert is_received, "switch-0 held the datagram"


def count_drops_at_three_owners(cluster: Cluster, is_fragmented: bool) -> float:
    """Send one segment without a connection, whole or in two fragments."""
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group_id])
    owners = [tenant.create_vm(1, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
              for _ in range(3)]
    cluster.wait_until_switches_recovered()

    def fetch_drop_count() -> float:
        return sum(cluster.fetch_metrics(name)['epochwall_switch_drops_total{reason="no_connection"}']
                   for name in ("switch-0", "switch-1"))

    segment = build_tcp(client.address, VIRTUAL_ADDRESS, 700, 80, ACK, 1, 1, bytes(100))
    packets = build_fragments(segment, 64, 1) if is_fragmented else [segment]
    for packet in packets:
        client.send(packet)
    wait_until(lambda: fetch_drop_count() >= len(packets), "every packet is dropped")
    for owner in owners:  # These datagrams would follow any copy.
        assert_delivered(client, owner, build_udp(client.address, owner.address, 700, 53))
    return fetch_drop_count()


def test_a_segment_to_several_owners_counts_as_one_drop(start_cluster: Callable[..., Cluster]) -> None:
    assert count_drops_at_three_owners(start_cluster(3), is_fragmented=False) == 1


def test_a_fragment_to_several_owners_counts_as_one_drop(start_cluster: Callable[..., Cluster]) -> None:
    drop_count = count_drops_at_three_owners(start_cluster(3), is_fragmented=True)
    assert drop_count == 2, f"two fragments count as {drop_count} drops"
