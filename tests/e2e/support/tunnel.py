"""Builds tunnel datagrams as docs/formats.md describes them, so that a test can stand in for a peer switch."""

import hashlib
import json
import socket
import struct

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from .cluster import Cluster

ALLOWED_WITH_SOURCE_AS_INITIATOR = 0x08
FIELD_POLYNOMIAL = 1 << 128 | 0x87


def compute_pmac(key: bytes, message: bytes) -> bytes:
    encryptor = Cipher(algorithms.AES(key), modes.ECB()).encryptor()

    def encrypt_block(block: int) -> int:
        return int.from_bytes(encryptor.update(block.to_bytes(16, "big")), "big")

    powers = [encrypt_block(0)]
    for _ in range(7):
        powers.append(powers[-1] << 1 ^ (powers[-1] >> 127) * FIELD_POLYNOMIAL)
    *blocks, last_block = (message[start:start + 16] for start in range(0, len(message), 16))
    offset = total = 0
    for number, block in enumerate(blocks, 1):
        offset ^= powers[(number & -number).bit_length() - 1]
        total ^= encrypt_block(int.from_bytes(block, "big") ^ offset)
    if len(last_block) == 16:
        total ^= (powers[0] ^ (powers[0] & 1) * FIELD_POLYNOMIAL) >> 1
    return encrypt_block(total ^ int.from_bytes((last_block + b"\x80" + bytes(15))[:16], "big")).to_bytes(16, "big")


def read_tunnel_address(cluster: Cluster, name: str) -> tuple[str, int]:
    config = json.loads((cluster.directory / "nodes" / name / "config.json").read_text())
    address, port = config["switch"]["tunnel_address"].split(":")
    return address, int(port)


def build_opening_datagram(cluster: Cluster, sender: tuple[str, int], stamp: int, port_numbers: tuple[int, int],
                           destination_binding: int, network_number: int, ipv4_packet: bytes) -> bytes:
    """The sender has no entry, allows the packet at `stamp`, and its port was bound at `stamp`."""
    key_id, secret = (cluster.directory / "secrets/tunnel.keys").read_text().split()[:2]
    key = hashlib.sha256(b"epochwall tunnel tag 1" + bytes.fromhex(secret) + cluster.manifest["cluster_id"].encode())
    covered = struct.pack("!BBH4sQQQIIIQ", int(key_id), ALLOWED_WITH_SOURCE_AS_INITIATOR, sender[1],
                          socket.inet_aton(sender[0]), stamp, *port_numbers, 0, stamp - destination_binding, 0,
                          network_number << 8 | ipv4_packet[9]) + ipv4_packet
    prefix = struct.pack("!BBHIHBB", 16, 0x40, 0x0800, (network_number & 0xFFFFFF) << 8, 0xFF45, 0x83, 15)
    return prefix + compute_pmac(key.digest()[:16], covered)[:8] + covered


def parse_network_number(datagram: bytes) -> int | None:
    """Return None for a datagram of peer messages."""
    return int.from_bytes(datagram[64:71], "big") if datagram[10] == 0x83 else None
