"""One project's VMs on a host end at once, which deletes their TAP devices. Another project has a flow on that host.

--control deletes as many TAP devices that were never attached. The first argument may be the number of devices.
"""

import fcntl
import os
import struct
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from harness.flows import DelayRecord
from harness.guests import IS_CONTROL, create_guest, log, run_repro, start_cluster
from support.ethernet import create_bound_port, get_tap_name
from support.vm import Tenant

DEVICE_COUNT = int(next((each for each in sys.argv[1:] if each.isdigit()), 40))
WORKER_COUNT = 4
MAX_DELAY_S = 0.4
TUNSETIFF, IFF_TAP_NO_PI_VNET_HDR = 0x400454CA, 0x5002


def open_tap(name):
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI_VNET_HDR))
    return tap


def sample_blocked_threads(process_id, duration_s):
    """Count the samples, taken every 10 ms, in which a thread sleeps uninterruptibly in each kernel function."""
    counts, deadline = Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(OSError):
                if (task / "stat").read_text().rpartition(")")[2].split()[0] == "D":
                    counts[(task / "comm").read_text().strip(), (task / "wchan").read_text()] += 1
        time.sleep(0.01)
    return dict(counts)


def check():
    cluster = start_cluster(3, "--workers", WORKER_COUNT)
    neighbor, tenant = Tenant(cluster), Tenant(cluster)
    group = neighbor.create_open_security_group()
    first, second = (create_guest(neighbor, index, [group]) for index in (0, 1))
    taps = []
    for _ in range(DEVICE_COUNT):
        port = create_bound_port(tenant, 0, [])
        taps.append(open_tap(get_tap_name(port)))
        if not IS_CONTROL:
            cluster.run_command("port", "attach", port["id"], "--device", get_tap_name(port))
    record = DelayRecord(first, second)
    time.sleep(2)
    log("lost datagrams and longest delay before:", record.finish())

    record = DelayRecord(first, second)
    time.sleep(0.5)
    for tap in taps:
        threading.Thread(target=os.close, args=(tap,)).start()
    log("blocked threads of the switch:", sample_blocked_threads(cluster.get_process_id("switch-0"), 10))
    lost_count, delay_s = record.finish()
    log(
        "lost datagrams and longest delay:",
        (lost_count, delay_s),
        "drops:",
        {
            name.partition('"')[2][:-2]: value
            for name, value in cluster.fetch_metrics("switch-0").items()
            if value and name.startswith("epochwall_switch_drops_total")
        },
    )
    if lost_count or delay_s > MAX_DELAY_S:
        return (
            f"expected another project's flow to be unaffected by the deletion of {DEVICE_COUNT} devices; "
            f"it stalled for {delay_s:.2f} s and lost {lost_count} datagrams"
        )


run_repro(check)
