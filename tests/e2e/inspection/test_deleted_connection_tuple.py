"""Packets on the 5-tuple of a deleted TCP connection."""

from collections.abc import Callable

from support.cluster import Cluster
from support.packets import ACK, SYN, build_icmp, build_tcp
from support.vm import Tenant, Vm, assert_delivered, assert_dropped

VIRTUAL_ADDRESS = "10.0.200.1"


def open_connection(client: Vm, client_address: str, server: Vm) -> bytes:
    """Return the client's last segment."""
    assert_delivered(client, server, build_tcp(client_address, server.address, 40000, 22, SYN, 1000))
    assert_delivered(server, client, build_tcp(server.address, client_address, 22, 40000, SYN | ACK, 5000, 1001))
    segment = build_tcp(client_address, server.address, 40000, 22, ACK, 1001, 5001, b"payload")
    assert_delivered(client, server, segment)
    return segment


def test_an_unanswered_syn_admits_no_icmp_error_for_another_owner(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(3))
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    preferred, standby = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                          for index in (1, 2))
    segment = open_connection(standby, VIRTUAL_ADDRESS, server)
    syn = build_tcp(VIRTUAL_ADDRESS, server.address, 40000, 22, SYN, 2_000_000_000)
    assert_delivered(preferred, server, syn)
    tenant.api.call("DELETE", f"/v1/connections?port={standby.id}")

    assert_dropped(server, preferred, build_icmp(server.address, VIRTUAL_ADDRESS, 3, 3, 0, segment))
    assert_delivered(server, preferred, build_icmp(server.address, VIRTUAL_ADDRESS, 3, 3, 0, syn))


def test_an_earlier_connection_carries_no_repeated_syn_ack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server, client = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    open_connection(client, client.address, server)
    cluster.wait_until_replicated()
    cluster.kill_nodes("switch-0")
    tenant.api.call("DELETE", "/v1/connections?all=true")
    cluster.start_nodes("switch-0")
    cluster.wait_until_switches_recovered()

    syn_ack = build_tcp(server.address, client.address, 22, 40000, SYN | ACK, 300_000_000, 2001)
    for _ in range(60):  # Until the client's tombstone is freed.
        server.send(syn_ack)
        assert not client.is_received(syn_ack, 0.5), "a SYN-ACK without a SYN was delivered"


def test_a_previous_owners_syn_ack_answers_no_new_owners_syn(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server, previous = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    syn_ack = build_tcp(server.address, previous.address, 22, 40000, SYN | ACK, 5000, 1_000_001)
    assert_delivered(previous, server, build_tcp(previous.address, server.address, 40000, 22, SYN, 1_000_000))
    assert_delivered(server, previous, syn_ack)
    cluster.admin.call("DELETE", f"/v2.0/ports/{previous.id}")
    client = tenant.create_vm(2, [group_id], previous.address)

    assert_delivered(client, server, build_tcp(client.address, server.address, 40000, 22, SYN, 900_000))
    assert_dropped(server, client, syn_ack)
    assert_delivered(client, server, build_tcp(client.address, server.address, 40000, 22, SYN, 985_000))
    server.send(syn_ack)
    assert not client.is_received(syn_ack, 2), "the SYN-ACK for a deleted port reached the new owner"
