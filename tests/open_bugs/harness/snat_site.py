"""A VM behind SNAT, and a UDP server in an outside namespace that sends it numbered datagrams."""

import socket
import struct
import time

from support.network import enter_namespace
from support.outside import OUTSIDE_ADDRESS
from support.packets import build_udp
from support.vm import enlarge_receive_buffer

SERVER_PORT = 7000
FILLER_ADDRESS = "198.51.100.2"  # The outside namespace discards its packets.
FLOWS_PER_DESTINATION = 256


def open_server(outside):
    outside.run("ip", "route", "add", "blackhole", FILLER_ADDRESS)
    with enter_namespace(outside.name):
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    enlarge_receive_buffer(server)
    server.bind((OUTSIDE_ADDRESS, SERVER_PORT))
    server.settimeout(5)
    return server


def open_filler_flows(vm, first_index, flow_count, destination=FILLER_ADDRESS):
    packet = bytearray(build_udp(vm.address, destination, 1, 1, b"query"))
    for start in range(first_index, first_index + flow_count, 64):
        packets = []
        for index in range(start, min(start + 64, first_index + flow_count)):
            struct.pack_into(
                "!HHHH", packet, 20, 1024 + index % FLOWS_PER_DESTINATION, 1024 + index // FLOWS_PER_DESTINATION, 13, 0
            )
            packets.append(bytes(packet))
        vm.send_burst(packets)
        time.sleep(0.0008)


def open_flows(vm, server, src_ports):
    """Return the public address and port of each flow, by its private port."""
    public_ends = {}
    for src_port in src_ports:
        for _ in range(2):
            vm.send(build_udp(vm.address, OUTSIDE_ADDRESS, src_port, SERVER_PORT, b"open"))
            _, public_ends[src_port] = server.recvfrom(100)
            server.sendto(b"answer", public_ends[src_port])
            assert vm.receive(5) is not None, f"no answer to port {src_port}"
    return public_ends
