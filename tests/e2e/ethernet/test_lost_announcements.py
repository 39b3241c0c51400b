"""A failover without VRRP, as by Pacemaker or kube-vip, whose only announcement meets a fault."""

import socket
import struct
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.attachment import wait_for_ping
from support.cluster import Cluster
from support.ethernet import AttachGuest, EthernetGuest
from support.known_issues import check_promise, known_issue
from support.packets import insert_checksum, is_ipv6, pack_addresses
from support.vm import Tenant

pytestmark = pytest.mark.usefixtures("module_network")

ADDRESS, ADDRESS6 = "10.0.200.1", "fd00::200"
# An inquiry that can move an address does so in about 3 s.
INQUIRY_DURATION = 6
VRRP_PROTOCOL = 112


def attach_client_and_owners(tenant: Tenant, attach_guest: AttachGuest, address: str,
                             pair: str | None = None) -> list[EthernetGuest]:
    group_id = tenant.create_open_security_group()
    pairs = [{"ip_address": pair or address}]
    guests = [attach_guest(tenant, index, [group_id], allowed_address_pairs=pairs if index else [])
              for index in range(3)]
    add_address(guests[1], address)
    wait_for_ping(guests[0], address)
    return guests


def add_address(guest: EthernetGuest, address: str) -> None:
    guest.run("ip", "address", "add", address, "dev", guest.device)


def remove_address(guest: EthernetGuest, address: str) -> None:
    guest.run("ip", "address", "flush", "dev", guest.device, "to", address)


def add_and_announce_address(guest: EthernetGuest, address: str) -> None:
    guest.run("sysctl", "-q", f"net.ipv6.conf.{guest.device}.ndisc_notify=1")
    add_address(guest, address)
    if not is_ipv6(address):
        guest.run("busybox", "arping", "-U", "-c", 1, "-w", 1, "-I", guest.device, address, check=False)


def check_address_moves(client: EthernetGuest, address: str, timeout: float = 20) -> None:
    deadline = time.monotonic() + timeout
    while not client.can_ping(address):
        check_promise(time.monotonic() < deadline, "the former owner has the address")


@pytest.mark.parametrize("fault, address", [
    ("restart_before_the_claim", ADDRESS), ("handover_before_the_claim", ADDRESS), ("wipe_before_the_claim", ADDRESS),
    ("wipe_before_the_claim", ADDRESS6), ("switch_down_for_12_s", ADDRESS)])
def test_a_virtual_ip_follows_its_new_owner(start_cluster: Callable[..., Cluster], attach_guest: AttachGuest,
                                            fault: str, address: str) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, first, second = attach_client_and_owners(tenant, attach_guest, address)
    failed_nodes = ["switch-2"] if fault == "switch_down_for_12_s" else cluster.get_node_names("controller")
    cluster.kill_nodes(*failed_nodes)
    remove_address(first, address)
    add_and_announce_address(second, address)
    time.sleep(12 if fault == "switch_down_for_12_s" else 1)
    if fault in ("restart_before_the_claim", "wipe_before_the_claim"):
        cluster.restart_nodes("switch-2", wipe=fault == "wipe_before_the_claim")
    if fault == "handover_before_the_claim":
        cluster.run_command("node", "restart", "switch-2")
    cluster.start_nodes(*failed_nodes)
    cluster.wait_until_switches_recovered()
    check_address_moves(client, address)


def send_vrrp_advertisement(guest: EthernetGuest, address: str, interval_s: int) -> None:
    message = struct.pack("!6BH", 0x21, 5, 100, 1, 0, interval_s, 0) + socket.inet_aton(address) + bytes(8)
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(message), 0, 255, VRRP_PROTOCOL, 0)
    guest.send_frames(bytes.fromhex(f"01005e000012{guest.mac_address.replace(':', '')}0800")
                      + insert_checksum(header + pack_addresses(guest.address, "224.0.0.18"), 10)
                      + insert_checksum(message, 6))


