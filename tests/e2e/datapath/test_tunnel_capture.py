"""Stock tshark decodes the tunnel, and the project's dissector adds the stamp."""

import shutil
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.programs import REPOSITORY
from support.vm import Tenant

ETH_P_IP = 0x0800
LINKTYPE_RAW = 101

pytestmark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")


def read_captured_packets(capture: socket.socket) -> bytes:
    """Return what `capture` has queued, as a pcap file."""
    contents = struct.pack("=IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, LINKTYPE_RAW)
    while True:
        try:
            packet = capture.recv(65536, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return contents
        contents += struct.pack("=IIII", 0, 0, len(packet), len(packet)) + packet


def decode_fields(path: Path, display_filter: str, fields: list[str], *options: str) -> list[list[str]]:
    command = ["tshark", "-r", str(path), *options, "-Y", display_filter, "-T", "fields", "-E", "occurrence=l"]
    result = subprocess.run(command + [word for field in fields for word in ("-e", field)], capture_output=True,
                            text=True, check=True)
    return [line.split("\t") for line in result.stdout.splitlines()]


def test_tshark_decodes_the_tunnel(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
                                   tmp_path: Path) -> None:
    tenant = Tenant(start_cluster(2))
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    # Loopback would otherwise show a whole GSO batch as one packet.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        capture.bind(("lo", ETH_P_IP))
        Connection(client, server, "tcp", dst_port=4001).open()
        Connection(client, server, "udp", dst_port=4002, ipv6=True).open()
        path = tmp_path / "tunnel.pcap"
        path.write_bytes(read_captured_packets(capture))

    syn_filter = "geneve && tcp.flags == 0x002"
    assert decode_fields(path, syn_filter, ["ip.src", "tcp.dstport"]) == [[client.address, "4001"]]
    assert [client.address6] in decode_fields(path, "geneve && udp.dstport == 4002", ["ipv6.src"])
    assert decode_fields(path, "geneve && _ws.malformed", ["frame.number"]) == []

    fields = ["epochwall.stamp", "epochwall.destination_binding_distance", "epochwall.source_port",
              "epochwall.destination_port", "epochwall.flags.has_entry", "epochwall.flags.allows_source"]
    [[stamp, distance, *values]] = decode_fields(path, syn_filter, fields,
                                                 "-X", f"lua_script:{REPOSITORY / 'tools/wireshark/epochwall.lua'}")
    assert int(stamp) - int(distance) == server.port["epoch"]
    assert values == [str(client.port_number), str(server.port_number), "0", "1"]
