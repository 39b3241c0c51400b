"""Unusual TCP handshakes and closes, with crafted segments and with the kernel's own stack."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.packets import ACK, RST, SYN, build_tcp
from support.vm import Tenant, Vm, assert_delivered, assert_dropped, send_until_delivered
from support.vm_pair import VmPair, assert_all_blocked

on_one_or_two_hosts = pytest.mark.parametrize("server_host_index", [0, 1], ids=["same_host", "two_hosts"])


def build_segment(sender: Vm, receiver: Vm, flags: int, sequence: int, acknowledgement: int = 0,
                  payload: bytes = b"") -> tuple[Vm, Vm, bytes]:
    """Return the arguments of `assert_delivered` for a segment whose L4 ports are both 5000."""
    return sender, receiver, build_tcp(sender.address, receiver.address, 5000, 5000, flags, sequence, acknowledgement,
                                       payload)


@on_one_or_two_hosts
@pytest.mark.parametrize("history", ["time_wait", "client_rebooted", "port_recreated"])
def test_linux_reconnects_on_a_tuple_that_the_server_still_holds(tenant: Tenant, attach_vm: AttachVm,
                                                                 server_host_index: int, history: str) -> None:
    client_group = tenant.create_security_group()
    client, server = attach_vm(0, [client_group]), attach_vm(server_host_index, [tenant.create_open_security_group()])
    server.start_tcp_peer_server()
    client.run_tcp_peer("upload" if history == "time_wait" else "abandon", server.address)
    server.wait_for_socket("time-wait" if history == "time_wait" else "established")
    if history == "port_recreated":
        tenant.api.delete_resource("port", client.id)
        client = attach_vm(0, [client_group], client.address)
    client.run_tcp_peer("connect", server.address)


@on_one_or_two_hosts
def test_linux_is_refused_by_a_closed_port(tenant: Tenant, attach_vm: AttachVm, server_host_index: int) -> None:
    client = attach_vm(0, [tenant.create_security_group()])
    server = attach_vm(server_host_index, [tenant.create_open_security_group()])
    result = client.run_tcp_peer("connect", server.address, check=False)
    assert "ConnectionRefusedError" in result.stderr


@on_one_or_two_hosts
def test_unanswered_syn_admits_only_its_answers(tenant: Tenant, server_host_index: int) -> None:
    client = tenant.create_vm(0, [tenant.create_security_group()])
    server = tenant.create_vm(server_host_index, [tenant.create_open_security_group()])
    assert_delivered(*build_segment(client, server, SYN, 100))
    assert_dropped(*build_segment(client, server, ACK, 101, 901, b"data"))
    assert_dropped(*build_segment(server, client, ACK, 901, 101, b"data"))
    assert_dropped(*build_segment(server, client, RST | ACK, 0, 101, b"data"))
    assert_dropped(*build_segment(server, client, SYN | ACK, 900, 77))

    assert_delivered(*build_segment(server, client, ACK, 555, 666))
    assert_delivered(*build_segment(client, server, RST, 666))
    assert_delivered(*build_segment(client, server, SYN, 100))
    assert_delivered(*build_segment(server, client, SYN | ACK, 900, 101))
    assert_delivered(*build_segment(server, client, ACK, 901, 101, b"data"))


@on_one_or_two_hosts
def test_syn_ack_may_acknowledge_the_data_of_a_syn(tenant: Tenant, server_host_index: int) -> None:
    """As with TCP Fast Open."""
    client = tenant.create_vm(0, [tenant.create_security_group()])
    server = tenant.create_vm(server_host_index, [tenant.create_open_security_group()])
    assert_delivered(*build_segment(client, server, SYN, 100, 0, b"data"))
    assert_delivered(*build_segment(server, client, SYN | ACK, 900, 105))
    assert_delivered(*build_segment(server, client, ACK, 901, 105, b"data"))


@pytest.mark.parametrize("wiped_name", [None, "switch-0", "switch-1"])
def test_syn_ack_may_acknowledge_data_that_the_repeated_syn_lacks(start_cluster: Callable[..., Cluster],
                                                                  wiped_name: str | None) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    client = tenant.create_vm(0, [tenant.create_security_group()])
    server = tenant.create_vm(1, [tenant.create_open_security_group()])
    send_until_delivered(*build_segment(client, server, SYN, 100, 0, b"data"))
    if wiped_name:
        cluster.restart_nodes(wiped_name, wipe=True)
    send_until_delivered(*build_segment(client, server, SYN, 100))
    assert_delivered(*build_segment(server, client, SYN | ACK, 900, 105))
    assert_delivered(*build_segment(client, server, ACK, 105, 901))


@on_one_or_two_hosts
def test_simultaneous_open_passes_every_segment(tenant: Tenant, server_host_index: int) -> None:
    group = tenant.create_open_security_group()
    first, second = tenant.create_vm(0, [group]), tenant.create_vm(server_host_index, [group])
    for segment in (build_segment(first, second, SYN, 100), build_segment(second, first, SYN, 1 << 30),
                    build_segment(first, second, SYN | ACK, 100, (1 << 30) + 1),
                    build_segment(second, first, SYN | ACK, 1 << 30, 101),
                    build_segment(first, second, ACK, 101, (1 << 30) + 1, b"data"),
                    build_segment(second, first, ACK, (1 << 30) + 1, 105, b"data")):
        assert_delivered(*segment)


@on_one_or_two_hosts
def test_ack_that_crosses_a_reset_leaves_the_connection_closed(tenant: Tenant, server_host_index: int) -> None:
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(server_host_index, [group])).open()
    connection.assert_delivered(True, RST)
    connection.assert_delivered(False, ACK, b"")
    listed = tenant.api.call("GET", "/v1/connections")["connections"]
    assert [entry["state"] for entry in listed] == ["closed"]


@on_one_or_two_hosts
@pytest.mark.parametrize("fault", ["none", "restart", "wipe", "migration"])
def test_unanswered_syn_from_the_server_does_not_reverse_a_denied_connection(tenant: Tenant, server_host_index: int,
                                                                             fault: str) -> None:
    pair = VmPair(tenant, 0, server_host_index).open_connections()
    connection = pair.open_revocable("tcp")
    pair.revoke()
    connection.reverse().assert_delivered(True, SYN)
    tenant.cluster.wait_until_replicated()
    if fault == "migration":
        tenant.migrate_vms((pair.client, 2), (pair.server, 3))
    elif fault != "none":
        tenant.cluster.restart_nodes("switch-0", "switch-1", wipe=fault == "wipe")
    tenant.cluster.wait_until_switches_recovered()
    pair.assert_orientations_kept()


@on_one_or_two_hosts
def test_reversed_tuple_keeps_its_new_orientation_after_an_immediate_wipe(tenant: Tenant,
                                                                          server_host_index: int) -> None:
    """The replicas had the old orientation, at the same sequence numbers."""
    pair = VmPair(tenant, 0, server_host_index)
    old_connection = pair.open_revocable("tcp").reverse().open()
    tenant.cluster.wait_until_replicated()
    connection = old_connection.reverse().open()
    tenant.cluster.restart_nodes("switch-0", "switch-1", wipe=True)
    tenant.cluster.wait_until_switches_recovered()
    pair.revoke()
    assert_all_blocked([connection])


@pytest.mark.parametrize("wiped_switch", ["switch-0", "switch-1"])
def test_a_repeated_syn_ack_passes_after_one_wipe(start_cluster: Callable[..., Cluster], wiped_switch: str) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    for _ in range(5):  # A round shows nothing if the entry is replicated before the kill.
        cluster.wait_until_switches_recovered()
        connection = Connection(client, server)
        connection.assert_delivered(True, SYN)
        syn_ack = connection.build_packet(False, SYN | ACK)
        server.send(syn_ack)
        assert client.is_received(syn_ack, 2)
        cluster.restart_nodes(wiped_switch, wipe=True)  # The client's ACK is lost meanwhile.
        cluster.wait_until_switches_recovered()
        assert_delivered(server, client, syn_ack)
        connection.wait_until_flowing()


@pytest.mark.parametrize("excess_size", [1, 30_000, 70_000])
def test_a_syn_ack_with_a_wrong_number_reverses_no_connection(tenant: Tenant, excess_size: int) -> None:
    server_group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group_id)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group_id])
    connection = Connection(client, server).open()
    src_port, dst_port = connection.src_port, connection.dst_port
    assert_delivered(server, client, build_tcp(server.address, client.address, dst_port, src_port, SYN, 900_000_000))
    assert_dropped(client, server, build_tcp(client.address, server.address, src_port, dst_port, SYN | ACK,
                                             700_000_000, 900_000_001 + excess_size))
    tenant.delete_rule(rule_id)
    assert_all_blocked([connection])
