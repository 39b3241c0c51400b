"""Guests on Ethernet ports, which learn their routers from DHCP and from router advertisements."""

import pytest

from support.attachment import wait_for_ping
from support.ethernet import AttachGuest
from support.namespace_vm import Stream
from support.routers import Router, add_network
from support.vm import Tenant

pytestmark = pytest.mark.usefixtures("module_network")


def test_guests_that_use_dhcp_reach_another_network(tenant: Tenant, attach_guest: AttachGuest) -> None:
    back, group_id = add_network(tenant, 1), tenant.create_open_security_group()
    Router(tenant, back)
    client, server = (attach_guest(network, index, [group_id], configures=False)
                      for index, network in enumerate((tenant, back)))
    gateway = client.run_dhclient()["new_routers"]
    server.run_dhclient()
    wait_for_ping(client, server.address)
    assert "ttl=63" in client.run("ping", "-c", 1, "-W", 10, server.address).stdout
    assert "ttl=64" in client.run("ping", "-c", 1, "-W", 10, gateway).stdout
    report = client.run("ping", "-n", "-c", 1, "-W", 10, "-t", 1, server.address, check=False).stdout
    assert f"From {gateway} icmp_seq=1 Time" in report
    stream = Stream(client, server)
    stream.wait_for_more(10 << 20)
    stream.finish_and_verify()


def test_guests_that_use_slaac_reach_another_network(tenant: Tenant, attach_guest: AttachGuest) -> None:
    api, group_id = tenant.api, tenant.create_open_security_group()
    router_path = f"/v2.0/routers/{api.create_resource('router')['id']}"
    guests = []
    for index in range(2):
        network_id = api.create_resource("network")["id"]
        subnet = api.create_resource("subnet", network_id=network_id, cidr=f"fd01:{index}::/64", ip_version=6,
                                     ipv6_address_mode="slaac", ipv6_ra_mode="slaac")
        api.call("PUT", router_path + "/add_router_interface", {"subnet_id": subnet["id"]})
        guests.append(attach_guest(tenant, index, [group_id], configures=False, network_id=network_id))
        guests[-1].run("rdisc6", "--single", "--retry", 30, guests[-1].device)
    client, server = guests
    wait_for_ping(client, server.address6)
    assert "ttl=63" in client.run("ping", "-c", 1, "-W", 10, server.address6).stdout
    wait_for_ping(client, "fd01::")
