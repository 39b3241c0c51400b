"""Delays and drops the packets between some nodes and the others. Only for use inside a `PrivateNetwork`."""

import fcntl
import multiprocessing
import os
import random
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from .cluster import Cluster

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def return_packets(device: int, delay: float, loss_share: float) -> None:
    with suppress(PermissionError):  # On a busy machine, waiting for a core would add to the delay.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    os.set_blocking(device, False)
    packets: deque[tuple[float, bytes]] = deque()
    parent_id = os.getppid()
    while os.getppid() == parent_id:
        time.sleep(0.002)
        with suppress(BlockingIOError):
            while packet := os.read(device, 1 << 16):
                if random.random() >= loss_share:
                    packets.append((time.monotonic() + delay, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


@contextmanager
def slow_down_machine(cluster: Cluster, names: Sequence[str], round_trip: float, loss_share: float) -> Iterator[None]:
    """Route those packets through a TUN device. The test's own, and those among `names`, stay on loopback."""
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    slow_addresses = [cluster.get_node(name)["address"] for name in names]
    other_addresses = [node["address"] for node in cluster.manifest["nodes"]
                       if node["name"] not in names and node["role"] != "host"]
    rules = [f"priority 1 iif lo from {source} to {destination} lookup 1" for slow in slow_addresses
             for other in other_addresses for source, destination in ((slow, other), (other, slow))]
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow0", IFF_TUN_WITHOUT_HEADER))
        for setting, value in (("slow0/route_localnet", 1), ("slow0/accept_local", 1), ("slow0/rp_filter", 0),
                               ("all/rp_filter", 0)):
            Path(f"/proc/sys/net/ipv4/conf/{setting}").write_text(str(value))
        process = multiprocessing.get_context("fork").Process(target=return_packets,
                                                              args=(device.fileno(), round_trip / 2, loss_share))
        process.start()
        try:
            run_ip("link set slow0 txqueuelen 10000 up", "route add default dev slow0 table 1",
                   "rule add priority 2 lookup local", "rule delete priority 0",
                   *(f"rule add {rule}" for rule in rules))
            yield
            run_ip("rule add priority 0 lookup local", "rule delete priority 2",
                   *(f"rule delete {rule}" for rule in rules))
            time.sleep(round_trip / 2)
        finally:
            process.kill()
            process.join()
