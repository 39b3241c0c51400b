"""VMs that are plain UDP sockets on the VM link, and the tenants that own them."""

import select
import socket
import time
from collections.abc import Sequence
from typing import Any

from .api import Json, get_path
from .cluster import Cluster
from .packets import Packet, is_ipv6, parse_packet
from .waiting import DEFAULT_TIMEOUT

# How long a test listens for a packet that must not arrive.
SILENCE_TIMEOUT = 0.3


class Vm:
    """One port. `address` and `address6` are its fixed IPs."""

    def __init__(self, port: Json, link_socket: socket.socket, vm_link: str) -> None:
        self.port = port
        self.id: str = port["id"]
        self.port_number = int(port["binding:vif_details"]["port_number"])
        addresses = [fixed_ip["ip_address"] for fixed_ip in port["fixed_ips"]]
        self.address = next((address for address in addresses if not is_ipv6(address)), "")
        self.address6 = next((address for address in addresses if is_ipv6(address)), "")
        self.socket = link_socket
        self.vm_link = vm_link

    def send(self, packet: bytes) -> None:
        address, port = self.vm_link.split(":")
        self.socket.sendto(self.port_number.to_bytes(8, "big") + packet, (address, int(port)))

    def receive(self, timeout: float = DEFAULT_TIMEOUT) -> Packet | None:
        """Return the next packet, or None after `timeout` seconds."""
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        if not poller.poll(max(timeout, 0) * 1000):
            return None
        datagram = self.socket.recv(65536)
        port_number = int.from_bytes(datagram[:8], "big")
        assert port_number == self.port_number, f"port {self.port_number} received a packet for port {port_number}"
        return parse_packet(datagram[8:])

    def receive_all(self, timeout: float = SILENCE_TIMEOUT) -> list[Packet]:
        """Return the packets that arrive until `timeout` seconds pass without one."""
        return list(iter(lambda: self.receive(timeout), None))

    def is_received(self, packet: bytes, timeout: float = DEFAULT_TIMEOUT) -> bool:
        """Return whether exactly `packet` arrives within `timeout` seconds, discarding others."""
        deadline = time.monotonic() + timeout
        return any(received.data == packet
                   for received in iter(lambda: self.receive(deadline - time.monotonic()), None))


def assert_delivered(sender: Vm, receiver: Vm, packet: bytes) -> None:
    """Send `packet` once."""
    sender.send(packet)
    assert receiver.is_received(packet, 10), f"not delivered: {parse_packet(packet)}"


def assert_dropped(sender: Vm, receiver: Vm, packet: bytes) -> None:
    sender.send(packet)
    assert not receiver.is_received(packet, SILENCE_TIMEOUT), f"delivered: {parse_packet(packet)}"


class Tenant:
    """A project with one dual-stack network. Every tenant has the same address plan.

    The methods return once their edit is enforced. After edits through `api`, call `api.wait_until_enforced`.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.api = cluster.admin.create_project()
        self.network_id: str = self.api.create_resource("network", name="network")["id"]
        self.subnet_id: str = self.api.create_resource(
            "subnet", network_id=self.network_id, ip_version=4, cidr="10.0.0.0/16")["id"]
        self.subnet6_id: str = self.api.create_resource(
            "subnet", network_id=self.network_id, ip_version=6, cidr="fd00::/64")["id"]

    def create_security_group(self, name: str = "group", allow_egress: bool = True) -> str:
        """Return the ID of a group that allows no ingress."""
        group = self.api.create_resource("security_group", name=name)
        for rule in [] if allow_egress else group["security_group_rules"]:
            self.api.delete_resource("security_group_rule", rule["id"])
        return group["id"]

    def create_rule(self, group_id: str, direction: str = "ingress", dst_port: int | None = None, **fields: Any) -> str:
        """Return the rule's ID. `fields` are Neutron's, such as protocol or remote_ip_prefix."""
        if dst_port is not None:
            fields.update(port_range_min=dst_port, port_range_max=dst_port)
        rule = self.api.create_resource(
            "security_group_rule", security_group_id=group_id, direction=direction, **fields)
        self.api.wait_until_enforced()
        return rule["id"]

    def delete_rule(self, rule_id: str) -> None:
        self.api.delete_resource("security_group_rule", rule_id)
        self.api.wait_until_enforced()

    def create_open_security_group(self) -> str:
        """Return the ID of a group that allows everything."""
        group_id = self.create_security_group("open")
        for ethertype in ("IPv4", "IPv6"):
            self.create_rule(group_id, ethertype=ethertype)
        return group_id

    def build_fixed_ips(self, address: str | None) -> list[Json]:
        return [{"subnet_id": self.subnet_id, **({"ip_address": address} if address else {})},
                {"subnet_id": self.subnet6_id}]

    def create_vm(self, host_index: int, security_groups: Sequence[str], address: str | None = None,
                  **fields: Any) -> Vm:
        switch = self.cluster.get_node(f"switch-{host_index}")
        link_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        link_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        # The switch's address, so that a partition never separates a VM from its switch.
        link_socket.bind((switch["vm_link"].split(":")[0], 0))
        port = self.cluster.admin.create_resource("port", **{
            "project_id": self.api.project_id, "network_id": self.network_id, "security_groups": list(security_groups),
            "fixed_ips": self.build_fixed_ips(address), "binding:host_id": switch["host_id"],
            "binding:profile": {"udp_address": "%s:%d" % link_socket.getsockname()}, **fields})
        self.cluster.admin.wait_until_enforced()
        return Vm(port, link_socket, switch["vm_link"])

    def migrate_vm(self, vm: Vm, host_index: int) -> None:
        self.migrate_vms((vm, host_index))

    def migrate_vms(self, *moves: tuple[Vm, int]) -> None:
        """Move each VM to its host index, all under one epoch."""
        results = self.cluster.admin.run_transaction(*(
            ("PUT", get_path("port", vm.id), {"port": {"binding:host_id": f"host-{index}"}})
            for vm, index in moves))["results"]
        self.cluster.admin.wait_until_enforced()
        for (vm, index), result in zip(moves, results):
            vm.port, vm.vm_link = result["port"], self.cluster.get_node(f"switch-{index}")["vm_link"]
