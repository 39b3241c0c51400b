"""`node restart` beside one paused worker stops the switch's other workers and its leases."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.scenario import run_scenario
from support.connection import Connection
from support.threads import stop_thread
from support.vm import Tenant
from support.waiting import wait_until

SWITCH = "switch-0"
WORKER_COUNT = 2
PAUSE_SECONDS = 8
MAX_GAP_SECONDS = 2


def find_worker(cluster, connection):
    """Return the index of the worker of SWITCH that forwards the client's packets."""

    def fetch_counts():
        metrics = cluster.fetch_metrics(SWITCH)
        return {
            index: metrics[f'epochwall_switch_worker_packets_total{{worker="{index}"}}']
            for index in range(1, WORKER_COUNT + 1)
        }

    old_counts = fetch_counts()
    for _ in range(30):
        connection.assert_delivered(from_client=True)
    return wait_until(
        lambda: [index for index, count in fetch_counts().items() if count >= old_counts[index] + 30],
        "a worker has counted the packets",
    )[0]


def measure_longest_gap(connection):
    """Return the longest time, in seconds, for which the connection passed nothing during PAUSE_SECONDS."""
    start_time = last_delivery_time = time.monotonic()
    longest_gap = 0.0
    while time.monotonic() < start_time + PAUSE_SECONDS:
        if connection.try_send(from_client=True, timeout=0.2):
            last_delivery_time = time.monotonic()
            time.sleep(0.05)
        longest_gap = max(longest_gap, time.monotonic() - last_delivery_time)
    return longest_gap


def check_restart(cluster, network, is_control):
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(1, [group]), tenant.create_vm(0, [group])).open()
    cluster.wait_until_replicated()
    idle_worker_index = WORKER_COUNT + 1 - find_worker(cluster, connection)
    time.sleep(0.5)
    with ThreadPoolExecutor() as executor, stop_thread(cluster.get_process_id(SWITCH), f"worker-{idle_worker_index}"):
        assert cluster.fetch_metrics(SWITCH)["epochwall_switch_stalled_shards"] == 0, "the worker has locked a shard"
        connection.assert_delivered(from_client=True)
        if not is_control:
            executor.submit(cluster.run_command, "node", "restart", SWITCH, check=False)
        longest_gap = measure_longest_gap(connection)
    return longest_gap < MAX_GAP_SECONDS, (
        f"expected the running worker's connection to flow while an idle worker is paused for {PAUSE_SECONDS} s; "
        f"its longest gap was {longest_gap:.1f} s"
    )


run_scenario(check_restart, "--hosts", 2, "--workers", WORKER_COUNT)
