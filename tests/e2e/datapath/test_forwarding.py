"""Connection tracking, rule matching and isolation under a fixed policy."""

import pytest

from support.connection import Connection
from support.packets import ACK, SYN, build_tcp, build_udp
from support.vm import Tenant, assert_delivered, assert_dropped


@pytest.mark.parametrize("server_host", [0, 1], ids=["same_host", "two_hosts"])
@pytest.mark.parametrize("ipv6", [False, True], ids=["ipv4", "ipv6"])
@pytest.mark.parametrize("protocol", ["tcp", "udp", "icmp"])
def test_replies_pass_only_for_an_admitted_connection(tenant: Tenant, protocol: str, ipv6: bool,
                                                      server_host: int) -> None:
    servers = tenant.create_security_group(allow_egress=False)
    tenant.create_rule(servers, ethertype="IPv6" if ipv6 else "IPv4",
                       protocol="ipv6-icmp" if ipv6 and protocol == "icmp" else protocol)
    client, server = tenant.create_vm(0, [tenant.create_security_group()]), tenant.create_vm(server_host, [servers])
    Connection(client, server, protocol, ipv6=ipv6).open().assert_flowing()

    unopened = Connection(client, server, protocol, ipv6=ipv6)
    assert_dropped(server, client, unopened.build_packet(from_client=False))
    Connection(client, server, protocol, ipv6=not ipv6).assert_refused()


def test_rule_matches_only_its_protocol_and_port_range(tenant: Tenant) -> None:
    group = tenant.create_security_group()
    tenant.create_rule(group, protocol="tcp", port_range_min=80, port_range_max=90)
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    for dst_port in (80, 90):
        Connection(client, server, "tcp", dst_port).open()
    for protocol, dst_port in (("tcp", 79), ("tcp", 91), ("udp", 80)):
        Connection(client, server, protocol, dst_port).assert_refused()


def test_both_ends_must_allow_a_connection(tenant: Tenant) -> None:
    closed_group = tenant.create_security_group(allow_egress=False)
    client, server = tenant.create_vm(0, [closed_group]), tenant.create_vm(1, [tenant.create_open_security_group()])
    Connection(client, server).assert_refused()
    Connection(server, client).assert_refused()
    tenant.create_rule(closed_group, "egress")
    Connection(client, server).open()


def test_mid_stream_tcp_segment_opens_no_connection(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    for flags in (ACK, SYN | ACK):
        assert_dropped(client, server, build_tcp(client.address, server.address, 5000, 80, flags))


@pytest.mark.parametrize("server_host", [0, 1], ids=["same_host", "two_hosts"])
def test_source_address_of_another_port_is_dropped(tenant: Tenant, server_host: int) -> None:
    group = tenant.create_open_security_group()
    client, neighbour, server = (tenant.create_vm(index, [group]) for index in (0, 0, server_host))
    connection = Connection(client, server, "udp").open()
    assert_dropped(neighbour, server, connection.build_packet(from_client=True))
    assert_dropped(neighbour, server, build_udp("10.0.200.1", server.address, 5000, 80))

    # The switch accepts a port's number only from that port's udp_address.
    neighbour.port_number = client.port_number
    assert_dropped(neighbour, server, connection.build_packet(from_client=True))
    connection.assert_flowing()


def test_tenants_with_the_same_addresses_are_isolated(tenant: Tenant) -> None:
    pairs = []
    for owner in (tenant, Tenant(tenant.cluster)):
        group = owner.create_open_security_group()
        pairs.append((owner.create_vm(0, [group], "10.0.0.10"), owner.create_vm(1, [group], "10.0.0.20")))
    other_tenants_vm = owner.create_vm(1, [group], "10.0.0.30")

    for (client, server), other_pair in zip(pairs, reversed(pairs)):
        Connection(client, server, src_port=4000).open().assert_flowing()
        assert [vm.receive_all() for vm in other_pair] == [[], []]
    assert_dropped(pairs[0][0], other_tenants_vm, build_udp("10.0.0.10", "10.0.0.30", 5000, 80))


def test_subnets_of_a_network_reach_each_other_and_networks_do_not(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group])
    other_network = tenant.api.create_resource("network", name="other")["id"]
    for network, cidr, check in ((tenant.network_id, "10.1.0.0/24", assert_delivered),
                                 (other_network, "10.2.0.0/24", assert_dropped)):
        subnet = tenant.api.create_resource("subnet", network_id=network, ip_version=4, cidr=cidr)["id"]
        server = tenant.create_vm(1, [group], network_id=network, fixed_ips=[{"subnet_id": subnet}])
        check(client, server, build_udp(client.address, server.address, 5000, 80))


def test_udp_reaches_a_ports_own_address_with_equal_l4_ports(tenant: Tenant) -> None:
    vm = tenant.create_vm(0, [tenant.create_open_security_group()])
    for payload in (b"first", b"second", b"third"):
        assert_delivered(vm, vm, build_udp(vm.address, vm.address, 5000, 5000, payload))
