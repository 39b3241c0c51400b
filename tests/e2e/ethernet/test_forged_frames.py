"""What a guest must not be able to do with raw frames. Every frame goes to the test's own veth pair."""

import ipaddress
import struct
import subprocess
import sys

import pytest

from support.attachment import wait_for_ping
from support.ethernet import AttachGuest, EthernetGuest, count_drops, run_ip
from support.packets import build_echo, build_icmp, build_udp
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")

BROADCAST = "ff:ff:ff:ff:ff:ff"
IPV4, ARP, IPV6 = 0x0800, 0x0806, 0x86DD
# Prints each received frame that has the marker, until one has the word "final".
MONITOR = """from socket import *
monitor = socket(AF_PACKET, SOCK_RAW, htons(3))
print("ready", flush=True)
while b"final" not in (frame := monitor.recv(9000)):
    if b"marker" in frame:
        print(frame.hex())
"""


def pack_mac_address(text: str) -> bytes:
    return bytes.fromhex(text.replace(":", ""))


def build_frame(destination: str, source: str, ether_type: int, payload: bytes) -> bytes:
    return pack_mac_address(destination) + pack_mac_address(source) + struct.pack("!H", ether_type) + payload


def build_arp(operation: int, guest: EthernetGuest, sender_address: str, target_address: str) -> bytes:
    return build_frame(BROADCAST, guest.mac_address, ARP, b"".join([
        struct.pack("!HHBBH", 1, IPV4, 6, 4, operation), pack_mac_address(guest.mac_address),
        ipaddress.ip_address(sender_address).packed, bytes(6), ipaddress.ip_address(target_address).packed, b"marker"]))


@pytest.mark.parametrize("port_security_enabled", [True, False])
def test_nothing_is_flooded_and_no_forged_frame_reaches_a_neighbour(tenant: Tenant, attach_guest: AttachGuest,
                                                                    port_security_enabled: bool) -> None:
    group_id = tenant.create_open_security_group()
    receiver = attach_guest(tenant, 0, [group_id])
    sender = attach_guest(tenant, 0, [group_id] if port_security_enabled else [],
                          port_security_enabled=port_security_enabled)
    link_vm = tenant.create_vm(1, [group_id])
    wait_for_ping(receiver, sender.address)
    receiver.can_ping(link_vm.address, 0.01)
    monitor = receiver.start(sys.executable, "-c", MONITOR)
    assert monitor.stdout and monitor.stdout.readline() == "ready\n"
    forged_count, unsupported_count = (count_drops(tenant, 0, each) for each in ("forged_frame", "unsupported_frame"))

    def address_frame(ether_type: int, payload: bytes, destination: str = receiver.mac_address) -> bytes:
        return build_frame(destination, sender.mac_address, ether_type, payload)

    datagram = build_udp(sender.address, receiver.address, 9, 9, b"marker")
    forged_frames = [
        build_frame(receiver.mac_address, link_vm.port["mac_address"], IPV4, datagram),
        build_arp(2, sender, link_vm.address, receiver.address),
        build_arp(1, sender, link_vm.address, link_vm.address),
        address_frame(IPV4, build_udp(sender.address, receiver.address, 67, 68, b"marker")),
        address_frame(IPV4, build_udp(sender.address, "255.255.255.255", 67, 68, b"marker"), BROADCAST),
        address_frame(IPV6, build_udp(sender.address6, receiver.address6, 547, 546, b"marker")),
        address_frame(IPV6, build_icmp("fe80::1", "ff02::1", 134, payload=b"marker"), "33:33:00:00:00:01"),
        address_frame(IPV6, build_icmp(sender.address6, receiver.address6, 137, payload=b"marker"))]
    unsupported_frames = [
        address_frame(IPV4, build_udp(sender.address, "10.0.255.255", 9, 9, b"marker"), BROADCAST),
        address_frame(0x88B5, b"marker")]
    tagged_frame = address_frame(0x8100, struct.pack("!HH", 5, IPV4) + datagram)
    for frame in [*forged_frames, *unsupported_frames, tagged_frame]:
        sender.send_frames(frame)
    # Another kind of port cannot configure the guest either.
    link_vm.send(build_icmp(link_vm.address6, receiver.address6, 136, payload=b"marker"))
    link_vm.send(build_udp(link_vm.address, receiver.address, 67, 68, b"marker"))
    wait_until(lambda: count_drops(tenant, 0, "forged_frame") == forged_count + len(forged_frames) + 2,
               "each forged frame is counted")
    assert count_drops(tenant, 0, "unsupported_frame") == unsupported_count + len(unsupported_frames)
    sender.send_frames(address_frame(IPV4, build_udp(sender.address, receiver.address, 9, 9, b"final")))
    assert monitor.communicate(timeout=30)[0] == ""
    assert receiver.get_neighbor(link_vm.address) == link_vm.port["mac_address"]


