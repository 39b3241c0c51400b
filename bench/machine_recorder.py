#!/usr/bin/python3
"""Print a line of JSON each second: this machine's clock offset, where its CPU time went, and the gaps in its peers'
probes. For edit_phases.py and network_stalls.py."""

import argparse
import json
import socket
import struct
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from path_probes import PathProbes, read_clock

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOCK_EXCHANGE_COUNT = 10


def serve_clock(server: socket.socket) -> None:
    while True:
        request, client = server.recvfrom(8)
        server.sendto(request + struct.pack("q", read_clock()), client)


def measure_clock(client: socket.socket) -> tuple[int, int] | None:
    """Return the shortest round trip to the reference, and what to add to a local time to get the reference's."""
    exchanges = []
    for _ in range(CLOCK_EXCHANGE_COUNT):
        with suppress(OSError):
            send_time, echoed_time = read_clock(), None
            client.send(struct.pack("q", send_time))
            while echoed_time != send_time:  # Skips the late replies to earlier requests.
                echoed_time, remote_time = struct.unpack("qq", client.recv(16))
            receive_time = read_clock()
            exchanges.append((receive_time - send_time, remote_time - (send_time + receive_time) // 2))
    return min(exchanges, default=None)


def read_threads() -> dict[Path, tuple[str, list[int]]]:
    """Return each main thread's program, and its nanoseconds running, nanoseconds runnable, and time slices."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program = (process / "exe").readlink().name
            if program.startswith(("epochwall", "etcd")):
                threads[process] = (program, list(map(int, (process / "schedstat").read_text().split())))
    return threads


def read_counters() -> dict[str, int]:
    counters = dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:9])))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters["tcp_retransmissions"] = int(values[names.index("RetransSegs")])
    counters["interface_drops"] = sum(int(path.read_text())
                                      for path in Path("/sys/class/net").glob("*/statistics/?x_dropped"))
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reference", required=True, help="the address of the benchmark's machine, which runs one too")
    parser.add_argument("--port", type=int, default=6079, help="UDP (default: %(default)s)")
    parser.add_argument("--seconds", type=int, default=3600, help="how long to record (default: %(default)s)")
    parser.add_argument("--probe", nargs="+", default=[], metavar="ADDRESS",
                        help="exchange bare probes with these machines, on the UDP port below --port")
    options = parser.parse_args()
    probes = PathProbes(options.probe, options.port - 1) if options.probe else None
    server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    with suppress(OSError):  # Only the reference has that address.
        server.bind((options.reference, options.port))
        threading.Thread(target=serve_clock, args=(server,), daemon=True).start()
    client.connect((options.reference, options.port))
    client.settimeout(0.1)
    last_threads, last_counters = read_threads(), read_counters()
    for _ in range(options.seconds):
        time.sleep(1)
        threads, counters = read_threads(), read_counters()
        programs: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
        for process in threads.keys() & last_threads.keys():
            program, values = threads[process]
            for index, (value, last_value) in enumerate(zip(values, last_threads[process][1])):
                programs[program][index] += value - last_value
        print(json.dumps({"time_ns": read_clock(), "clock": measure_clock(client), "main_threads": programs,
                          "probe_gaps": probes.take_gaps() if probes else [],
                          "counters": {name: counters[name] - last_counters[name] for name in counters}}), flush=True)
        last_threads, last_counters = threads, counters


if __name__ == "__main__":
    main()
