"""A tenant's further networks, and the routers between them."""

import copy
import struct
from typing import Any

from .api import Json
from .connection import Connection
from .packets import ACK, SYN, insert_checksum
from .vm import SILENCE_TIMEOUT, Tenant
from .waiting import DEFAULT_TIMEOUT


def add_network(tenant: Tenant, index: int, **fields: Any) -> Tenant:
    """Return the same project with a new network, whose subnets are 10.INDEX.0.0/16 and fd00:INDEX::/64."""
    view = copy.copy(tenant)
    view.network_id = tenant.api.create_resource("network", **fields)["id"]
    view.subnet_id, view.subnet6_id = (
        tenant.api.create_resource("subnet", network_id=view.network_id, cidr=cidr)["id"]
        for cidr in (f"10.{index}.0.0/16", f"fd00:{index}::/64"))
    return view


class Router:
    """The methods return once their edit is enforced."""

    def __init__(self, *networks: Tenant) -> None:
        self._api = networks[0].api
        self.id: str = self._api.create_resource("router", name="router")["id"]
        for network in networks:
            self.attach_network(network)

    def make_operation(self, action: str, body: Json) -> tuple[str, str, Json]:
        return "PUT", f"/v2.0/routers/{self.id}/{action}", body

    def list_interface_operations(self, verb: str, network: Tenant) -> list[tuple[str, str, Json]]:
        return [self.make_operation(f"{verb}_router_interface", {"subnet_id": subnet_id})
                for subnet_id in (network.subnet_id, network.subnet6_id)]

    def attach_network(self, network: Tenant) -> None:
        self._commit(*self.list_interface_operations("add", network))

    def detach_network(self, network: Tenant) -> None:
        self._commit(*self.list_interface_operations("remove", network))

    def change_route(self, verb: str, destination: str, next_hop: str) -> None:
        self._commit(self.make_operation(f"{verb}_extraroutes",
                                         {"router": {"routes": [{"destination": destination, "nexthop": next_hop}]}}))

    def _commit(self, *operations: tuple[str, str, Json]) -> None:
        self._api.run_transaction(*operations)
        self._api.wait_until_enforced()


def decrement_hop_limit(packet: bytes) -> bytes:
    if packet[0] >> 4 == 6:
        return packet[:7] + bytes([packet[7] - 1]) + packet[8:]
    header = packet[:8] + struct.pack("!BBH", packet[8] - 1, packet[9], 0) + packet[12:20]
    return insert_checksum(header, 10) + packet[20:]


class RoutedConnection(Connection):
    """Each packet must arrive with its hop limit decremented once."""

    def assert_delivered(self, from_client: bool, flags: int = ACK, payload: bytes | None = None) -> None:
        assert self._send_packet(from_client, self.build_packet(from_client, flags, payload), DEFAULT_TIMEOUT)

    def assert_refused(self) -> None:
        self.client.send(self.build_packet(True, SYN))
        assert not self.server.receive_all()

    def assert_blocked(self) -> None:
        for from_client in (False, True):
            sender, receiver = self.get_ends(from_client)
            sender.send(self.build_packet(from_client))
            assert not receiver.receive_all()

    def try_send(self, from_client: bool, timeout: float = SILENCE_TIMEOUT) -> bool:
        return self._send_packet(from_client, self.build_packet(from_client), timeout)

    def _send_packet(self, from_client: bool, packet: bytes, timeout: float) -> bool:
        sender, receiver = self.get_ends(from_client)
        sender.send(packet)
        return receiver.is_received(decrement_hop_limit(packet), timeout)
