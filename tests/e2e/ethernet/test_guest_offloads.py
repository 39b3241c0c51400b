"""UDP offloads, as QEMU writes them to a TAP device for a guest."""

import fcntl
import ipaddress
import os
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from support.ethernet import HAS_TCX, count_drops, create_bound_port, wait_for_status
from support.known_issues import check_promise, known_issue
from support.packets import is_ipv6
from support.vm import Tenant, Vm

pytestmark = [pytest.mark.usefixtures("module_network"), pytest.mark.skipif(not HAS_TCX, reason="needs Linux 6.6")]

TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI_VNET_HDR = 0x5002
NEEDS_CHECKSUM = 1
GSO_NONE, GSO_FRAGMENTS, GSO_DATAGRAMS = 0, 3, 5
GSO_SIZE = 1200


def sum_words(data: bytes) -> int:
    return int.from_bytes(data, "big") % 0xFFFF or 0xFFFF


class TapGuest:
    def __init__(self, tenant: Tenant, stack: ExitStack) -> None:
        group_id = tenant.create_open_security_group()
        self.receiver: Vm = tenant.create_vm(1, [group_id])
        self.port = create_bound_port(tenant, 0, [group_id])
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        stack.callback(os.close, self.device)
        name = f"vm{self.port['id'][:8]}"
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI_VNET_HDR))
        tenant.cluster.run_command("port", "attach", self.port["id"], "--device", name)
        wait_for_status(tenant, self.port["id"], "ACTIVE")

    def send_datagram(self, destination: str, payload: bytes, gso_type: int) -> None:
        [source] = [each["ip_address"] for each in self.port["fixed_ips"]
                    if is_ipv6(each["ip_address"]) == is_ipv6(destination)]
        addresses = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
        size = 8 + len(payload)
        if is_ipv6(destination):
            header = struct.pack("!HIHBB", 0x86DD, 6 << 28, size, socket.IPPROTO_UDP, 64) + addresses
        else:
            fields = struct.pack("!BBHHHBB", 0x45, 0, 20 + size, 7, 0, 64, socket.IPPROTO_UDP)
            header = b"\x08\x00" + fields + struct.pack("!H", 0xFFFF - sum_words(fields + addresses)) + addresses
        header = bytes.fromhex((self.receiver.port["mac_address"] + self.port["mac_address"]).replace(":", "")) + header
        pseudo_header_sum = sum_words(addresses + struct.pack("!HH", socket.IPPROTO_UDP, size))
        offload = struct.pack("=BBHHHH", NEEDS_CHECKSUM, gso_type, len(header) + 8,
                              GSO_SIZE if gso_type != GSO_NONE else 0, len(header), 6)
        os.write(self.device, offload + header + struct.pack("!HHHH", 4000, 5000, size, pseudo_header_sum) + payload)

    def receive_packets(self, count: int) -> list[bytes]:
        """Check that no more arrive before a later datagram."""
        packets = [self.receiver.receive() for _ in range(count)]
        self.send_datagram(self.receiver.address, b"last", GSO_NONE)
        assert (last := self.receiver.receive()) and last.data.endswith(b"last")
        return [packet.data for packet in packets if packet]


@pytest.fixture
def guest(tenant: Tenant) -> Iterator[TapGuest]:
    with ExitStack() as stack:
        yield TapGuest(tenant, stack)


def test_an_ipv4_datagram_with_fragmentation_offload_arrives_once(guest: TapGuest) -> None:
    for size, fragment_count in ((3000, 3), (15000, 11)):
        payload = os.urandom(size)
        guest.send_datagram(guest.receiver.address, payload, GSO_FRAGMENTS)
        fragments = guest.receive_packets(fragment_count)
        datagram = b"".join(fragment[20:] for fragment in fragments)
        assert datagram[8:] == payload
        assert sum_words(fragments[0][12:20] + struct.pack("!HH", socket.IPPROTO_UDP, size + 8) + datagram) == 0xFFFF


def test_segmentation_offload_still_gives_separate_datagrams(guest: TapGuest) -> None:
    payloads = [os.urandom(GSO_SIZE) for _ in range(3)]
    guest.send_datagram(guest.receiver.address, b"".join(payloads), GSO_DATAGRAMS)
    assert [packet[28:] for packet in guest.receive_packets(len(payloads))] == payloads


@known_issue
@pytest.mark.parametrize("uses_ipv6, size", [(True, 3000), (False, 30000)])
def test_any_datagram_with_fragmentation_offload_arrives(guest: TapGuest, uses_ipv6: bool, size: int) -> None:
    guest.send_datagram(guest.receiver.address6 if uses_ipv6 else guest.receiver.address, bytes(size), GSO_FRAGMENTS)
    check_promise(guest.receiver.receive(3) is not None, "the datagram is lost")


@known_issue
def test_a_delivered_datagram_with_fragmentation_offload_is_no_drop(tenant: Tenant, guest: TapGuest) -> None:
    drop_count = count_drops(tenant, 0, "malformed_packet")
    guest.send_datagram(guest.receiver.address, bytes(3000), GSO_FRAGMENTS)
    assert len(guest.receive_packets(3)) == 3
    time.sleep(1)
    check_promise(count_drops(tenant, 0, "malformed_packet") == drop_count, "it counts as malformed_packet")
