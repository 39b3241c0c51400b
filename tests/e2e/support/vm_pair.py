"""Two VMs whose rules reveal which end the switches take for a connection's opener."""

import itertools
from collections.abc import Sequence

from .connection import Connection
from .vm import SILENCE_TIMEOUT, Tenant

REVOCABLE_PORT = 22
# The server may open connections to these L4 ports of the client, and to no others.
OPEN_CLIENT_PORTS = range(1024, 20000)


class VmPair:
    """`allowed` and `revocable` are open TCP and UDP connections from the client, over IPv4 and IPv6.

    A switch that reverses an `allowed` connection blocks it. After `revoke`, one that reverses a `revocable` connection
    passes it.
    """

    def __init__(self, tenant: Tenant, client_host_index: int, server_host_index: int) -> None:
        self.tenant = tenant
        client_group, self._server_group = tenant.create_security_group(), tenant.create_security_group()
        self._allow_ports(client_group, OPEN_CLIENT_PORTS[0], OPEN_CLIENT_PORTS[-1])
        self._allow_ports(self._server_group, 80, 1023)
        self.allow()
        self.client = tenant.create_vm(client_host_index, [client_group])
        self.server = tenant.create_vm(server_host_index, [self._server_group])
        self.allowed: list[Connection] = []
        self.revocable: list[Connection] = []
        self._unused_client_ports = iter(OPEN_CLIENT_PORTS)

    def open_connections(self) -> "VmPair":
        for protocol, ipv6 in itertools.product(("tcp", "udp"), (False, True)):
            self.allowed.append(Connection(self.client, self.server, protocol, ipv6=ipv6).open())
            self.open_revocable(protocol, ipv6)
        return self

    def open_revocable(self, protocol: str, ipv6: bool = False) -> Connection:
        src_port = next(self._unused_client_ports)
        self.revocable.append(Connection(self.client, self.server, protocol, REVOCABLE_PORT, src_port, ipv6).open())
        return self.revocable[-1]

    def allow(self) -> None:
        self._revocable_rule_ids = self._allow_ports(self._server_group, REVOCABLE_PORT, REVOCABLE_PORT)

    def revoke(self) -> None:
        for rule_id in self._revocable_rule_ids:
            self.tenant.api.delete_resource("security_group_rule", rule_id)
        self.tenant.api.wait_until_enforced()

    def assert_orientations_kept(self) -> None:
        """After `revoke`. Ends by allowing the revoked connections, which shows that they were blocked and not lost."""
        assert_all_blocked(self.revocable)
        for connection in self.allowed:
            connection.wait_until_flowing()
        assert_all_blocked(self.revocable)
        self.allow()
        for connection in self.revocable:
            connection.assert_flowing()

    def _allow_ports(self, group_id: str, first_port: int, last_port: int) -> list[str]:
        rules = self.tenant.api.call("POST", "/v2.0/security-group-rules", {"security_group_rules": [
            {"security_group_id": group_id, "direction": "ingress", "ethertype": ethertype, "protocol": protocol,
             "port_range_min": first_port, "port_range_max": last_port}
            for ethertype in ("IPv4", "IPv6") for protocol in ("tcp", "udp")]})["security_group_rules"]
        self.tenant.api.wait_until_enforced()
        return [rule["id"] for rule in rules]


def assert_all_blocked(connections: Sequence[Connection]) -> None:
    """As `Connection.assert_blocked` for connections between the same two VMs, with one wait for each direction."""
    for from_client in (False, True):
        sender, receiver = connections[0].get_ends(from_client)
        packets = {connection.build_packet(from_client) for connection in connections}
        for packet in packets:
            sender.send(packet)
        delivered = [packet for packet in receiver.receive_all(SILENCE_TIMEOUT) if packet.data in packets]
        assert not delivered, f"{len(delivered)} of {len(packets)} denied packets were delivered"
