"""An address with several owners, during and after an upgrade from the previous release."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.packets import ACK, RST, SYN, build_icmp, build_tcp, build_udp
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded
from support.vm import Tenant, Vm, assert_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"
STANDBY_ISN = 2_000_000_000


class SharedAddress:
    """A server on switch-0, and the owners of VIRTUAL_ADDRESS on switch-1 and switch-2."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.tenant = Tenant(cluster)
        group_id = self.tenant.create_open_security_group()
        self.server = self.tenant.create_vm(0, [group_id])
        self.preferred, self.standby = (
            self.tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
            for index in (1, 2))
        cluster.wait_until_switches_recovered()

    def upgrade_switches(self, *indexes: int) -> None:
        if self.cluster.build_directory != BUILD_DIRECTORY:
            self.cluster.build_directory = BUILD_DIRECTORY
            for role in ("relay", "controller"):
                self.cluster.run_command("node", "restart", "--role", role)
        for index in indexes:
            self.cluster.run_command("node", "restart", f"switch-{index}")
        self.cluster.wait_until_switches_recovered()

    def build_request(self, flags: int, sequence: int, acknowledgement: int = 0) -> bytes:
        return build_tcp(VIRTUAL_ADDRESS, self.server.address, 40000, 22, flags, sequence, acknowledgement)

    def build_reply(self, flags: int, sequence: int, acknowledgement: int = 0) -> bytes:
        return build_tcp(self.server.address, VIRTUAL_ADDRESS, 22, 40000, flags, sequence, acknowledgement)

    def open_connection(self, owner: Vm, isn: int, server_isn: int | None = None) -> None:
        server_isn = isn if server_isn is None else server_isn
        assert_delivered(owner, self.server, self.build_request(SYN, isn))
        assert_delivered(self.server, owner, self.build_reply(SYN | ACK, server_isn, isn + 1))
        assert_delivered(owner, self.server, self.build_request(ACK, isn + 1, server_isn + 1))
        self.cluster.wait_until_replicated()

    def set_preferred_enabled(self, is_enabled: bool) -> None:
        self.cluster.admin.update_resource("port", self.preferred.id, admin_state_up=is_enabled)
        self.cluster.admin.wait_until_enforced()


@pytest.fixture
def shared(start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> SharedAddress:
    return SharedAddress(start_cluster(4, build_directory=previous_build_directory))


def delete_server_entry(shared: SharedAddress) -> None:
    """The standby's switch misses the deletion."""
    def fetch_server_entry_count() -> float:
        return shared.cluster.fetch_metrics("switch-0")["epochwall_switch_connections"]

    def try_delete_server_entry() -> bool:
        """A switch of the previous release gets a deletion once, and misses it if it changes its relay just then."""
        deletion = shared.tenant.api.call("DELETE", "/v1/connections?all=true")
        assert deletion["responder_count"] == 1 or any(
            host["host_id"] == "host-0" for host in deletion["unanswered_hosts"])
        return fetch_server_entry_count() == 0

    shared.cluster.wait_until_replicated()
    shared.cluster.kill_nodes("switch-2")
    assert fetch_server_entry_count() == 1
    wait_until(try_delete_server_entry, "switch-0 has deleted the server's entry")
    shared.cluster.start_nodes("switch-2")
    shared.cluster.wait_until_switches_recovered()


@pytest.mark.parametrize("owner_sends_first", [True, False])
def test_a_flow_deleted_at_one_end_keeps_its_owner_across_an_upgrade(shared: SharedAddress,
                                                                     owner_sends_first: bool) -> None:
    shared.upgrade_switches(1, 2)
    request = build_udp(VIRTUAL_ADDRESS, shared.server.address, 4000, 53)
    assert_delivered(shared.standby, shared.server, request)
    delete_server_entry(shared)
    assert_delivered(shared.standby, shared.server, request)

    shared.upgrade_switches(0)
    if owner_sends_first:
        assert_delivered(shared.standby, shared.server, request)
    assert_delivered(shared.server, shared.standby, build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4000))
    assert_delivered(shared.server, shared.preferred, build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4001))


