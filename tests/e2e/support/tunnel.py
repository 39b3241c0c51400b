"""Builds and opens tunnel datagrams as docs/formats.md describes them, so that a test can replace a peer switch."""

import hmac
import itertools
import json
import os
import socket
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .cluster import Cluster

Endpoint = tuple[str, int]

ALLOWED_WITH_SOURCE_AS_INITIATOR = 0x08
PREVIOUS_OPTION_TYPES = (0x83, 0x84)
PACKET_OPTION_TYPE = 0x86
GENEVE_CONTROL = 0x80
NO_SEND_TIME = 255
TUNNEL_PORT = 6081
ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33
SESSION_ID = os.urandom(6)
SEQUENCE_NUMBERS = itertools.count()


def read_tunnel_address(cluster: Cluster, name: str) -> Endpoint:
    config = json.loads((cluster.directory / "nodes" / name / "config.json").read_text())
    address, port = config["switch"]["tunnel_address"].split(":")
    return address, int(port)


def encrypt_packet(cluster: Cluster, source_address: str, receiver: Endpoint, header: bytes,
                   payload: bytes) -> tuple[bytes, int]:
    """Return the ciphertext and the 96-bit tag. `header` ends before the tag."""
    secret = bytes.fromhex((cluster.directory / "secrets/tunnel.keys").read_text().split()[1])
    context = (b"epochwall tunnel session 1" + socket.inet_aton(source_address) + header[12:20]
               + cluster.manifest["cluster_id"].encode())
    nonce = socket.inet_aton(receiver[0]) + receiver[1].to_bytes(2, "big") + header[30:32] + header[20:24]
    sealed = AESGCM(hmac.digest(secret, context, "sha256")[:16]).encrypt(nonce, payload, header)
    return sealed[:-16], int.from_bytes(sealed[-16:-4], "big")


def build_opening_datagram(cluster: Cluster, path: tuple[Endpoint, Endpoint], stamp: int, port_numbers: tuple[int, int],
                           destination_binding: int, tenant_number: int, ipv4_packet: bytes) -> bytes:
    """The sender has no entry, allows the packet at `stamp`, and its port was bound at `stamp`.

    `path` is the sender and the receiver. All numbers are of generation 0.
    """
    sender, receiver = path
    header = struct.pack(
        "!BBHIHBB6sHIH6sBBHI6s6sII", 16, 0x40, 0x88B5, (tenant_number & 0xFFFFFF) << 8, 0xFF45, PACKET_OPTION_TYPE, 15,
        SESSION_ID, sender[1], next(SEQUENCE_NUMBERS), (ipv4_packet[1] & 3) << 14 | len(ipv4_packet),
        stamp.to_bytes(6, "big"), NO_SEND_TIME, 0, ALLOWED_WITH_SOURCE_AS_INITIATOR, stamp - destination_binding,
        *(number.to_bytes(6, "big") for number in port_numbers), 0, 0)
    ciphertext, tag = encrypt_packet(cluster, sender[0], receiver, header, ipv4_packet)
    return header + (tag ^ tenant_number >> 24).to_bytes(12, "big") + ciphertext


def parse_tenant_number(datagram: bytes) -> int | None:
    """Return None for a datagram of peer messages. A number below 2^24 is its own VNI."""
    return None if datagram[1] & GENEVE_CONTROL else int.from_bytes(datagram[4:7], "big")


@dataclass(frozen=True)
class CapturedDatagram:
    source_address: str
    receiver: Endpoint
    data: bytes

    @property
    def has_packet(self) -> bool:
        return not self.data[1] & GENEVE_CONTROL

    @property
    def has_previous_format(self) -> bool:
        return self.data[10] in PREVIOUS_OPTION_TYPES

    @property
    def key_and_sequence(self) -> tuple[str, Endpoint, bytes]:
        return self.source_address, self.receiver, self.data[12:24]

    def decrypt_packet(self, cluster: Cluster) -> bytes:
        size = int.from_bytes(self.data[24:26], "big") & 0x3FFF
        return encrypt_packet(cluster, self.source_address, self.receiver, self.data[:60], self.data[72:72 + size])[0]


class TunnelCapture:
    def __init__(self, packet_socket: socket.socket) -> None:
        self._socket = packet_socket

    def read_ip_packets(self) -> list[bytes]:
        """Return the UDP datagrams since the last call, with their IP headers."""
        packets = []
        with suppress(BlockingIOError):
            while True:
                packets.append(self._socket.recv(65536, socket.MSG_DONTWAIT))
        return [packet for packet in packets if packet[9] == socket.IPPROTO_UDP]

    def read_datagrams(self) -> list[CapturedDatagram]:
        return [CapturedDatagram(socket.inet_ntoa(packet[12:16]), (socket.inet_ntoa(packet[16:20]), TUNNEL_PORT),
                                 packet[28:])
                for packet in self.read_ip_packets() if int.from_bytes(packet[22:24], "big") == TUNNEL_PORT]


@contextmanager
def capture_tunnel() -> Iterator[TunnelCapture]:
    """The caller must be in a private network namespace."""
    # Loopback would otherwise show a whole GSO batch as one packet.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as packet_socket:
        packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        packet_socket.bind(("lo", ETH_P_IP))
        yield TunnelCapture(packet_socket)
