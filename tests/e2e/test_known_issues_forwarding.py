"""Known issues of established connections."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"
GENERATION_SHIFT = 44


def open_connection(tenant: Tenant) -> Connection:
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()


@intermittent_known_issue
def test_a_redirected_packet_is_not_overtaken(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    connection = open_connection(tenant)
    tenant.cluster.wait_until_replicated()
    first_packet = connection.build_packet(from_client=True)
    with tenant.cluster.keep_paused("switch-1"):
        connection.client.send(first_packet)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
    check_promise(not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet")


@known_issue
def test_a_reply_without_an_entry_reaches_the_owner_that_opened_the_flow(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    preferred_owner, second_owner = (
        tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
        for index in (1, 2))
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
    check_promise(preferred_owner.id not in receiver_ids, "preferred_owner received the reply")


@known_issue
def test_a_cut_off_switch_serves_a_port_that_its_cache_lacks(private_network: PrivateNetwork,
                                                             start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    cache_file = Path(cluster.get_node("switch-1")["state_dir"], "policy")
    wait_until(cache_file.exists, "switch-1 has a policy cache")
    with cluster.keep_paused("switch-1"):
        old_contents = cache_file.read_bytes()
    connection = open_connection(Tenant(cluster))
    with private_network.partition(cluster, ["switch-1"], cluster.get_node_names("relay")):
        cluster.kill_nodes("switch-1")
        cache_file.write_bytes(old_contents)  # As if the kill had preceded the background write.
        cluster.start_nodes("switch-1")
        is_delivered = connection.try_send(from_client=True, timeout=3)
    connection.wait_until_flowing()
    check_promise(is_delivered, "the connection stalled until switch-1 reached a relay")


@known_issue
def test_a_restore_to_generation_16_keeps_the_connections_of_a_cut_off_host(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    connection = open_connection(Tenant(cluster))
    cluster.run_command("backup", tmp_path / "backup")
    with private_network.partition(cluster, ["switch-1"], cluster.get_node_names("relay")):
        cluster.run_command("restore", tmp_path / "backup", "--min-generation", 16)
        wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= 1 << GENERATION_SHIFT,
                   "switch-0 has applied the restore")
        is_delivered = connection.try_send(from_client=True, timeout=3)
    connection.wait_until_flowing()
    check_promise(is_delivered, "the connection stalled until switch-1 reached a relay")