def test_a_paused_owner_on_the_previous_release_keeps_a_flow_that_was_deleted_at_one_end(shared: SharedAddress) -> None:
    assert_delivered(shared.standby, shared.server, build_udp(VIRTUAL_ADDRESS, shared.server.address, 4000, 53))
    delete_server_entry(shared)
    shared.upgrade_switches(0)

    reply = build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4000)
    shared.cluster.pause_nodes("switch-2")
    shared.server.send(reply)
    assert not shared.preferred.is_received(reply, 3), "a timeout gave the reply to the active owner"
    shared.cluster.resume_nodes("switch-2")
    shared.cluster.wait_until_switches_recovered()
    assert_delivered(shared.server, shared.standby, reply)


def test_a_connection_deleted_at_one_end_keeps_its_owner_after_the_whole_upgrade(shared: SharedAddress) -> None:
    shared.open_connection(shared.standby, STANDBY_ISN)
    delete_server_entry(shared)
    shared.upgrade_switches(0, 1, 2, 3)
    wait_until_upgraded(shared.cluster)
    assert_delivered(shared.server, shared.standby, shared.build_reply(ACK, STANDBY_ISN + 1, STANDBY_ISN + 1))


def lose_server_table(shared: SharedAddress, fault: str) -> None:
    """With "all-wiped", no switch keeps a table from the time of the upgrade."""
    if fault == "migration":
        shared.tenant.migrate_vm(shared.server, 3)
        return
    for index in (1, 2, 3, 0) if fault == "all-wiped" else (0,):
        shared.cluster.wait_until_switches_recovered()
        shared.cluster.wait_until_replicated()
        shared.cluster.restart_nodes(f"switch-{index}", wipe=True)
    shared.cluster.wait_until_switches_recovered()


def test_a_flow_deleted_at_one_end_keeps_its_owner_in_a_migration_after_the_upgrade(shared: SharedAddress) -> None:
    assert_delivered(shared.standby, shared.server, build_udp(VIRTUAL_ADDRESS, shared.server.address, 4000, 53))
    delete_server_entry(shared)
    shared.upgrade_switches(0, 1, 2, 3)
    wait_until_upgraded(shared.cluster)
    lose_server_table(shared, "migration")
    reply = build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4000)
    shared.server.send(reply)
    assert not shared.preferred.is_received(reply, 5), "the reply reached the active owner"
    assert shared.standby.is_received(reply)


@pytest.mark.parametrize("protocol, fault", [("udp", "wipe"), ("tcp", "migration"), ("tcp", "all-wiped")])
def test_a_connection_deleted_at_one_end_keeps_its_owner_if_the_upgraded_table_is_lost(shared: SharedAddress,
                                                                                       protocol: str,
                                                                                       fault: str) -> None:
    if protocol == "tcp":
        shared.open_connection(shared.standby, STANDBY_ISN)
        reply = shared.build_reply(ACK, STANDBY_ISN + 1, STANDBY_ISN + 1)
    else:
        assert_delivered(shared.standby, shared.server, build_udp(VIRTUAL_ADDRESS, shared.server.address, 4000, 53))
        reply = build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4000)
    delete_server_entry(shared)
    shared.upgrade_switches(0, 1, 2, 3)
    wait_until_upgraded(shared.cluster)
    lose_server_table(shared, fault)
    assert_delivered(shared.server, shared.standby, reply)


@known_issue
def test_a_new_flow_reaches_the_active_owner_while_a_standbys_switch_is_down_after_the_upgrade(
        shared: SharedAddress) -> None:
    shared.upgrade_switches(0, 1, 2, 3)
    wait_until_upgraded(shared.cluster)
    lose_server_table(shared, "migration")
    shared.cluster.wait_until_replicated()
    shared.cluster.kill_nodes("switch-2")
    assert_delivered(shared.server, shared.preferred, shared.build_reply(SYN, 1))
    request = build_udp(shared.server.address, VIRTUAL_ADDRESS, 4000, 53)
    shared.server.send(request)
    check_promise(shared.preferred.is_received(request, 3), "the datagram did not reach the active owner")


