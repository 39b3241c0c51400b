"""Linux's own stack and stock clients, with large or changing settings and with the ports that DHCP uses."""

import json
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.attachment import wait_for_ping
from support.ethernet import AttachGuest, EthernetGuest, run_ip
from support.known_issues import check_promise, known_issue
from support.network import enter_namespace
from support.vm import Tenant
from support.waiting import DEFAULT_TIMEOUT, wait_until

pytestmark = pytest.mark.usefixtures("module_network")


def list_preferred_addresses(guest: EthernetGuest) -> list[str]:
    links = json.loads(guest.run("ip", "-json", "-6", "address", "show", "dev", guest.device).stdout)
    return [each["local"] for link in links for each in link["addr_info"]
            if each["scope"] == "global" and not each.get("deprecated")]


def list_advertised_routes(guest: EthernetGuest) -> set[str]:
    return {route["dst"] for route in json.loads(guest.run("ip", "-json", "-6", "route", "show", "proto", "ra").stdout)}


def create_slaac_subnet(tenant: Tenant, cidr: str) -> str:
    return str(tenant.api.create_resource("subnet", network_id=tenant.network_id, cidr=cidr, ip_version=6,
                                          ipv6_address_mode="slaac", ipv6_ra_mode="slaac")["id"])


def request_busybox_lease(guest: EthernetGuest, directory: Path, *options: str) -> dict[str, str]:
    script = directory / "udhcpc-script"
    script.write_text('#!/bin/sh\n[ "$1" != bound ] || env > "$0.environment"\n')
    script.chmod(0o755)
    guest.run("busybox", "udhcpc", "-i", guest.device, "-fnq", "-t", 15, "-T", 1, "-s", script, *options)
    return dict(line.partition("=")[::2] for line in script.with_suffix(".environment").read_text().splitlines())


