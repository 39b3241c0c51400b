"""Live flows to an address that several ports own through allowed address pairs."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.packets import ACK, SYN, build_tcp, build_udp
from support.programs import BUILD_DIRECTORY
from support.vm import SILENCE_TIMEOUT, Tenant, Vm, assert_delivered, send_until_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


@pytest.mark.parametrize("owner_host_index", [0, 1], ids=["same_host", "two_hosts"])
@pytest.mark.parametrize("change", [{"admin_state_up": False}, {"binding:host_id": ""}, {"allowed_address_pairs": []},
                                    None], ids=["disabled", "unbound", "address_removed", "deleted"])
def test_live_udp_flow_reaches_the_standby(tenant: Tenant, owner_host_index: int,
                                           change: dict[str, object] | None) -> None:
    server_group = tenant.create_security_group(allow_egress=False)
    tenant.create_rule(server_group)
    client = tenant.create_vm(0, [tenant.create_security_group()])
    owner, standby = (tenant.create_vm(index, [server_group], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                      for index in (owner_host_index, 2))
    flow = Connection(client, owner, "udp")
    flow.addresses = client.address, VIRTUAL_ADDRESS
    flow.open()

    if change is None:
        tenant.cluster.admin.delete_resource("port", owner.id)
    else:
        tenant.cluster.admin.update_resource("port", owner.id, **change)
    tenant.cluster.admin.wait_until_enforced()
    flow.server = standby
    flow.open()


def create_server_and_owners(tenant: Tenant) -> tuple[Vm, Vm, Vm]:
    """Return VMs on hosts 0, 1 and 2. The second is the preferred owner of VIRTUAL_ADDRESS."""
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    preferred_owner, second_owner = (
        tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
        for index in (1, 2))
    tenant.cluster.wait_until_switches_recovered()
    return server, preferred_owner, second_owner


def test_a_reply_without_an_entry_reaches_the_owner_that_opened_the_flow(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    server, preferred_owner, second_owner = create_server_and_owners(tenant)
    flow = Connection(second_owner, server, "udp")
    flow.addresses = VIRTUAL_ADDRESS, server.address
    flow.open()
    with tenant.cluster.keep_paused("switch-2"):  # Only the server's entry is lost, as in a wipe before replication.
        wait_until(lambda: tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"], "it is deleted")
    reply = flow.build_packet(from_client=False)

    def find_receivers() -> list[str]:
        server.send(reply)
        return [vm.id for vm in (preferred_owner, second_owner) if vm.is_received(reply, 0.3)]

    receiver_ids = wait_until(find_receivers, "an owner receives the reply")
    assert preferred_owner.id not in receiver_ids, "preferred_owner received the reply"


def test_a_lagging_holder_does_not_move_a_udp_flow(private_network: PrivateNetwork,
                                                   start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    server, preferred_owner, second_owner = create_server_and_owners(Tenant(cluster))
    request = build_udp(VIRTUAL_ADDRESS, server.address, 700, 80)

    def exchange_datagrams(owner: Vm, payload: bytes) -> None:
        send_until_delivered(owner, server, request)
        send_until_delivered(server, owner, build_udp(server.address, VIRTUAL_ADDRESS, 80, 700, payload))
        server.receive_all()  # Discards duplicates, and lasts longer than REPLICATION_DELAY.

    exchange_datagrams(second_owner, b"first")
    exchange_datagrams(preferred_owner, b"second")
    with private_network.partition(cluster, ["switch-0"], ["switch-3"]):
        exchange_datagrams(second_owner, b"third")
        cluster.kill_nodes("switch-0")
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_switches_recovered()
    reply = build_udp(server.address, VIRTUAL_ADDRESS, 80, 700, b"restored")

    def find_receivers() -> list[Vm]:
        server.send(reply)
        return [vm for vm in (preferred_owner, second_owner) if vm.is_received(reply, SILENCE_TIMEOUT)]

    receivers = wait_until(find_receivers, "an owner receives the reply")
    assert preferred_owner not in receivers, "preferred_owner received the reply to second_owner"


def test_a_restored_previous_owner_gets_no_segment_of_its_successor(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    server, previous_owner, current_owner = create_server_and_owners(tenant)
    to_server, to_owner = (VIRTUAL_ADDRESS, server.address, 700, 80), (server.address, VIRTUAL_ADDRESS, 80, 700)
    for owner, sequence in ((previous_owner, 100_000_000), (current_owner, 200_000_000)):
        send_until_delivered(owner, server, build_tcp(*to_server, SYN, sequence))
        send_until_delivered(server, owner, build_tcp(*to_owner, SYN | ACK, sequence, sequence + 1))
        send_until_delivered(owner, server, build_tcp(*to_server, ACK, sequence + 1, sequence + 1))
    cluster.wait_until_replicated()
    with cluster.keep_paused("switch-1", "switch-2"):  # Only the server's entries are lost.
        wait_until(lambda: tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"], "they are deleted")
    cluster.wait_until_switches_recovered()
    cluster.restart_nodes("switch-1", wipe=True)
    cluster.wait_until_switches_recovered()
    segment = build_tcp(*to_owner, ACK, sequence + 1, sequence + 1, b"for current_owner")
    server.send(segment)
    assert not previous_owner.is_received(segment, 2), "previous_owner received the segment for current_owner"
    send_until_delivered(server, current_owner, segment)


@pytest.mark.parametrize("change, sequence_distance, migrates_client", [
    pytest.param({"admin_state_up": False}, 100_000_000, False, id="disabled"),
    pytest.param({"binding:host_id": ""}, 100_000_000, False, id="unbound"),
    pytest.param({"allowed_address_pairs": []}, 100_000_000, False, id="address_removed"),
    pytest.param(None, 100_000_000, False, id="deleted"),
    pytest.param(None, 10_000_000, False, id="deleted_with_near_numbers"),
    pytest.param(None, 100_000_000, True, id="deleted_after_migration")])
def test_a_previous_owner_gets_no_segment_when_its_successor_cannot_receive(
        tenant: Tenant, change: dict[str, object] | None, sequence_distance: int, migrates_client: bool) -> None:
    admin = tenant.cluster.admin
    client, previous_owner, current_owner = create_server_and_owners(tenant)
    to_owner, to_client = (client.address, VIRTUAL_ADDRESS, 700, 80), (VIRTUAL_ADDRESS, client.address, 80, 700)
    for owner, sequence in ((previous_owner, 100_000_000), (current_owner, 100_000_000 + sequence_distance)):
        send_until_delivered(client, owner, build_tcp(*to_owner, SYN, sequence))
        send_until_delivered(owner, client, build_tcp(*to_client, SYN | ACK, sequence, sequence + 1))
        send_until_delivered(client, owner, build_tcp(*to_owner, ACK, sequence + 1, sequence + 1))
        admin.update_resource("port", previous_owner.id, admin_state_up=owner is current_owner)
        admin.wait_until_enforced()
    if migrates_client:
        tenant.migrate_vm(client, 1)
    if change is None:
        admin.delete_resource("port", current_owner.id)
    else:
        admin.update_resource("port", current_owner.id, **change)
    admin.wait_until_enforced()
    segment = build_tcp(*to_owner, ACK, sequence + 1, sequence + 1, b"for current_owner")
    for _ in range(2):  # The first segment ends the entry of a deleted port.
        client.send(segment)
        assert not previous_owner.is_received(segment, SILENCE_TIMEOUT), "previous_owner received the segment"


def test_a_udp_flow_waits_for_no_owner_after_an_upgrade(start_cluster: Callable[..., Cluster],
                                                        previous_build_directory: Path) -> None:
    cluster = start_cluster(4, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server, other_server = (tenant.create_vm(index, [group_id]) for index in (0, 1, 1))
    tenant.create_vm(2, [group_id], allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
    datagram = Connection(client, server, "udp").open().build_packet(from_client=True)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "switch-0")

    client.send(datagram)
    Connection(client, other_server).open()  # switch-0 has now read the datagram, and has sent it unless it waits.
    with cluster.keep_paused("switch-0"):
        assert server.is_received(datagram, 2), "switch-0 holds the datagram"


def test_trace_names_the_owner_that_retains_the_connection(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    server = tenant.create_vm(0, [tenant.create_open_security_group()])
    group_id = tenant.create_security_group()
    _, second_owner = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                       for index in (1, 2))
    cluster.wait_until_switches_recovered()
    flow = Connection(second_owner, server, "udp")
    flow.addresses = VIRTUAL_ADDRESS, server.address
    flow.open()
    with cluster.keep_paused("switch-2"):  # Only the server's entry is lost, as in a wipe before replication.
        wait_until(lambda: tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"], "it is deleted")
    cluster.wait_until_switches_recovered()
    # A query does not wait for a host that the controller has not heard since its pause.
    wait_until(lambda: not tenant.api.call("GET", "/v1/connections")["unanswered_hosts"], "switch-2 answers queries")
    output = cluster.run_command("trace", server.id, VIRTUAL_ADDRESS, "--protocol", "udp", "--src-port", 80,
                                 "--dst-port", flow.src_port, "--json").stdout
    wait_until(lambda: flow.try_send(from_client=False), "second_owner receives the reply")
    result = json.loads(output)
    assert result["destination"]["port_id"] == second_owner.id
    assert [host["drop_reason"] for host in result["hosts"]] == [None, None]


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
    assert_delivered(server, owner, syn_ack)
