"""Stock DHCP clients and the kernel's neighbour discovery, against the switch's responders."""

import json
from ipaddress import ip_address

import pytest

from support.attachment import wait_for_ping
from support.ethernet import SWITCH_MAC_ADDRESS, AttachGuest, EthernetGuest
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")


def list_global_addresses(guest: EthernetGuest) -> list[str]:
    links = json.loads(guest.run("ip", "-json", "-6", "address", "show", "dev", guest.device).stdout)
    return [each["local"] for link in links for each in link["addr_info"] if each["scope"] == "global"]


def test_dhclient_gets_the_address_routes_and_options(tenant: Tenant, attach_guest: AttachGuest) -> None:
    tenant.api.update_resource("subnet", tenant.subnet_id, dns_nameservers=["192.0.2.53", "192.0.2.54"],
                               host_routes=[{"destination": "172.16.0.0/12", "nexthop": "10.0.0.9"}])
    guest = attach_guest(tenant, 0, [], configures=False, extra_dhcp_opts=[
        {"opt_name": "ntp-server", "opt_value": "192.0.2.123"}, {"opt_name": "67", "opt_value": "boot/pxelinux.0"},
        {"opt_name": "domain-search", "opt_value": "a.example, b.example"},
        {"opt_name": "server-ip-address", "opt_value": "10.0.0.69"}])
    # dhclient reads a raw socket, and discards a reply whose checksum is wrong.
    lease = guest.run_dhclient()
    expected = {"reason": "BOUND", "new_ip_address": guest.address, "new_subnet_mask": "255.255.0.0",
                "new_routers": "10.0.0.1", "new_interface_mtu": "1400", "new_ntp_servers": "192.0.2.123",
                "new_domain_name_servers": "192.0.2.53 192.0.2.54", "new_domain_search": "a.example. b.example.",
                "new_bootfile_name": "boot/pxelinux.0", "new_next_server": "10.0.0.69",
                "new_rfc3442_classless_static_routes": "12 172 16 10 0 0 9 0 10 0 0 1"}
    assert {name: lease.get(name) for name in expected} == expected
    assert guest.run_dhclient()["reason"] == "REBOOT"

    tenant.api.update_resource("port", guest.id, fixed_ips=[{"ip_address": "10.0.7.7"}])
    tenant.api.wait_until_enforced()
    wait_until(lambda: guest.run_dhclient().get("new_ip_address") == "10.0.7.7", "the old lease is refused")


def test_stateful_dhcpv6_gives_a_deleted_ports_address_to_the_next_at_once(tenant: Tenant,
                                                                           attach_guest: AttachGuest) -> None:
    tenant.api.update_resource("subnet", tenant.subnet6_id, dns_nameservers=["2001:db8::53"])
    group_id = tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    for _ in range(2):
        guest = attach_guest(tenant, 0, [group_id], configures=False, fixed_ips=[{"ip_address": "fd00::77"}])
        # The solicitation comes from a link-local address, which is no fixed IP.
        advertisement = " ".join(guest.run("rdisc6", "--single", "--retry", 30, guest.device).stdout.split())
        assert "Stateful address conf. : Yes" in advertisement and "MTU : 1400" in advertisement
        lease = guest.run_dhclient("-6")
        assert (lease["new_ip6_address"], lease["new_dhcp6_name_servers"]) == ("fd00::77", "2001:db8::53")
        # The second time, the peer's neighbour cache has the deleted port's MAC address.
        wait_for_ping(peer, "fd00::77")
        tenant.api.delete_resource("port", guest.id)


@pytest.mark.parametrize("mode", ["slaac", "dhcpv6-stateless"])
def test_slaac_gives_the_address_that_the_api_shows(tenant: Tenant, attach_guest: AttachGuest, mode: str) -> None:
    group_id = tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    guest = attach_guest(tenant, 0, [group_id], configures=False, fixed_ips=[], extra_dhcp_opts=[
        {"opt_name": "domain-search", "opt_value": "six.example", "ip_version": 6}])
    # The running guest learns of the new subnet from an unsolicited advertisement.
    tenant.api.create_resource("subnet", network_id=tenant.network_id, cidr="fd00:1::/64", ip_version=6,
                               ipv6_address_mode=mode, ipv6_ra_mode=mode)
    [fixed_ip] = tenant.api.get_resource("port", guest.id)["fixed_ips"]
    assert ip_address(fixed_ip["ip_address"]).packed[-3:].hex(":") == guest.mac_address[-8:]
    wait_until(lambda: list_global_addresses(guest) == [fixed_ip["ip_address"]], "the guest has its address")
    # The peer is in another subnet, so the guest sends through its default router.
    wait_for_ping(guest, peer.address6)
    if mode == "dhcpv6-stateless":
        assert guest.run_dhclient("-6", "-S")["new_dhcp6_domain_search"] == "six.example."


def test_subnets_of_one_network_reach_each_other_through_the_gateway(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    subnet = tenant.api.create_resource("subnet", network_id=tenant.network_id, cidr="10.9.0.0/24")
    client = attach_guest(tenant, 0, [group_id], configures=False, fixed_ips=[{"subnet_id": subnet["id"]}])
    server = attach_guest(tenant, 1, [group_id], configures=False)
    for guest in (client, server):
        guest.run_dhclient()
    wait_for_ping(client, server.address)
    assert client.get_neighbor("10.9.0.1") == SWITCH_MAC_ADDRESS


def test_a_subnet_without_dhcp_gets_no_offer_and_still_resolves_neighbours(tenant: Tenant,
                                                                           attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    tenant.api.update_resource("subnet", tenant.subnet_id, enable_dhcp=False)
    guest = attach_guest(tenant, 0, [group_id], configures=False)
    guest.run("ip", "address", "add", f"{guest.address}/16", "dev", guest.device)
    wait_for_ping(guest, peer.address)
    assert guest.get_neighbor(peer.address) == peer.mac_address
    assert guest.run("busybox", "udhcpc", "-i", guest.device, "-fnq", "-t", 1, "-T", 1, "-s", "/bin/true",
                     check=False).returncode == 1
