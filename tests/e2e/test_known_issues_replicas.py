"""Known issues of holders, and of entries that are restored from their replicas."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.network import PrivateNetwork
from support.packets import ACK, SYN, build_tcp, build_udp
from support.vm import SILENCE_TIMEOUT, Tenant, Vm, send_until_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


def create_server_and_owners(tenant: Tenant) -> tuple[Vm, Vm, Vm]:
    """Return VMs on hosts 0, 1 and 2. The second is the preferred owner of VIRTUAL_ADDRESS."""
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    preferred_owner, second_owner = (
        tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
        for index in (1, 2))
    tenant.cluster.wait_until_switches_recovered()
    return server, preferred_owner, second_owner


@intermittent_known_issue  # The restore may delist the lagging holder without reading it.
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
    check_promise(preferred_owner not in receivers, "preferred_owner received the reply to second_owner")


@intermittent_known_issue  # A switch that resumes in time executes the deletion too.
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
    check_promise(not previous_owner.is_received(segment, 2), "previous_owner received the segment for current_owner")


@known_issue
def test_a_switch_whose_opens_wait_for_dead_holders_is_unhealthy(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()
    wait_until(lambda: Connection(client, server, "udp").try_send(from_client=True), "a flow opens")
    cluster.kill_nodes("switch-1")
    Connection(client, server, "udp").try_send(from_client=True, timeout=2.5)  # The switch drops it after 2 s.
    for _ in range(30):  # The health check can fail briefly for another reason, such as a lapsed lease.
        is_opened = Connection(client, server, "udp").try_send(from_client=True)
        check_promise(is_opened or not cluster.is_healthy("switch-0"), "/healthz answers 200 although no flow opens")


@known_issue
def test_replicas_are_refilled_after_a_migration_to_a_host_that_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, server_host_index=1, client_host_index=1)
    cluster.kill_nodes("switch-0")
    tenant.migrate_vms((connection.client, 0), (connection.server, 0))
    for holder in ("switch-1", "switch-2", "switch-3"):
        cluster.restart_nodes(holder, wipe=True)
        cluster.wait_until_healthy(holder)
    cluster.wipe_nodes("switch-0")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    check_promise(connection.try_send(from_client=True, timeout=2), "no holder had a replica of the connection")


@intermittent_known_issue  # The controller must write the delisting just after the relays are paused.
def test_a_reversal_does_not_wait_for_a_wiped_departing_holder(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    connection = open_replicated_connection(Tenant(cluster), server_host_index=1)
    cluster.admin.call("POST", "/v1/hosts/host-3/delist")
    with cluster.keep_paused("relay-1", "relay-2"):
        time.sleep(2.5)  # A delisting is written within about 2 s.
        cluster.restart_nodes("switch-3", wipe=True)
        reversal = connection.reverse()
        send_until_delivered(reversal.client, reversal.server, reversal.build_packet(True, SYN))
        syn_ack = reversal.build_packet(False, SYN | ACK)
        reversal.server.send(syn_ack)
        check_promise(reversal.client.is_received(syn_ack, 2), "syn_ack waited for a majority of the relays")
