"""A guest with UDP fragmentation offload, as QEMU's virtio-net offers it by default, sends a 3,000-byte datagram.

The script writes to the TAP device what QEMU writes for such a guest. It first shows that a Linux bridge forwards it.
--control sends the same datagram as the fragments of a guest without that offload.
"""

import fcntl
import os
import socket
import struct
import sys
import time

from harness.guests import IS_CONTROL, cleanup, create_guest, log, run_repro, start_cluster
from support.ethernet import count_drops, create_bound_port, run_ip
from support.vm import Tenant

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TAP_NO_PI_VNET_HDR = 0x0002 | 0x1000 | 0x4000
TUN_F_CSUM, TUN_F_UFO = 0x01, 0x10
NEEDS_CSUM, GSO_UDP = 1, 3
PAYLOAD = bytes(index % 251 for index in range(3000))
FRAGMENT_SIZE = 1376
RECEIVER_SCRIPT = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("", 5000))
receiver.settimeout(2)
print("ready", flush=True)
try:
    print(len(receiver.recv(9000)))
except TimeoutError:
    print(0)
"""


def sum_words(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return total


def open_tap(name):
    tap = os.open("/dev/net/tun", os.O_RDWR)
    cleanup.callback(os.close, tap)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI_VNET_HDR))
    fcntl.ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_UFO)  # QEMU's test for the feature.
    return tap


def build_messages(port, receiver):
    addresses = socket.inet_aton(port["fixed_ips"][0]["ip_address"]) + socket.inet_aton(receiver.address)
    ethernet_header = bytes.fromhex((receiver.mac_address + port["mac_address"]).replace(":", "") + "0800")

    def build_frame(payload, fragment_field=0):
        header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(payload), 7, fragment_field, 64, 17, 0) + addresses
        return ethernet_header + header[:10] + struct.pack("!H", ~sum_words(header) & 0xFFFF) + header[12:] + payload

    size = 8 + len(PAYLOAD)
    if IS_CONTROL:
        datagram = struct.pack("!HHHH", 4000, 5000, size, 0) + PAYLOAD
        return [
            bytes(10)
            + build_frame(
                datagram[offset:offset + FRAGMENT_SIZE],
                offset // 8 | (0x2000 if offset + FRAGMENT_SIZE < size else 0),
            )
            for offset in range(0, size, FRAGMENT_SIZE)
        ]
    datagram = struct.pack("!HHHH", 4000, 5000, size, sum_words(addresses + struct.pack("!HH", 17, size))) + PAYLOAD
    return [struct.pack("<BBHHHH", NEEDS_CSUM, GSO_UDP, 42, FRAGMENT_SIZE, 34, 6) + build_frame(datagram)]


def send_datagram(tap, port, receiver):
    """Return the number of bytes that arrive."""
    process = receiver.start(sys.executable, "-c", RECEIVER_SCRIPT)
    process.stdout.readline()
    for message in build_messages(port, receiver):
        os.write(tap, message)
    return int(process.stdout.readline())


def check():
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    port = create_bound_port(tenant, 0, [group])

    bridged_guest = create_guest(tenant, 1, [group], attaches=False)
    bridged_guest.run("ip", "address", "add", f"{bridged_guest.address}/16", "dev", "eth0")
    bridged_tap = open_tap("bridged0")
    run_ip("link", "add", "bridge0", "up", "type", "bridge")
    for device in ("bridged0", bridged_guest.host_device):
        run_ip("link", "set", device, "master", "bridge0", "up")
    time.sleep(1.5)
    assert send_datagram(bridged_tap, port, bridged_guest) == len(PAYLOAD), "a Linux bridge did not forward it"
    log("a Linux bridge forwards the datagram")

    receiver = create_guest(tenant, 1, [group])
    tap = open_tap("vm0")
    cluster.run_command("port", "attach", port["id"], "--device", "vm0")
    byte_count = send_datagram(tap, port, receiver)
    if byte_count != len(PAYLOAD):
        return (
            f"expected the allowed datagram of {len(PAYLOAD)} bytes to arrive; {byte_count} bytes did, and the "
            f"switch counts {count_drops(tenant, 0, 'malformed_packet'):.0f} malformed_packet"
        )


run_repro(check)