def test_the_previous_release_finds_an_upgraded_owner_of_a_flow_that_it_has_deleted(shared: SharedAddress) -> None:
    shared.upgrade_switches(1, 2)
    assert_delivered(shared.standby, shared.server, build_udp(VIRTUAL_ADDRESS, shared.server.address, 4000, 53))
    delete_server_entry(shared)
    assert_delivered(shared.server, shared.standby, build_udp(shared.server.address, VIRTUAL_ADDRESS, 53, 4000))


def test_a_syn_ack_does_not_reach_a_previous_owner_on_the_previous_release(shared: SharedAddress) -> None:
    shared.upgrade_switches(0, 3)
    shared.open_connection(shared.preferred, 1000)
    assert_delivered(shared.standby, shared.server, shared.build_request(SYN, STANDBY_ISN))
    shared.tenant.migrate_vm(shared.server, 3)  # Loses the SYN's note.
    shared.cluster.wait_until_switches_recovered()

    syn_ack = shared.build_reply(SYN | ACK, STANDBY_ISN, STANDBY_ISN + 1)
    shared.server.send(syn_ack)
    assert not shared.preferred.is_received(syn_ack, 1), "the previous owner received the SYN-ACK"
    shared.open_connection(shared.standby, STANDBY_ISN)


def test_a_connection_keeps_its_owner_near_a_previous_owners_numbers(shared: SharedAddress) -> None:
    shared.open_connection(shared.preferred, STANDBY_ISN + 100, server_isn=1000)
    shared.set_preferred_enabled(False)
    shared.open_connection(shared.standby, STANDBY_ISN)
    shared.upgrade_switches(0, 1, 2, 3)
    shared.set_preferred_enabled(True)
    number = STANDBY_ISN + 1
    upload = build_tcp(VIRTUAL_ADDRESS, shared.server.address, 40000, 22, ACK, number, number, bytes(1000))
    assert_delivered(shared.standby, shared.server, upload)
    for acknowledged_size in (100, 1000):
        assert_delivered(shared.server, shared.standby, shared.build_reply(ACK, number, number + acknowledged_size))


def test_a_handshake_with_the_previous_release_survives_a_migration(shared: SharedAddress) -> None:
    shared.upgrade_switches(2, 3)
    shared.open_connection(shared.preferred, 1000)
    syn_ack = shared.build_reply(SYN | ACK, STANDBY_ISN, STANDBY_ISN + 1)
    assert_delivered(shared.preferred, shared.server, shared.build_request(SYN, STANDBY_ISN))
    assert_delivered(shared.server, shared.preferred, syn_ack)
    shared.cluster.wait_until_replicated()
    shared.tenant.migrate_vm(shared.server, 3)
    shared.cluster.wait_until_switches_recovered()
    shared.server.send(syn_ack)
    assert shared.preferred.is_received(syn_ack, 1), "the retransmitted SYN-ACK was dropped"


def test_a_fast_new_flow_loses_nothing_beside_an_owner_on_the_previous_release(shared: SharedAddress) -> None:
    shared.upgrade_switches(0, 1)
    burst = [build_udp(shared.server.address, VIRTUAL_ADDRESS, 4000, 5000, bytes(1300))] * 40
    for _ in range(200):
        shared.server.send_burst(burst)
    assert shared.preferred.is_received(burst[0], 10)
    drop_counts = shared.tenant.api.call("GET", "/v1/drops")["counts"]
    assert not drop_counts.get("queue_full"), f"waiting datagrams were dropped: {drop_counts}"


