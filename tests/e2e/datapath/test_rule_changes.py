"""What VMs see when rules change under live connections."""

import uuid
from collections.abc import Callable
from dataclasses import dataclass

import pytest

from support.api import get_path
from support.connection import Connection
from support.packets import ACK, FIN, RST, SYN
from support.traffic import Traffic
from support.vm import Tenant, Vm, assert_dropped

SERVER_HOSTS = pytest.mark.parametrize("server_host", [0, 1], ids=["same_host", "two_hosts"])


@dataclass
class Service:
    """A client and a server. The server's group admits, through an address group, only the client."""

    tenant: Tenant
    client: Vm
    server: Vm
    client_group: str
    server_group: str
    address_group: str
    rule: str

    def open_connections(self) -> list[Connection]:
        return [Connection(self.client, self.server, protocol).open() for protocol in ("tcp", "udp", "icmp")]

    def change_addresses(self, action: str, *addresses: str) -> None:
        self.tenant.api.call("PUT", f"{get_path('address_group', self.address_group)}/{action}_addresses",
                             {"addresses": addresses})
        self.tenant.api.wait_until_enforced()

    def update_port(self, vm: Vm, **fields: object) -> None:
        self.tenant.api.update_resource("port", vm.id, **fields)
        self.tenant.api.wait_until_enforced()

    def create_admitting_rule(self) -> None:
        self.rule = self.tenant.create_rule(self.server_group, remote_address_group_id=self.address_group)


def create_service(tenant: Tenant, server_host: int = 1) -> Service:
    client_group, server_group = tenant.create_security_group("client"), tenant.create_security_group("server")
    client = tenant.create_vm(0, [client_group], "10.0.1.10")
    server = tenant.create_vm(server_host, [server_group], "10.0.2.20")
    address_group = tenant.api.create_resource("address_group", name="clients", addresses=["10.0.1.10/32"])["id"]
    service = Service(tenant, client, server, client_group, server_group, address_group, "")
    service.create_admitting_rule()
    return service


def assert_all_flowing(connections: list[Connection]) -> None:
    for connection in connections:
        connection.assert_flowing()


def assert_all_blocked(connections: list[Connection]) -> None:
    """Send every packet first, the server's before the client's, then listen once."""
    for from_client in (False, True):
        for connection in connections:
            connection.get_ends(from_client)[0].send(connection.build_packet(from_client))
        for receiver in {connection.get_ends(from_client)[1] for connection in connections}:
            assert receiver.receive_all() == []


# Each revokes the client's access, and returns the edit that restores it.
def delete_rule(service: Service) -> Callable[[], None]:
    service.tenant.delete_rule(service.rule)
    return service.create_admitting_rule


def remove_address(service: Service) -> Callable[[], None]:
    service.change_addresses("remove", "10.0.1.10/32")
    return lambda: service.change_addresses("add", "10.0.1.0/24")


def add_ingress_deny(service: Service) -> Callable[[], None]:
    rule = service.tenant.create_rule(service.server_group, action="deny", priority=10)
    return lambda: service.tenant.delete_rule(rule)


def add_egress_deny(service: Service) -> Callable[[], None]:
    rule = service.tenant.create_rule(service.client_group, "egress", action="deny", remote_ip_prefix="10.0.2.0/24")
    return lambda: service.tenant.delete_rule(rule)


def detach_server_group(service: Service) -> Callable[[], None]:
    service.update_port(service.server, security_groups=[])
    return lambda: service.update_port(service.server, security_groups=[service.server_group])


def detach_client_group(service: Service) -> Callable[[], None]:
    service.update_port(service.client, security_groups=[])
    return lambda: service.update_port(service.client, security_groups=[service.client_group])


def disable_port(service: Service) -> Callable[[], None]:
    service.update_port(service.client, admin_state_up=False)
    return lambda: service.update_port(service.client, admin_state_up=True)


@SERVER_HOSTS
@pytest.mark.parametrize("revoke", [delete_rule, remove_address, add_ingress_deny, add_egress_deny,
                                    detach_server_group, detach_client_group, disable_port])
