"""Known issues of addresses with several owners."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.packets import ACK, SYN, build_tcp
from support.vm import Tenant, assert_delivered

VIRTUAL_ADDRESS = "10.0.200.1"


@intermittent_known_issue
def test_a_new_flow_does_not_wait_for_a_standby_that_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, other_server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    owner, _ = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                for index in (1, 2))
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


@known_issue
def test_a_repeated_syn_ack_passes_on_a_reused_tuple_after_a_migration(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    owner, _ = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                for index in (1, 2))
    cluster.wait_until_switches_recovered()
    for sequence in (100_000_000, 200_000_000):
        assert_delivered(owner, server, build_tcp(VIRTUAL_ADDRESS, server.address, 40000, 80, SYN, sequence))
        syn_ack = build_tcp(server.address, VIRTUAL_ADDRESS, 80, 40000, SYN | ACK, sequence, sequence + 1)
        assert_delivered(server, owner, syn_ack)
        cluster.wait_until_replicated()
    tenant.migrate_vm(server, 3)
    cluster.wait_until_switches_recovered()
    server.send(syn_ack)
    check_promise(owner.is_received(syn_ack, 2), "the repeated SYN-ACK was dropped")
