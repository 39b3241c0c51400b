"""Known issues of a shared address whose peer has no entry for the connection."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue
from support.network import PrivateNetwork
from support.packets import ACK, SYN, build_tcp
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


@pytest.mark.parametrize("is_lost_between_handshakes", [False, pytest.param(True, marks=intermittent_known_issue)])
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
        time.sleep(2)  # An entry's time of last use is coarse.
        if is_lost_between_handshakes and owner is previous_owner:
            delete_entries_on_host_0(tenant)
    previous_owner.send(build_tcp(*to_server, ACK, 100_000_001, 100_000_001))  # Its entry is now the last one used.
    delete_entries_on_host_0(tenant)
    output = cluster.run_command("trace", server.id, VIRTUAL_ADDRESS, "--protocol", "tcp", "--src-port", 80,
                                 "--dst-port", 700, "--json").stdout
    segment = build_tcp(*to_owner, ACK, sequence + 1, sequence + 1, b"for current_owner")
    receiver = find_receiver(server, [current_owner, previous_owner], segment)
    check_promise(json.loads(output)["destination"]["port_id"] == receiver.id, "trace does not name the receiver")


@intermittent_known_issue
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
    if any(host["host_id"] == "host-2" for host in deletion.result().get("unanswered_hosts", [])):
        pytest.skip("switch-2 missed the deletion, which keeps the flow there even without a restart")
    cluster.wait_until_switches_recovered()
    receiver = find_receiver(client, [preferred_owner, standby], flow.build_packet(from_client=True, payload=b"last"))
    check_promise(receiver is preferred_owner, "the flow has stayed at the standby")
