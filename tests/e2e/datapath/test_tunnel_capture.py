"""Stock tshark decodes the tunnel, and the project's dissector adds the stamp."""

import shutil
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.programs import REPOSITORY
from support.tunnel import capture_tunnel
from support.vm import Tenant

LINKTYPE_RAW = 101
DISSECTOR_OPTIONS = ("-X", f"lua_script:{REPOSITORY / 'tools/wireshark/epochwall.lua'}")

pytestmark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")


def format_pcap(packets: list[bytes]) -> bytes:
    return struct.pack("=IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, LINKTYPE_RAW) + b"".join(
        struct.pack("=IIII", 0, 0, len(packet), len(packet)) + packet for packet in packets)


def decode_fields(path: Path, display_filter: str, fields: list[str], *options: str) -> list[list[str]]:
    command = ["tshark", "-r", str(path), *options, "-Y", display_filter, "-T", "fields", "-E", "occurrence=l"]
    result = subprocess.run(command + [word for field in fields for word in ("-e", field)], capture_output=True,
                            text=True, check=True)
    return [line.split("\t") for line in result.stdout.splitlines()]


@pytest.mark.parametrize("protection", ["encrypt", "header"])
def test_tshark_decodes_the_tunnel(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
                                   tmp_path: Path, protection: str) -> None:
    tenant = Tenant(start_cluster(2, "--tunnel-protection", protection))
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    with capture_tunnel() as capture:
        Connection(client, server, "tcp", dst_port=4001).open()
        Connection(client, server, "udp", dst_port=4002, ipv6=True).open()
        path = tmp_path / "tunnel.pcap"
        path.write_bytes(format_pcap(capture.read_ip_packets()))

    if protection == "header":
        syns = decode_fields(path, "geneve && tcp.flags == 0x002", ["ip.src", "tcp.dstport"])
        assert syns == [[client.address, "4001"]]
        assert [client.address6] in decode_fields(path, "geneve && udp.dstport == 4002", ["ipv6.src"])
    else:
        assert decode_fields(path, "tcp || ipv6", ["frame.number"]) == []
    assert decode_fields(path, "geneve && _ws.malformed", ["frame.number"]) == []

    fields = ["epochwall.stamp", "epochwall.destination_binding_distance", "epochwall.source_port",
              "epochwall.destination_port", "epochwall.flags.has_entry", "epochwall.flags.allows_source"]
    stamp, distance, *values = decode_fields(path, "epochwall.stamp", fields, *DISSECTOR_OPTIONS)[0]
    assert int(stamp) - int(distance) == server.port["epoch"]
    assert values == [str(client.port_number), str(server.port_number), "0", "1"]
    link_filter = f"epochwall_link.port == {server.port_number} && tcp.flags == 0x002"
    assert decode_fields(path, link_filter, ["ip.src", "tcp.dstport"], *DISSECTOR_OPTIONS) == [[client.address, "4001"]]
