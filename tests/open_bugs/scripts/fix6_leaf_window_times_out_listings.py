"""A tenant lists 10,000 connections from 24 hosts behind one leaf, on a fast link with a round trip of 400 ms.

--control has no leaf.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.control_links import IS_CONTROL, run_repro
from support.packets import build_udp
from support.slow_network import slow_down_machine
from support.vm import Tenant

HOST_COUNT, CONNECTION_COUNT = int(os.environ.get("HOST_COUNT", 24)), 10_000
ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.4))


def list_connections(tenant, limit, delay_s=0):
    time.sleep(delay_s)
    start_time = time.monotonic()
    try:
        body = tenant.api.send("GET", f"/v1/connections?limit={limit}", timeout=25).body
    except TimeoutError:
        return HOST_COUNT, 25
    return len(body["unanswered_hosts"]), round(time.monotonic() - start_time, 2)


def check(cluster, _network):
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    neighbour.create_vm(0, [neighbour.create_open_security_group()])
    group_id = tenant.create_open_security_group()
    pairs = [[tenant.create_vm(index, [group_id]) for _ in range(2)] for index in range(HOST_COUNT)]
    cluster.wait_until_switches_recovered()
    for client, server in pairs:
        for first in range(10_000, 10_000 + CONNECTION_COUNT, 50):
            client.send_burst(
                [build_udp(client.address, server.address, port, 53) for port in range(first, first + 50)]
            )
            time.sleep(0.002)
    cluster.wait_until_replicated()
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    incomplete_count = 0
    with (
        slow_down_machine(cluster, cluster.get_node_names("leaf", "switch"), ROUND_TRIP_S, 0),
        ThreadPoolExecutor(1) as executor,
    ):
        time.sleep(4)
        for index in range(3):  # The first listing opens TCP's congestion window, and is not counted.
            small_listing = executor.submit(list_connections, neighbour, 1, 1.2)
            unanswered_count, duration_s = list_connections(tenant, CONNECTION_COUNT)
            print(
                f"{unanswered_count} unanswered hosts after {duration_s} s; the neighbour's: {small_listing.result()}",
                flush=True,
            )
            incomplete_count += index > 0 and (unanswered_count > 0 or duration_s > 8)
            time.sleep(3)
    return incomplete_count > 0, f"expected every host to answer within 8 s; {incomplete_count} of 2 listings failed"


run_repro(check, "--hosts", HOST_COUNT, "--workers", 1, "--leaves", 0 if IS_CONTROL else 1)
