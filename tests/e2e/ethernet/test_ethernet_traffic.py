"""Packets between Ethernet ports and every other kind, and the life of an Ethernet device."""

import os
import signal
import sys
import time
from collections.abc import Callable

import pytest

from support.attachment import wait_for_ping
from support.cluster import Cluster
from support.ethernet import AttachGuest, list_device_holders, run_adopter, run_ip, wait_for_status
from support.namespace_vm import AttachVm, Stream
from support.packets import build_udp
from support.traffic import edit_continuously
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")

ENFORCEMENT_DEADLINE = 2.0
MEGABYTE = 1 << 20


def test_guests_talk_to_tun_and_vm_link_ports(tenant: Tenant, attach_guest: AttachGuest, attach_vm: AttachVm) -> None:
    group_id = tenant.create_open_security_group()
    guest, tun_vm = attach_guest(tenant, 0, [group_id]), attach_vm(1, [group_id])
    for address in (tun_vm.address, tun_vm.address6):
        assert " 2 received" in guest.run("ping", "-c", 2, "-i", 0.01, "-W", 10, "-s", 9000, address).stdout
    for port, (client, server) in enumerate([(guest, tun_vm), (tun_vm, guest)], 7001):
        stream = Stream(client, server, port)
        stream.wait_for_more(20 * MEGABYTE)
        stream.finish_and_verify()

    # One write with UDP_SEGMENT, which the veth pair passes on whole.
    link_vm = tenant.create_vm(2, [group_id])
    guest.run(sys.executable, "-c", "from socket import *\nsender = socket(AF_INET, SOCK_DGRAM)\n"
              f"sender.setsockopt(SOL_UDP, 103, 1000)\nsender.sendto(b'x' * 2500, ({link_vm.address!r}, 9))")
    for size in (1000, 1000, 500):
        packet = link_vm.receive()
        assert packet
        assert packet.data[20:] == build_udp(guest.address, link_vm.address, packet.src_port, 9, b"x" * size)[20:]


def test_a_stream_survives_edits_a_kill_a_wipe_and_a_handover_until_it_is_revoked(
        start_cluster: Callable[..., Cluster], attach_guest: AttachGuest) -> None:
    cluster = start_cluster(4, "--workers", 3)
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group, protocol="tcp")
    client, server = attach_guest(tenant, 0, [tenant.create_security_group()]), attach_guest(tenant, 1, [server_group])
    assert "attached the Ethernet device" in cluster.read_log("switch-0")
    stream = Stream(client, server)
    with edit_continuously(tenant, server_group):
        stream.wait_for_more(10 * MEGABYTE)
    cluster.wait_until_replicated()
    for name in ("switch-0", "switch-1"):
        cluster.restart_nodes(name, wipe=name == "switch-1")
        stream.wait_for_more(10 * MEGABYTE)
        cluster.run_command("node", "restart", name)
        stream.wait_for_more(10 * MEGABYTE)
    assert not client.can_ping(server.address)

    tenant.api.delete_resource("security_group_rule", rule_id)
    time.sleep(ENFORCEMENT_DEADLINE)
    received_count = client.count_received_segments()
    time.sleep(1)
    assert client.count_received_segments() == received_count
    tenant.create_rule(server_group, protocol="tcp")
    stream.finish_and_verify()


def test_guests_reach_another_network_through_a_router(tenant: Tenant, attach_guest: AttachGuest) -> None:
    api, group_id = tenant.api, tenant.create_open_security_group()
    network_id, router_id = api.create_resource("network")["id"], api.create_resource("router")["id"]
    subnet_ids = [tenant.subnet_id, tenant.subnet6_id, *(
        api.create_resource("subnet", network_id=network_id, cidr=cidr)["id"] for cidr in ("10.1.0.0/24", "fd01::/64"))]
    interfaces = [api.call("PUT", f"/v2.0/routers/{router_id}/add_router_interface", {"subnet_id": subnet_id})
                  for subnet_id in subnet_ids]
    client = attach_guest(tenant, 0, [group_id], configures=False)
    server = attach_guest(tenant, 1, [group_id], configures=False, network_id=network_id)
    for guest in (client, server):
        guest.run_dhclient()
        guest.configure_ipv6()
    wait_for_ping(client, "10.0.0.1", server.address, server.address6)
    assert "ttl=63" in client.run("ping", "-c", 1, "-W", 10, server.address).stdout
    assert client.get_neighbor("10.0.0.1") == api.get_resource("port", interfaces[0]["port_id"])["mac_address"]
    stream = Stream(client, server)
    stream.wait_for_more(5 * MEGABYTE)
    stream.finish_and_verify()


def test_the_status_follows_the_link(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    guest, peer = attach_guest(tenant, 0, [group_id]), attach_guest(tenant, 1, [group_id])
    assert guest.port["binding:vif_type"] == "tap"
    wait_for_status(tenant, guest.id, "ACTIVE")
    for run in (lambda state: guest.run("ip", "link", "set", guest.device, state),
                lambda state: run_ip("link", "set", guest.host_device, state)):
        run("down")
        wait_for_status(tenant, guest.id, "DOWN")
        run("up")
        wait_for_status(tenant, guest.id, "ACTIVE")
        wait_for_ping(peer, guest.address)
    run_ip("link", "delete", guest.host_device)
    wait_for_status(tenant, guest.id, "DOWN")
    wait_until(lambda: not list_device_holders(guest.id), "the holder exits")


def test_adoption_serves_novas_devices_and_leaves_the_others(tenant: Tenant, attach_guest: AttachGuest) -> None:
    cluster, group_id = tenant.cluster, tenant.create_open_security_group()
    peer = attach_guest(tenant, 1, [group_id])
    unbound = attach_guest(tenant, 0, [group_id], attaches=False, **{"binding:host_id": ""})
    with run_adopter(cluster) as adopter:
        guest = attach_guest(tenant, 2, [group_id], attaches=False)
        guest.configure_ipv4()
        wait_for_ping(guest, peer.address)
        assert "alias" not in run_ip("link", "show", unbound.host_device)

        # The adopter forks only after the switch has accepted the device.
        [holder] = wait_until(lambda: set(list_device_holders("port\0adopt")) - {adopter.pid}, "it has a holder")
        os.kill(holder, signal.SIGKILL)
        wait_until(lambda: set(list_device_holders("port\0adopt")) - {adopter.pid, holder}, "it has another holder")
        wait_for_ping(guest, peer.address)
        cluster.admin.update_resource("port", unbound.id, **{"binding:host_id": "host-3"})
        wait_for_status(tenant, unbound.id, "ACTIVE")
    wait_for_ping(guest, peer.address)


def test_attach_refuses_a_device_that_the_machine_may_use(tenant: Tenant, attach_guest: AttachGuest) -> None:
    guest = attach_guest(tenant, 0, [], attaches=False)

    def attach_device(name: str) -> str:
        return tenant.cluster.run_command("port", "attach", guest.id, "--device", name, check=False).stderr

    assert "does not exist" in attach_device("absent0")
    assert "neither a TAP device nor a veth end" in attach_device("lo")
    run_ip("address", "add", "192.0.2.1/24", "dev", guest.host_device)
    assert "has an IP address" in attach_device(guest.host_device)
    run_ip("address", "flush", "dev", guest.host_device)
    assert attach_device(guest.host_device) == ""
    assert "already attached" in attach_device(guest.host_device)