def test_a_standby_that_took_over_without_its_switch_claims_nothing(start_cluster: Callable[..., Cluster],
                                                                    attach_guest: AttachGuest) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, _, standby = attach_client_and_owners(tenant, attach_guest, ADDRESS)
    cluster.kill_nodes("switch-2")
    send_vrrp_advertisement(standby, ADDRESS, interval_s=100)
    add_and_announce_address(standby, ADDRESS)
    time.sleep(3)  # The device's holder discards the frames after 2 s.
    cluster.start_nodes("switch-2")
    wait_for_ping(client, standby.address)
    standby.run("busybox", "arping", "-U", "-c", 1, "-w", 1, "-I", standby.device, ADDRESS, check=False)
    time.sleep(1)
    assert not tenant.api.get_resource("port", standby.id)["address_claims"]


def test_an_address_of_a_prefix_follows_a_migrated_owner(tenant: Tenant, tmp_path: Path,
                                                         attach_guest: AttachGuest) -> None:
    client, first, second = attach_client_and_owners(tenant, attach_guest, ADDRESS, "10.0.200.0/24")
    tenant.cluster.run_command("port", "claim", first.id, ADDRESS, "--wait")
    remove_address(first, ADDRESS)
    port = tenant.cluster.admin.update_resource("port", second.id, **{"binding:host_id": "host-1"})
    second.close()
    migrated = EthernetGuest(port, tmp_path)
    try:
        add_address(migrated, ADDRESS)  # It announced the address on its previous host.
        tenant.cluster.run_command("port", "attach", migrated.id, "--device", migrated.host_device)
        migrated.configure_ipv4()
        check_address_moves(client, ADDRESS)
    finally:
        migrated.close()


@pytest.mark.parametrize("address", [ADDRESS, ADDRESS6])
def test_a_wipe_takes_no_address_from_an_owner_that_has_it(start_cluster: Callable[..., Cluster],
                                                           attach_guest: AttachGuest, address: str) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, first, second = attach_client_and_owners(tenant, attach_guest, address)
    add_address(second, address)
    # Neither an answer nor silence is a denial. The owner then gets echo requests from its own address.
    first.run("sysctl", "-q", f"net.ipv4.conf.{first.device}.arp_ignore=8")
    cluster.restart_nodes("switch-2", wipe=True)
    cluster.wait_until_switches_recovered()
    time.sleep(INQUIRY_DURATION)
    assert not tenant.api.get_resource("port", second.id)["address_claims"]

    # The standby may have announced the address before the owner gave it up.
    first.run("sysctl", "-q", f"net.ipv4.conf.{first.device}.arp_ignore=0")
    remove_address(first, address)
    check_address_moves(client, address)


@pytest.mark.parametrize("address", [ADDRESS, ADDRESS6])
def test_a_virtual_ip_leaves_a_silent_owner_while_the_new_owners_switch_is_down(
        start_cluster: Callable[..., Cluster], attach_guest: AttachGuest, address: str) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, first, second = attach_client_and_owners(tenant, attach_guest, address)
    cluster.kill_nodes("switch-2")
    first.run("ip", "link", "set", first.device, "down")
    add_and_announce_address(second, address)
    time.sleep(5)  # After 2 s, the device's holder discards the queued frames.
    cluster.wipe_nodes("switch-2")
    cluster.start_nodes("switch-2")
    cluster.wait_until_switches_recovered()
    check_address_moves(client, address)


@known_issue
def test_a_virtual_ip_leaves_a_silent_owner_after_a_wipe(start_cluster: Callable[..., Cluster],
                                                         attach_guest: AttachGuest) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, first, second = attach_client_and_owners(tenant, attach_guest, ADDRESS)
    controllers = cluster.get_node_names("controller")
    cluster.kill_nodes(*controllers)
    first.run("ip", "link", "set", first.device, "down")
    add_and_announce_address(second, ADDRESS)
    cluster.restart_nodes("switch-2", wipe=True)
    cluster.start_nodes(*controllers)
    cluster.wait_until_switches_recovered()
    check_address_moves(client, ADDRESS, INQUIRY_DURATION)
