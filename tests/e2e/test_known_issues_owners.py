"""Known issues of addresses with several owners."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.packets import ACK, build_tcp
from support.vm import Tenant
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


@pytest.mark.parametrize("client_switch_fault", [None, "restart", pytest.param("wipe", marks=intermittent_known_issue)])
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
    check_promise(is_received, "switch-0 held the datagram")


@intermittent_known_issue
def test_a_segment_to_several_owners_counts_as_one_drop(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group_id])
    for _ in range(3):
        tenant.create_vm(1, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
    cluster.wait_until_switches_recovered()

    client.send(build_tcp(client.address, VIRTUAL_ADDRESS, 700, 80, ACK, 1, 1))
    drop_count = wait_until(
        lambda: sum(cluster.fetch_metrics(name)['epochwall_switch_drops_total{reason="no_connection"}']
                    for name in ("switch-0", "switch-1")), "the segment is dropped")
    check_promise(drop_count == 1, f"one segment counts as {drop_count} drops")
