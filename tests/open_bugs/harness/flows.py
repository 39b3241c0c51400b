"""A record of the delay of numbered datagrams between two guests."""

import ctypes
import select
import socket
import struct
import threading
import time

CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
_libc = ctypes.CDLL(None, use_errno=True)


def open_socket(guest, *arguments):
    with open("/proc/thread-self/ns/net") as own, open(f"/run/netns/{guest.name}") as target:
        assert _libc.setns(target.fileno(), CLONE_NEWNET) == 0
        try:
            return socket.socket(*arguments)
        finally:
            assert _libc.setns(own.fileno(), CLONE_NEWNET) == 0


class DelayRecord:
    """Sends 100 datagrams a second in each direction of one UDP flow."""

    def __init__(self, first, second):
        self._sockets = [open_socket(guest, socket.AF_INET, socket.SOCK_DGRAM) for guest in (first, second)]
        for each, (guest, peer) in zip(self._sockets, ((first, second), (second, first))):
            guest.run("ip", "neighbor", "replace", peer.address, "lladdr", peer.mac_address, "dev", "eth0")
            each.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
            each.bind(("", 5000))
            each.connect((peer.address, 5000))
        self.sent_count, self.delays, self._stop_time = 0, [], float("inf")
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self):
        while (now := time.monotonic()) < self._stop_time + 2:
            for each in self._sockets if now < self._stop_time else []:
                each.send(struct.pack("d", now))
                self.sent_count += 1
            while (remaining := now + 0.01 - time.monotonic()) > 0:
                for each in select.select(self._sockets, [], [], remaining)[0]:
                    self.delays.append(time.monotonic() - struct.unpack("d", each.recv(8))[0])

    def finish(self):
        """Return the number of lost datagrams, and the longest delay in seconds."""
        self._stop_time = time.monotonic()
        self._thread.join()
        for each in self._sockets:
            each.close()
        return self.sent_count - len(self.delays), max(self.delays)