def test_revocation_stops_both_directions_and_its_reversal_resumes_them(
        tenant: Tenant, server_host: int, revoke: Callable[[Service], Callable[[], None]]) -> None:
    service = create_service(tenant, server_host)
    connections = service.open_connections()
    restore = revoke(service)
    assert_all_blocked(connections)
    restore()
    assert_all_flowing(connections)


def test_leaving_a_remote_group_revokes_only_that_port(tenant: Tenant) -> None:
    clients, servers, others = (tenant.create_security_group(name) for name in ("clients", "servers", "others"))
    tenant.create_rule(servers, remote_group_id=clients)
    server = tenant.create_vm(1, [servers])
    leaving, staying = (Connection(tenant.create_vm(0, [clients]), server).open() for _ in range(2))
    tenant.api.update_resource("port", leaving.client.id, security_groups=[others])
    tenant.api.wait_until_enforced()
    leaving.assert_blocked()
    staying.assert_flowing()


def test_shared_address_group_is_revoked_in_every_tenant(tenant: Tenant) -> None:
    admin = tenant.cluster.admin
    shared = admin.create_resource("address_group", name="shared", shared=True, addresses=["10.0.0.0/16"])["id"]
    connections = []
    for host_index, owner in enumerate([tenant, Tenant(tenant.cluster), Tenant(tenant.cluster)]):
        group = owner.create_security_group()
        owner.create_rule(group, remote_address_group_id=shared)
        client, server = owner.create_vm(host_index, [group]), owner.create_vm(host_index + 1, [group])
        connections.append(Connection(client, server).open())
    admin.call("PUT", f"{get_path('address_group', shared)}/remove_addresses", {"addresses": ["10.0.0.0/16"]})
    admin.wait_until_enforced()
    assert_all_blocked(connections)


# Each keeps the client's access at every epoch.
def replace_rule_in_two_edits(service: Service) -> None:
    covering_rule = service.tenant.create_rule(service.server_group, remote_ip_prefix="10.0.0.0/8")
    service.tenant.delete_rule(service.rule)
    service.create_admitting_rule()
    service.tenant.delete_rule(covering_rule)


def recreate_rule_in_one_edit(service: Service) -> None:
    old_rule, service.rule = service.rule, str(uuid.uuid4())
    service.tenant.api.run_transaction(
        ("DELETE", get_path("security_group_rule", old_rule), None),
        ("POST", get_path("security_group_rule"), {"security_group_rule": {
            "id": service.rule, "security_group_id": service.server_group, "direction": "ingress",
            "remote_address_group_id": service.address_group}}))


def replace_addresses_in_one_edit(service: Service) -> None:
    path = get_path("address_group", service.address_group)
    for old_prefix, new_prefix in (("10.0.1.10/32", "10.0.1.0/25"), ("10.0.1.0/25", "10.0.1.10/32")):
        service.tenant.api.run_transaction(("PUT", f"{path}/remove_addresses", {"addresses": [old_prefix]}),
                                           ("PUT", f"{path}/add_addresses", {"addresses": [new_prefix]}))


def swap_security_group(service: Service) -> None:
    service.server_group = service.tenant.create_security_group()
    service.create_admitting_rule()
    service.update_port(service.server, security_groups=[service.server_group])


@SERVER_HOSTS
@pytest.mark.parametrize("rewrite", [replace_rule_in_two_edits, recreate_rule_in_one_edit,
                                     replace_addresses_in_one_edit, swap_security_group])
def test_rewrite_that_keeps_access_loses_no_packet(tenant: Tenant, server_host: int,
                                                   rewrite: Callable[[Service], None]) -> None:
    service = create_service(tenant, server_host)
    with Traffic(service.open_connections(), interval=0.002) as traffic:
        for _ in range(5):
            rewrite(service)
        tenant.api.wait_until_enforced()
    assert traffic.count_lost_packets() == 0


