"""Connections between two VMs, packet by packet."""

import itertools

from .packets import ACK, SYN, build_echo, build_tcp, build_udp
from .vm import SILENCE_TIMEOUT, Vm, assert_delivered, assert_dropped
from .waiting import wait_until

_unused_ports = itertools.cycle(range(20000, 60000))
_payload_numbers = itertools.count()


class Connection:
    """`protocol` is tcp, udp or icmp. No two data packets have the same payload."""

    def __init__(self, client: Vm, server: Vm, protocol: str = "tcp", dst_port: int = 80, src_port: int | None = None,
                 ipv6: bool = False) -> None:
        self.client, self.server, self.protocol = client, server, protocol
        self.src_port, self.dst_port = src_port or next(_unused_ports), dst_port
        self.addresses = (client.address6, server.address6) if ipv6 else (client.address, server.address)
        self._sequences = {True: 1000, False: 500000}  # By from_client.

    def get_ends(self, from_client: bool) -> tuple[Vm, Vm]:
        """Return the sender and the receiver."""
        return (self.client, self.server) if from_client else (self.server, self.client)

    def build_packet(self, from_client: bool, flags: int = ACK, payload: bytes | None = None,
                     sequence_offset: int = 0) -> bytes:
        """Build the next packet. With `sequence_offset`, build a stray segment that does not advance the stream."""
        if payload is None:
            payload = b"" if self.protocol == "tcp" and flags != ACK else b"packet-%010d" % next(_payload_numbers)
        order = 1 if from_client else -1
        source, destination = self.addresses[::order]
        src_port, dst_port = (self.src_port, self.dst_port)[::order]
        if self.protocol == "udp":
            return build_udp(source, destination, src_port, dst_port, payload)
        if self.protocol == "icmp":
            return build_echo(source, destination, self.src_port, is_reply=not from_client, payload=payload)
        sequence = self._sequences[from_client] + sequence_offset
        if not sequence_offset:
            self._sequences[from_client] += len(payload) + bool(flags & SYN)
        acknowledgement = self._sequences[not from_client] if flags & ACK else 0
        return build_tcp(source, destination, src_port, dst_port, flags, sequence, acknowledgement, payload)

    def open(self) -> "Connection":
        """Perform the handshake, sending each packet once."""
        for from_client, flags in ((True, SYN), (False, SYN | ACK), (True, ACK)):
            assert_delivered(*self.get_ends(from_client), self.build_packet(from_client, flags))
        return self

    def assert_refused(self) -> None:
        assert_dropped(self.client, self.server, self.build_packet(True, SYN))

    def assert_flowing(self) -> None:
        """Send one packet each way. The server is first, so that its packet cannot rely on the client's."""
        for from_client in (False, True):
            assert_delivered(*self.get_ends(from_client), self.build_packet(from_client))

    def assert_blocked(self) -> None:
        for from_client in (False, True):
            assert_dropped(*self.get_ends(from_client), self.build_packet(from_client))

    def wait_until_flowing(self) -> None:
        """As `assert_flowing`, with retransmissions."""
        for from_client in (False, True):
            wait_until(lambda: self.try_send(from_client), f"a packet passes with from_client={from_client}")

    def try_send(self, from_client: bool, timeout: float = SILENCE_TIMEOUT) -> bool:
        """Send one packet and return whether it arrives within `timeout` seconds."""
        sender, receiver = self.get_ends(from_client)
        packet = self.build_packet(from_client)
        sender.send(packet)
        return receiver.is_received(packet, timeout)
