"""A shared address whose peer has no entry for the connection."""

import contextlib
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.packets import ACK, SYN, build_tcp, build_udp
from support.vm import SILENCE_TIMEOUT, Tenant, Vm, send_until_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


def create_peer_and_owners(tenant: Tenant) -> tuple[Vm, Vm, Vm]:
    """Return VMs on hosts 0, 1 and 2. The second is the preferred owner of VIRTUAL_ADDRESS."""
    group_id = tenant.create_open_security_group()
    peer = tenant.create_vm(0, [group_id])
    preferred_owner, standby = (
        tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
        for index in (1, 2))
    tenant.cluster.wait_until_switches_recovered()
    return peer, preferred_owner, standby


def find_receiver(sender: Vm, owners: list[Vm], packet: bytes) -> Vm:
    def try_send() -> Vm | None:
        sender.send(packet)
        return next((owner for owner in owners if owner.is_received(packet, SILENCE_TIMEOUT)), None)

    return wait_until(try_send, "an owner receives the packet")


def delete_entries_on_host_0(tenant: Tenant) -> None:
    tenant.cluster.wait_until_replicated()
    with tenant.cluster.keep_paused("switch-1", "switch-2"):
        wait_until(lambda: tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"], "they are deleted")
    tenant.cluster.wait_until_switches_recovered()


@pytest.mark.parametrize("is_lost_between_handshakes", [False, True])
def test_trace_names_the_receiver_among_owners_that_retain_a_tuple(
        start_cluster: Callable[..., Cluster], is_lost_between_handshakes: bool) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    server, previous_owner, current_owner = create_peer_and_owners(tenant)
    to_server, to_owner = (VIRTUAL_ADDRESS, server.address, 700, 80), (server.address, VIRTUAL_ADDRESS, 80, 700)
    for owner, sequence in ((previous_owner, 100_000_000), (current_owner, 200_000_000)):
        send_until_delivered(owner, server, build_tcp(*to_server, SYN, sequence))
        send_until_delivered(server, owner, build_tcp(*to_owner, SYN | ACK, sequence, sequence + 1))
        send_until_delivered(owner, server, build_tcp(*to_server, ACK, sequence + 1, sequence + 1))
        if is_lost_between_handshakes and owner is previous_owner:
            delete_entries_on_host_0(tenant)
    previous_owner.send(build_tcp(*to_server, ACK, 100_000_001, 100_000_001))  # Its entry is now the last one used.
    delete_entries_on_host_0(tenant)
    output = cluster.run_command("trace", server.id, VIRTUAL_ADDRESS, "--protocol", "tcp", "--src-port", 80,
                                 "--dst-port", 700, "--json").stdout
    segment = build_tcp(*to_owner, ACK, sequence + 1, sequence + 1, b"for current_owner")
    receiver = find_receiver(server, [current_owner, previous_owner], segment)
    assert receiver is current_owner
    assert json.loads(output)["destination"]["port_id"] == receiver.id, "trace does not name the receiver"


def test_a_deleted_flow_leaves_the_standby_despite_a_restart(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    client, preferred_owner, standby = create_peer_and_owners(tenant)
    flow = Connection(client, standby, "udp")
    flow.addresses = client.address, VIRTUAL_ADDRESS
    for is_enabled in (False, True):
        cluster.admin.update_resource("port", preferred_owner.id, admin_state_up=is_enabled)
        cluster.admin.wait_until_enforced()
        if not is_enabled:
            flow.open()
    time.sleep(1.5)  # For the background write of switch-0's policy cache.
    with ThreadPoolExecutor() as executor:
        with private_network.partition(cluster, ["switch-2"], cluster.get_node_names("relay")):  # It deletes last.
            deletion = executor.submit(tenant.api.call, "DELETE", "/v1/connections?all=true")
            time.sleep(0.2)
            cluster.restart_nodes("switch-0")
            flow.try_send(from_client=True, timeout=0.7)
    deletion.result()
    cluster.wait_until_switches_recovered()
    receiver = find_receiver(client, [preferred_owner, standby], flow.build_packet(from_client=True, payload=b"last"))
    assert receiver is preferred_owner, "the flow has stayed at the standby"


@pytest.mark.parametrize("trigger", [None, "owner_paused", "confirmation_lost"])
def test_replies_return_to_the_owner_that_opened_the_flow(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], trigger: str | None) -> None:
    cluster = start_cluster(4)
    server, preferred, standby = create_peer_and_owners(Tenant(cluster))
    if trigger == "confirmation_lost":  # A kill before switch-0 has sent the confirmation has the same effect.
        private_network.cut_links(cluster, ["switch-0"], ["switch-2"], one_way=True)
    send_until_delivered(standby, server, build_udp(VIRTUAL_ADDRESS, server.address, 4000, 5000, b"request"))
    time.sleep(0.02)  # After the confirmation, and before any push for which no packet waits.
    cluster.kill_nodes("switch-0")
    private_network.heal()
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_switches_recovered()
    with cluster.keep_paused("switch-2") if trigger == "owner_paused" else contextlib.nullcontext():
        server.send(build_udp(server.address, VIRTUAL_ADDRESS, 5000, 4000, b"first reply"))
        time.sleep(0.5)
    time.sleep(1)
    preferred.receive_all()
    standby.receive_all()
    for index in range(20):
        server.send(build_udp(server.address, VIRTUAL_ADDRESS, 5000, 4000, b"reply %d" % index))
        time.sleep(0.05)
    counts = {"preferred": len(preferred.receive_all()), "standby": len(standby.receive_all())}
    assert counts == {"preferred": 0, "standby": 20}