@SERVER_HOSTS
def test_revocation_leaves_another_tenant_with_the_same_addresses_untouched(tenant: Tenant, server_host: int) -> None:
    services = [create_service(owner, server_host) for owner in (tenant, Tenant(tenant.cluster))]
    revoked, untouched = ([Connection(service.client, service.server, protocol, src_port=4000).open()
                           for protocol in ("tcp", "udp", "icmp")] for service in services)
    with Traffic(untouched) as traffic:
        remove_address(services[0])
        assert_all_blocked(revoked)
    assert traffic.count_lost_packets() == 0


@SERVER_HOSTS
def test_late_reply_of_a_revoked_connection_does_not_open_the_opposite_direction(
        tenant: Tenant, server_host: int) -> None:
    service = create_service(tenant, server_host)
    tenant.create_rule(service.client_group)
    connections = service.open_connections()
    delete_rule(service)
    assert_all_blocked(connections)
    # The opposite direction is allowed, for connections that are really new.
    Connection(service.server, service.client, "udp").open()


@SERVER_HOSTS
@pytest.mark.parametrize("flags", [ACK, SYN, SYN | ACK, FIN | ACK, RST, RST | ACK])
def test_stray_tcp_segment_does_not_end_a_connection(tenant: Tenant, server_host: int, flags: int) -> None:
    service = create_service(tenant, server_host)
    connection = Connection(service.client, service.server).open()
    for from_client in (True, False):
        for sequence_offset in (-1, -100_000, 1 << 30):
            stray_segment = connection.build_packet(from_client, flags, sequence_offset=sequence_offset)
            for _ in range(2):
                connection.get_ends(from_client)[0].send(stray_segment)
            connection.assert_flowing()


@pytest.mark.parametrize("in_address_group", [False, True])
def test_prefix_with_host_bits_covers_its_whole_network(tenant: Tenant, in_address_group: bool) -> None:
    service = create_service(tenant)
    remove_address(service)
    if in_address_group:
        service.change_addresses("add", "10.0.1.12/24")
    else:
        tenant.create_rule(service.server_group, remote_ip_prefix="10.0.1.12/24")
    Connection(service.client, service.server).open()
    Connection(tenant.create_vm(2, [service.client_group], "10.0.1.255"), service.server).open()
    Connection(tenant.create_vm(2, [service.client_group], "10.0.2.0"), service.server).assert_refused()


@pytest.mark.parametrize("removed, kept", [("10.0.1.0/24", "10.0.1.10/32"), ("10.0.1.10/32", "10.0.1.0/24")])
def test_removing_one_of_two_overlapping_members_keeps_the_other(tenant: Tenant, removed: str, kept: str) -> None:
    service = create_service(tenant)
    service.change_addresses("add", "10.0.1.0/24")
    connections = service.open_connections()
    service.change_addresses("remove", removed)
    assert_all_flowing(connections)
    service.change_addresses("remove", kept)
    assert_all_blocked(connections)


@pytest.mark.parametrize("deny_priority, is_allowed", [(999, False), (1000, False), (1001, True)])
def test_lowest_priority_number_decides_across_groups_and_deny_wins_ties(
        tenant: Tenant, deny_priority: int, is_allowed: bool) -> None:
    service = create_service(tenant)
    connection = Connection(service.client, service.server).open()
    deny_group = tenant.create_security_group()
    tenant.create_rule(deny_group, action="deny", priority=deny_priority)
    service.update_port(service.server, security_groups=[service.server_group, deny_group])
    if is_allowed:
        connection.assert_flowing()
    else:
        connection.assert_blocked()


@SERVER_HOSTS
def test_reused_address_inherits_no_connection(tenant: Tenant, server_host: int) -> None:
    service = create_service(tenant, server_host)
    connections = service.open_connections()
    tenant.api.delete_resource("port", service.client.id)
    successor = tenant.create_vm(0, [service.client_group], service.client.address)
    assert_all_blocked(connections)
    assert successor.receive_all() == []
    assert_dropped(successor, service.server, connections[0].build_packet(True))
    Connection(successor, service.server).open()
