"""The Ethernet ports of a local run. Each VM has a veth pair, and a packet socket on its end."""
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .plan import Plan, Vm

DEVICE_GROUP = 1
ETH_P_ALL = 3
ETHERTYPES = {4: b"\x08\x00", 6: b"\x86\xdd"}  # By IP version.
HEADER_BYTES = 14
ICMPV6, NEIGHBOUR_DISCOVERY_HOP_LIMIT = 58, 255
SOL_PACKET, PACKET_IGNORE_OUTGOING = 263, 23


def list_ethernet_vms(plan: Plan) -> list[Vm]:
    return [vm for pair in plan.pairs for vm in (*pair.vms, pair.standby) if vm and vm.is_ethernet]


def get_device_name(end: str, vm: Vm) -> str:
    return end + vm.port_id[:11]


def attach_devices(program: Path, state_directory: Path, plan: Plan) -> None:
    def attach_device(vm: Vm) -> None:
        subprocess.run([program, "port", "attach", vm.port_id, "--device", get_device_name("host", vm), "--state-dir",
                        state_directory], check=True, stdout=subprocess.DEVNULL)

    commands = []
    for vm in list_ethernet_vms(plan):
        name = get_device_name("vm", vm)
        commands += [f"link add {name} group {DEVICE_GROUP} type veth peer name {get_device_name('host', vm)}",
                     f"link set {name} addrgenmode none arp off", f"link set {name} up"]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(attach_device, list_ethernet_vms(plan)))


def delete_devices() -> None:
    """Also ends the devices' background processes. The caller must be in a private network namespace."""
    subprocess.run(["ip", "link", "delete", "group", str(DEVICE_GROUP)], check=False, capture_output=True)


def open_packet_socket(vm: Vm) -> socket.socket:
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    link.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    link.bind((get_device_name("vm", vm), ETH_P_ALL))
    return link


def build_frame(source: Vm, destination: Vm, packet: bytes) -> bytes:
    return destination.mac_address + source.mac_address + ETHERTYPES[packet[0] >> 4] + packet


def extract_packet(frame: bytes, vm: Vm) -> bytes | None:
    """Returns None for ARP and neighbour discovery, and no bytes if a real guest would not accept the frame."""
    mac_address, ethertype = struct.unpack_from("6s6x2s", frame)
    packet = frame[HEADER_BYTES:]
    if ethertype == b"\x08\x06" or (ethertype == ETHERTYPES[6]
                                    and packet[6:8] == bytes((ICMPV6, NEIGHBOUR_DISCOVERY_HOP_LIMIT))):
        return None
    return packet if mac_address == vm.mac_address and ethertype == ETHERTYPES.get(packet[0] >> 4) else b""