def test_a_guest_cannot_configure_another_kind_of_port(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    sender, receiver = attach_guest(tenant, 0, [group_id]), tenant.create_vm(1, [group_id])
    forged_count = count_drops(tenant, 0, "forged_frame")
    forged_packets = [(IPV4, build_udp(sender.address, receiver.address, 67, 68, b"marker")),
                      (IPV4, build_udp(sender.address, receiver.address, 9, 68, b"\x02marker")),
                      (IPV4, build_icmp(sender.address, receiver.address, 5, payload=b"marker")),
                      (IPV4, build_icmp(sender.address, receiver.address, 9, payload=b"marker")),
                      (IPV6, build_udp(sender.address6, receiver.address6, 9, 546, b"\x07marker"))]
    final_packet = build_udp(sender.address, receiver.address, 9, 9, b"final")
    for ether_type, packet in [*forged_packets, (IPV4, final_packet)]:
        sender.send_frames(build_frame(receiver.port["mac_address"], sender.mac_address, ether_type, packet))
    received = receiver.receive()
    assert received and received.data == final_packet
    wait_until(lambda: count_drops(tenant, 0, "forged_frame") == forged_count + len(forged_packets),
               "each forged frame is counted")


def test_a_guest_cannot_reach_the_machines_own_stack(tenant: Tenant, attach_guest: AttachGuest) -> None:
    def count_echo_requests() -> str:
        return subprocess.run(["nstat", "--ignore", "--noupdate", "--zeros", "IcmpInEchos"], check=True,
                              capture_output=True, text=True).stdout.split()[-2]

    guest = attach_guest(tenant, 0, [], attaches=False)
    run_ip("address", "replace", "192.0.2.1/32", "dev", "lo")
    run_ip("link", "set", guest.host_device, "address", "02:00:00:00:00:01", "up")
    subprocess.run(["sysctl", "-q", "net.ipv4.conf.all.rp_filter=0", f"net.ipv4.conf.{guest.host_device}.rp_filter=0"],
                   check=True)
    frame = build_frame("02:00:00:00:00:01", guest.mac_address, IPV4, build_echo(guest.address, "192.0.2.1", 1))
    guest.send_frames(frame)
    wait_until(lambda: count_echo_requests() == "1", "the device passes the frame before it is attached")

    tenant.cluster.run_command("port", "attach", guest.id, "--device", guest.host_device)
    drop_count = count_drops(tenant, 0, "no_route")
    guest.send_frames(frame)
    wait_until(lambda: count_drops(tenant, 0, "no_route") > drop_count, "the switch has read the frame")
    assert count_echo_requests() == "1"


def test_a_flood_of_requests_is_limited_for_its_own_port_only(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    sender, neighbour = attach_guest(tenant, 3, [group_id]), attach_guest(tenant, 3, [group_id])

    def exceed_limit() -> bool:
        sender.send_frames(build_arp(1, sender, sender.address, neighbour.address), 5000)
        return count_drops(tenant, 3, "link_rate_limit") > 0

    wait_until(exceed_limit, "the flood exceeds the limit")
    wait_for_ping(neighbour, sender.address)