def test_a_pair_with_the_fixed_ip_and_another_mac_address_cuts_nothing(tenant: Tenant,
                                                                       attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    server = attach_guest(tenant, 0, [group_id])
    tenant.api.update_resource("port", server.id, allowed_address_pairs=[
        {"ip_address": address, "mac_address": "00:00:5e:00:01:33"} for address in (server.address, server.address6)])
    client = attach_guest(tenant, 1, [group_id])
    for address in (server.address, server.address6):
        wait_for_ping(client, address)


@known_issue
def test_either_mac_address_of_one_prefix_receives(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    client, server = (attach_guest(tenant, index, [group_id]) for index in range(2))
    tenant.api.update_resource("port", server.id, allowed_address_pairs=[
        {"ip_address": "10.0.9.0/24", "mac_address": each} for each in ("02:00:00:00:00:01", server.mac_address)])
    tenant.api.wait_until_enforced()
    server.run("ip", "address", "add", "10.0.9.9/16", "dev", server.device)
    wait_for_ping(client, server.address)
    check_promise(server.run("ping", "-c", 1, "-w", 3, "-I", "10.0.9.9", client.address, check=False).returncode == 0,
                  "the reply goes to the other pair's MAC address")


def test_a_dead_owners_claim_does_not_fail_duplicate_address_detection(tenant: Tenant,
                                                                       attach_guest: AttachGuest) -> None:
    address, group_id = "fd00::200", tenant.create_open_security_group()
    client = attach_guest(tenant, 0, [group_id])
    first, second = (attach_guest(tenant, index, [group_id], allowed_address_pairs=[{"ip_address": address}])
                     for index in (1, 2))
    # The address is tentative for 3 s, during which the second guest's switch learns of the claim.
    second.run("sysctl", "-q", *(f"net.ipv6.conf.eth0.{each}"
                                 for each in ("accept_dad=1", "dad_transmits=3", "ndisc_notify=1")))
    run_ip("link", "delete", first.host_device)
    second.run("ip", "address", "add", f"{address}/64", "dev", second.device)
    tenant.api.call("PUT", f"/v2.0/ports/{first.id}/claim_addresses", {"addresses": [address]})

    def show_address(*flags: str) -> str:
        return second.run("ip", "-o", "address", "show", "to", address, *flags).stdout

    wait_until(lambda: show_address("-tentative") or show_address("dadfailed"), "the detection has ended")
    assert not show_address("dadfailed")
    tenant.api.call("PUT", f"/v2.0/ports/{second.id}/claim_addresses", {"addresses": [address]})
    wait_for_ping(client, address)


@pytest.mark.parametrize(("prefix", "address"), [("10.0.9.0/24", "10.0.9.9"), ("fd00::200/120", "fd00::209")])
def test_a_guest_that_may_claim_an_address_learns_its_new_owner(tenant: Tenant, attach_guest: AttachGuest,
                                                                prefix: str, address: str) -> None:
    group_id = tenant.create_open_security_group()
    client, *owners = (attach_guest(tenant, index, [group_id], allowed_address_pairs=[{"ip_address": prefix}])
                       for index in range(3))
    tenant.api.update_resource("port", client.id,  # The guest does not configure its first IPv6 address.
                               fixed_ips=[{"ip_address": "fd00::99"}, *client.port["fixed_ips"]])
    tenant.api.wait_until_enforced()
    # A stale entry is probed only when it is used.
    client.run("ip", "neighbour", "replace", address, "lladdr", "02:00:00:00:00:01", "dev", client.device, "nud",
               "stale")
    for owner in owners:
        tenant.api.call("PUT", f"/v2.0/ports/{owner.id}/claim_addresses", {"addresses": [address]})
        wait_until(lambda: owner.mac_address in client.run("ip", "neighbour", "show", address).stdout,
                   "the client's cache has the new owner")


def test_a_fixed_ip_receives_at_its_pairs_own_mac_address(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id, mac_address = tenant.create_open_security_group(), "02:00:00:00:09:09"
    client, server = (attach_guest(tenant, index, [group_id]) for index in range(2))
    tenant.api.update_resource("port", server.id,
                               allowed_address_pairs=[{"ip_address": server.address, "mac_address": mac_address}])
    server.run("ip", "link", "set", server.device, "address", mac_address)
    wait_for_ping(client, server.address)


def test_removing_a_default_host_route_keeps_the_gateways(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [], configures=False)
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra_rt_info_max_plen=128")
    tenant.api.update_resource("subnet", tenant.subnet6_id, host_routes=[
        {"destination": each, "nexthop": "fd00::9"} for each in ("::/0", "fd77::/48")])
    wait_until(lambda: list_advertised_routes(guest) == {"default", "fd77::/48"}, "the guest has both routes")
    tenant.api.update_resource("subnet", tenant.subnet6_id, host_routes=[])
    wait_until(lambda: list_advertised_routes(guest) == {"default"}, "only the default route is left")


def test_a_deleted_prefix_and_its_routes_are_withdrawn(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [], configures=False, fixed_ips=[])
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra_rt_info_max_plen=128")
    old_id, new_id = (create_slaac_subnet(tenant, cidr) for cidr in ("fd00:1::/64", "fd00:2::/64"))
    tenant.api.update_resource("subnet", old_id, host_routes=[{"destination": "fd77::/48", "nexthop": "fd00:1::9"}])
    wait_until(lambda: len(list_preferred_addresses(guest)) == 2 and "fd77::/48" in list_advertised_routes(guest),
               "the guest has both addresses and the route")
    tenant.api.delete_resource("subnet", old_id)
    [fixed_ip] = tenant.api.get_resource("port", guest.id)["fixed_ips"]
    wait_until(lambda: list_preferred_addresses(guest) == [fixed_ip["ip_address"]], "the old address is deprecated")
    wait_until(lambda: list_advertised_routes(guest) == {"default"}, "only the default route is left")
    tenant.api.delete_resource("subnet", new_id)
    wait_until(lambda: not list_preferred_addresses(guest) and not list_advertised_routes(guest),
               "the last address and the default route are withdrawn")


def test_a_guest_that_missed_a_withdrawal_gets_it_when_it_uses_the_prefix(tenant: Tenant,
                                                                          attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    guest = attach_guest(tenant, 0, [group_id], configures=False, fixed_ips=[])
    old_id = create_slaac_subnet(tenant, "fd00:1::/64")
    [old_address] = wait_until(lambda: list_preferred_addresses(guest), "the guest has its address")
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra=0")
    create_slaac_subnet(tenant, "fd00:2::/64")
    tenant.api.delete_resource("subnet", old_id)
    tenant.api.wait_until_enforced()
    tenant.cluster.run_command("node", "restart", "switch-0")
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra=1")

    def is_deprecated_after_use() -> bool:
        guest.run("ping", "-c", 1, "-W", 0.2, "-I", old_address, peer.address6, check=False)
        return old_address not in list_preferred_addresses(guest)

    wait_until(is_deprecated_after_use, "the old address is deprecated")
    wait_for_ping(guest, peer.address6)


@known_issue
def test_a_route_that_is_removed_during_a_wipe_is_withdrawn(tenant: Tenant, attach_guest: AttachGuest) -> None:
    def set_host_route(destination: str) -> None:
        tenant.api.update_resource("subnet", tenant.subnet6_id,
                                   host_routes=[{"destination": destination, "nexthop": "fd00::9"}])

    guest = attach_guest(tenant, 0, [], configures=False)
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra_rt_info_max_plen=128")
    set_host_route("fd77::/48")
    wait_until(lambda: "fd77::/48" in list_advertised_routes(guest), "the guest has the first route")
    tenant.cluster.kill_nodes("switch-0")
    set_host_route("fd78::/48")
    tenant.cluster.wipe_nodes("switch-0")
    tenant.cluster.start_nodes("switch-0")
    wait_until(lambda: "fd78::/48" in list_advertised_routes(guest), "the guest has the second route")
    check_promise("fd77::/48" not in list_advertised_routes(guest), "the guest keeps the removed route")


def test_turning_dhcp_off_withdraws_nothing(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [], configures=False)
    wait_until(lambda: guest.run("ip", "-6", "route", "show", "fd00::/64").stdout, "the prefix is on-link")
    tenant.api.update_resource("subnet", tenant.subnet6_id, enable_dhcp=False)
    create_slaac_subnet(tenant, "fd00:2::/64")
    wait_until(lambda: list_preferred_addresses(guest), "the guest has got a later advertisement")
    assert guest.run("ip", "-6", "route", "show", "fd00::/64").stdout


def test_all_ipv6_host_routes_are_advertised(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [], configures=False)
    guest.run("sysctl", "-q", "net.ipv6.conf.eth0.accept_ra_rt_info_max_plen=128")
    destinations = {f"fd77:{index + 1}::/48" for index in range(64)}
    tenant.api.update_resource("subnet", tenant.subnet6_id,
                               host_routes=[{"destination": each, "nexthop": "fd00::9"} for each in destinations])
    wait_until(lambda: list_advertised_routes(guest) >= destinations, "the guest has all routes")
    guest.run("ip", "-6", "route", "flush", "proto", "ra")
    guest.run("rdisc6", "--single", "--retry", 30, guest.device)
    wait_until(lambda: list_advertised_routes(guest) >= destinations, "a solicitation restores them")


@pytest.mark.parametrize("name_server", ["2001:db8::99", ""])
def test_a_ports_dns_server_overrides_the_advertised_one(tenant: Tenant, attach_guest: AttachGuest,
                                                         name_server: str) -> None:
    tenant.api.update_resource("subnet", tenant.subnet6_id, dns_nameservers=["2001:db8::53"])
    guest = attach_guest(tenant, 0, [], extra_dhcp_opts=[
        {"opt_name": "dns-server", "opt_value": name_server, "ip_version": 6}])
    advertisement = guest.run("rdisc6", "--single", "--retry", 30, guest.device).stdout
    assert [word for word in advertisement.split() if word.startswith("2001:")] == name_server.split()


def test_a_dhcp_reply_fits_the_clients_maximum_size(tenant: Tenant, attach_guest: AttachGuest, tmp_path: Path) -> None:
    tenant.api.update_resource("subnet", tenant.subnet_id, dns_nameservers=["192.0.2.53"], host_routes=[
        {"destination": f"192.168.{index}.0/24", "nexthop": "10.0.0.200"} for index in range(64)])
    guest = attach_guest(tenant, 0, [], configures=False)
    for options in ("", "-O staticroutes"):
        lease = request_busybox_lease(guest, tmp_path, *options.split())
        assert (lease["ip"], lease["router"], lease["dns"]) == (guest.address, "10.0.0.1", "192.0.2.53")
    routes = lease["staticroutes"].split()
    assert routes[:2] == ["192.168.0.0/24", "10.0.0.200"] and routes[-2:] == ["0.0.0.0/0", "10.0.0.1"]
    assert guest.run_dhclient()["new_rfc3442_classless_static_routes"].count("24 192 168") == 64


def test_a_guest_without_a_gateway_gets_routes_to_many_subnets(tenant: Tenant, attach_guest: AttachGuest) -> None:
    tenant.api.update_resource("subnet", tenant.subnet_id, gateway_ip=None)
    guest = attach_guest(tenant, 0, [], configures=False)
    tenant.api.call("POST", "/v2.0/subnets", {"subnets": [
        {"network_id": tenant.network_id, "ip_version": 4, "cidr": f"192.168.{index}.0/24"} for index in range(50)]})
    tenant.api.wait_until_enforced()
    assert guest.run_dhclient()["new_rfc3442_classless_static_routes"].count("24 192 168") == 50


@pytest.mark.parametrize("l4_port", [67, 68, 546, 547])
def test_other_datagrams_may_use_the_ports_of_dhcp(tenant: Tenant, attach_guest: AttachGuest, l4_port: int) -> None:
    group_id = tenant.create_open_security_group()
    guests = [attach_guest(tenant, index, [group_id]) for index in range(2)]
    endpoints = [(guest.address if l4_port < 100 else guest.address6, number)
                 for guest, number in zip(guests, (7000, l4_port))]
    wait_for_ping(guests[0], endpoints[1][0])
    with ExitStack() as stack:
        sockets = []
        for guest, endpoint in zip(guests, endpoints):
            with enter_namespace(guest.name):
                family = socket.AF_INET if l4_port < 100 else socket.AF_INET6
                sockets.append(stack.enter_context(socket.socket(family, socket.SOCK_DGRAM)))
            sockets[-1].bind(endpoint)
            sockets[-1].settimeout(DEFAULT_TIMEOUT)
        for sender, receiver in ((0, 1), (1, 0)):
            sockets[sender].sendto(b"data", endpoints[receiver])
            assert sockets[receiver].recv(100) == b"data"


@pytest.mark.parametrize("server_address", ["10.0.0.1", "10.0.0.254"], ids=["gateway", "former-gateway"])
def test_a_unicast_renewal_is_answered(tenant: Tenant, attach_guest: AttachGuest, server_address: str) -> None:
    attach_guest(tenant, 1, [], configures=False, fixed_ips=[{"ip_address": "10.0.0.254"}])
    guest = attach_guest(tenant, 0, [])
    request = b"".join([bytes.fromhex("01010600 12345678 00000000"), socket.inet_aton(guest.address), bytes(12),
                        bytes.fromhex(guest.mac_address.replace(":", "")), bytes(202),
                        bytes.fromhex("63825363 350103 ff")])
    with enter_namespace(guest.name), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.bind((guest.address, 68))
        client.settimeout(DEFAULT_TIMEOUT)
        client.sendto(request, (server_address, 67))
        assert client.recv(1500)[240:243] == bytes.fromhex("350105")


def test_the_advertised_ipv6_router_answers_pings(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [])
    route = wait_until(lambda: guest.run("ip", "-6", "route", "show", "default").stdout, "a default route exists")
    wait_for_ping(guest, f"{route.split()[2]}%{guest.device}")
