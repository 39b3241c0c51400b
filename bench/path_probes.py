"""Bare datagrams between two machines, which show when the network itself stalls. Each side sends and receives."""

import socket
import struct
import threading
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

PROBE = struct.Struct("qq")  # The sequence number, and the sender's time.
TIMESPEC = struct.Struct("qq")
SO_TIMESTAMPNS = 35  # The socket module lacks it.
INTERVAL_S = 0.1
# A probe is timely if it is at most this much slower than the fastest of its path. Shorter gaps are not recorded.
MAX_DELAY_NS = 500_000_000


def read_clock() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


@dataclass
class PathState:
    """The last timely probe from one peer."""

    min_delay_ns: int  # It includes the offset of the two clocks.
    sequence: int
    arrival_ns: int


class GapDetector:
    def __init__(self) -> None:
        self.paths: dict[str, PathState] = {}
        self.gaps: deque[dict[str, str | int]] = deque()

    def add_probe(self, peer: str, sequence: int, send_ns: int, arrival_ns: int) -> None:
        delay_ns = arrival_ns - send_ns
        path = self.paths.setdefault(peer, PathState(delay_ns, sequence, arrival_ns))
        path.min_delay_ns = min(path.min_delay_ns, delay_ns)
        if delay_ns > path.min_delay_ns + MAX_DELAY_NS or sequence <= path.sequence:
            return
        if arrival_ns - path.arrival_ns > MAX_DELAY_NS:
            # A sender that did not run skips no sequence number, so missing_count tells it from the network.
            self.gaps.append({"peer": peer, "begin_ns": path.arrival_ns, "end_ns": arrival_ns,
                              "missing_count": sequence - path.sequence - 1})
        path.sequence, path.arrival_ns = sequence, arrival_ns


class PathProbes:
    def __init__(self, peers: list[str], port: int) -> None:
        self.detector = GapDetector()
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        # With the kernel's times and a large buffer, a recorder that waits for a core sees no false gap.
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        self.socket.bind(("", port))
        threading.Thread(target=self.receive_probes, daemon=True).start()
        threading.Thread(target=self.send_probes, args=(peers, port), daemon=True).start()

    def send_probes(self, peers: list[str], port: int) -> None:
        sequence = 0
        while True:
            sequence += 1
            for peer in peers:
                with suppress(OSError):  # The receiver counts it as missing.
                    self.socket.sendto(PROBE.pack(sequence, read_clock()), (peer, port))
            time.sleep(INTERVAL_S)

    def receive_probes(self) -> None:
        clock_offset_ns = read_clock() - time.time_ns()
        while True:
            probe, [(_, _, timestamp)], _, (peer, _) = self.socket.recvmsg(PROBE.size, socket.CMSG_SPACE(TIMESPEC.size))
            seconds, nanoseconds = TIMESPEC.unpack(timestamp)
            sequence, send_ns = PROBE.unpack(probe)
            self.detector.add_probe(peer, sequence, send_ns, seconds * 10**9 + nanoseconds + clock_offset_ns)

    def take_gaps(self) -> list[dict[str, str | int]]:
        """Return the gaps that have ended since the last call."""
        return [self.detector.gaps.popleft() for _ in range(len(self.detector.gaps))]
