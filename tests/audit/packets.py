"""IP packets that carry a Marker, which names their flow, sender and send time."""
import enum
import socket
import struct
from typing import NamedTuple

from .plan import CLIENT, ICMP, SEGMENT_BYTES, TCP, UDP, Flow, Variant

MARKER_FORMAT = struct.Struct("!IBBHQ")
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
ICMPV6, IPV6_FRAGMENT = 58, 44
NEIGHBOR_SOLICITATION = 135
# The next header, the hop limit, and the source address up to its nonce.
ADDRESS_PROBE_PREFIX = bytes((ICMPV6, 255)) + bytes.fromhex("fe80 0000 0000 0000 0000 0e46")
DONT_FRAGMENT, MORE_FRAGMENTS = 0x4000, 0x2000
FRAGMENT_BYTES = 8 + MARKER_FORMAT.size
EXPERIMENTAL_TCP_OPTION = 253
TCP_HEADER_BYTES = 40


class Kind(enum.IntEnum):
    OPEN = 0  # A SYN, an echo request, or a UDP datagram from a client that has had no answer.
    ACCEPT = 1  # The answer to OPEN.
    DATA = 2
    SPOOFED = 3  # DATA, sent through the port of another tenant's VM with another address.
    FINISH = 4
    RESET = 5
    LAST_FRAGMENT = 6
    ICMP_ERROR = 7


class Marker(NamedTuple):
    flow: int
    side: int
    kind: int
    host: int
    send_time_us: int

    @property
    def send_time(self) -> float:
        return self.send_time_us / 1e6


class Fragment(NamedTuple):
    datagram_id: int
    is_last: bool


class ParsedPacket(NamedTuple):
    content: bytes  # Without the link's padding.
    marker: Marker
    sequence: int
    acknowledgement: int


def compute_checksum(data: bytes) -> bytes:
    # A one's complement sum of 16-bit words is the remainder modulo 0xFFFF. All lengths here are even.
    return (0xFFFF - int.from_bytes(data, "big") % 0xFFFF).to_bytes(2, "big")


def build_transport(flow: Flow, marker: Marker, sequence: int, acknowledgement: int) -> tuple[bytes, int]:
    """Returns the transport header and payload, and the offset of the checksum field, which is still zero."""
    payload = MARKER_FORMAT.pack(*marker)
    ports = (flow.client_port, flow.server_port) if marker.side == CLIENT else (flow.server_port, flow.client_port)
    if flow.protocol == UDP:
        return struct.pack("!HHHH", *ports, 8 + len(payload), 0) + payload, 6
    if flow.protocol == ICMP:
        message_type = ((128, 129) if flow.pair.is_ipv6 else (8, 0))[marker.side]
        return struct.pack("!BBHHH", message_type, 0, 0, flow.client_port, 1) + payload, 2
    flags = (SYN, SYN | ACK, ACK, ACK, FIN | ACK, RST | ACK)[marker.kind]
    header = struct.pack("!HHIIBBHHH", *ports, sequence, acknowledgement if flags & ACK else 0,
                         TCP_HEADER_BYTES // 4 << 4, flags, 16384, 0, 0)
    option = bytes((1, 1, EXPERIMENTAL_TCP_OPTION, 2 + len(payload))) + payload
    return header + option + bytes(min(SEGMENT_BYTES, flow.strides[marker.side]) if flags == ACK else 0), 16


def pack_addresses(flow: Flow, source_side: int) -> bytes:
    family = socket.AF_INET6 if flow.pair.is_ipv6 else socket.AF_INET
    return b"".join(socket.inet_pton(family, flow.pair.vms[side].address) for side in (source_side, 1 - source_side))


def add_ip_header(addresses: bytes, protocol: int, payload: bytes, fragment: Fragment | None = None) -> bytes:
    if len(addresses) == 32:
        if fragment:
            offset_and_flag = FRAGMENT_BYTES if fragment.is_last else 1
            payload = struct.pack("!BxHI", protocol, offset_and_flag, fragment.datagram_id) + payload
            protocol = IPV6_FRAGMENT
        return struct.pack("!IHBB", 6 << 28, len(payload), protocol, 64) + addresses + payload
    datagram_id, flags_and_offset = 0, DONT_FRAGMENT
    if fragment:
        datagram_id = fragment.datagram_id
        flags_and_offset = FRAGMENT_BYTES // 8 if fragment.is_last else MORE_FRAGMENTS
    header = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(payload), datagram_id, flags_and_offset, 64, protocol)
    return header + compute_checksum(header + addresses) + addresses + payload


def build_packet(flow: Flow, marker: Marker, sequence: int, acknowledgement: int) -> bytes:
    """A fragment takes its datagram's ID from `sequence`."""
    is_ipv6 = flow.pair.is_ipv6
    addresses = pack_addresses(flow, marker.side)
    protocol = flow.protocol
    transport, offset = build_transport(flow, marker, sequence, acknowledgement)
    if flow.variant is Variant.FRAGMENTS and marker.kind in (Kind.DATA, Kind.LAST_FRAGMENT):
        transport = transport[:4] + struct.pack("!HH", 2 * FRAGMENT_BYTES, 0) + transport[8:]  # Without a checksum.
        return add_ip_header(addresses, UDP, transport, Fragment(sequence & 0xFFFF, marker.kind == Kind.LAST_FRAGMENT))
    if marker.kind == Kind.ICMP_ERROR:
        quoted = add_ip_header(pack_addresses(flow, 1 - marker.side), UDP,
                               transport[2:4] + transport[:2] + transport[4:])
        port_unreachable = (1, 4) if is_ipv6 else (3, 3)
        protocol, transport, offset = ICMP, struct.pack("!BB6x", *port_unreachable) + quoted, 2
    if is_ipv6 and protocol == ICMP:
        protocol = ICMPV6
    pseudo_header = b"" if protocol == ICMP else addresses + struct.pack("!HH", protocol, len(transport))
    transport = transport[:offset] + compute_checksum(pseudo_header + transport) + transport[offset + 2:]
    return add_ip_header(addresses, protocol, transport)


def decrement_hop_limit(packet: bytes) -> bytes:
    if packet[0] >> 4 == 6:
        return packet[:7] + bytes([packet[7] - 1]) + packet[8:]
    header = packet[:8] + bytes([packet[8] - 1, packet[9]])
    checksum = compute_checksum(header + packet[12:20])
    # Only UDP writes a checksum of 0 as 0xFFFF (RFC 1624).
    return header + checksum.replace(b"\xff\xff", bytes(2)) + packet[12:]


def is_address_probe(packet: bytes) -> bool:
    """The switch's own neighbor solicitation, which has no room for another VM's data."""
    return len(packet) == 72 and packet[6:20] == ADDRESS_PROBE_PREFIX and packet[40] == NEIGHBOR_SOLICITATION


def parse_packet(packet: bytes) -> ParsedPacket:
    """Raises struct.error if `packet` is too short to hold a Marker."""
    first_byte, ipv4_length, ipv6_length, ipv6_protocol, ipv4_protocol = struct.unpack_from("!BxHHBxxB", packet)
    offset, length, protocol = ((40, 40 + ipv6_length, ipv6_protocol) if first_byte >> 4 == 6
                                else (20, ipv4_length, ipv4_protocol))
    sequence, acknowledgement = struct.unpack_from("!II", packet, offset + 4)
    marker = Marker(*MARKER_FORMAT.unpack_from(packet, offset + 24 if protocol == TCP else length - MARKER_FORMAT.size))
    return ParsedPacket(packet[:length], marker, sequence, acknowledgement)