def test_a_connection_from_the_previous_release_stays_with_its_owner_after_a_failback(shared: SharedAddress) -> None:
    shared.open_connection(shared.preferred, 1000)
    shared.set_preferred_enabled(False)
    shared.open_connection(shared.standby, STANDBY_ISN)
    shared.upgrade_switches(0, 1, 2, 3)
    shared.set_preferred_enabled(True)

    number = STANDBY_ISN + 1
    error = build_icmp(shared.server.address, VIRTUAL_ADDRESS, 3, 3, 0, shared.build_request(ACK, number, number))
    for packet in (shared.build_reply(ACK, number, number), error, shared.build_reply(RST | ACK, number, number)):
        assert_delivered(shared.server, shared.standby, packet)
    reset = shared.build_reply(RST, number)
    shared.server.send(reset)
    assert shared.standby.is_received(reset, 1), "the RST without an ACK did not reach the standby"


@pytest.mark.parametrize("fault", ["handover", "kill", "wipe"])
def test_pins_follow_from_the_previous_release_and_survive_wipes(shared: SharedAddress, fault: str) -> None:
    """switch-0 converts its table, or reads the previous release's records, and then writes both formats."""
    cluster, server = shared.cluster, shared.server
    for owner, isn in ((shared.preferred, 1000), (shared.standby, STANDBY_ISN)):
        assert_delivered(owner, server, build_udp(VIRTUAL_ADDRESS, server.address, 4000, 53))
        shared.open_connection(owner, isn)

    def assert_replies_reach_standby() -> None:
        cluster.wait_until_switches_recovered()
        assert cluster.fetch_metrics("switch-0")["epochwall_switch_connections"] == 4
        assert_delivered(server, shared.standby, shared.build_reply(ACK, STANDBY_ISN + 1, STANDBY_ISN + 1))
        assert_delivered(server, shared.standby, build_udp(server.address, VIRTUAL_ADDRESS, 53, 4000))

    shared.upgrade_switches(*([0] if fault == "handover" else []))
    if fault != "handover":
        cluster.restart_nodes("switch-0", wipe=fault == "wipe")
    assert_replies_reach_standby()
    for indexes in ((1,), (2, 3)):
        shared.upgrade_switches(*indexes)
        if 3 in indexes:
            wait_until_upgraded(cluster)
        cluster.restart_nodes("switch-0", wipe=True)
        assert_replies_reach_standby()


def test_holders_of_the_previous_release_keep_a_moved_pin(shared: SharedAddress) -> None:
    shared.upgrade_switches(0)
    shared.open_connection(shared.preferred, 1000)
    shared.open_connection(shared.standby, STANDBY_ISN)
    shared.cluster.restart_nodes("switch-0", wipe=True)
    shared.cluster.wait_until_switches_recovered()
    assert_delivered(shared.server, shared.standby, shared.build_reply(ACK, STANDBY_ISN + 1, STANDBY_ISN + 1))


def test_the_previous_release_restores_no_deleted_connection_from_its_pin(shared: SharedAddress) -> None:
    shared.upgrade_switches(0, 1)
    connection = Connection(shared.preferred, shared.server).open()
    shared.cluster.wait_until_replicated()
    wait_until(lambda: not shared.tenant.api.call("DELETE", "/v1/connections?all=true")["unanswered_hosts"],
               "every switch has deleted its connections")
    shared.tenant.migrate_vm(shared.server, 3)
    shared.cluster.wait_until_switches_recovered()
    assert shared.cluster.fetch_metrics("switch-3")["epochwall_switch_connections"] == 0
    assert not connection.try_send(from_client=True, timeout=0.3)


def test_a_new_flow_reaches_an_owner_in_the_senders_shard_after_an_upgrade(
        start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    """With one worker, all ports of a host are in one shard, which must answer its own owner queries."""
    cluster = start_cluster(2, "--workers", 1, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group_id])
    owners = [tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
              for index in (0, 0, 1)]
    cluster.restart_nodes("switch-0", wipe=True)  # Release 0.3.0 then records that it may have lost entries.
    cluster.wait_until_switches_recovered()
    cluster.build_directory = BUILD_DIRECTORY
    for role in ("relay", "controller", "switch"):
        cluster.run_command("node", "restart", "--role", role)
    packet = build_udp(client.address, VIRTUAL_ADDRESS, 4000, 53)
    client.send(packet)
    assert owners[0].is_received(packet, 5), "the first datagram did not reach the active owner"
