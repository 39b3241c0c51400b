"""Busy relays send one tenant's large edit whole over a leaf's 1 Mbit/s link. --control: the relays are not paused."""
import os
import signal
import subprocess
import time

from harness.scenario import run_scenario
from support.connection import open_replicated_connection
from support.preload import build_addresses, limit_control_link
from support.traffic import BackgroundTask
from support.vm import Tenant

PAUSE_SECONDS = 0.1


def run_check(cluster, network, is_control):
    neighbour = Tenant(cluster)
    connection = open_replicated_connection(neighbour, 1)
    group_id = neighbour.create_security_group("edited")
    tenants = [Tenant(cluster) for _ in range(2)]
    for tenant in tenants:
        tenant.create_vm(1, [tenant.create_security_group()])
    relays = cluster.get_node_names("relay")
    process_ids = [] if is_control else [cluster.get_process_id(name) for name in relays]
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    limit_control_link(cluster, "leaf-0")
    waits = []

    def sum_metric(names, metric):
        return sum(cluster.fetch_metrics(name)["epochwall_" + metric] for name in names)

    def pause_relays():
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)

    def edit_neighbour():
        start_time, port = time.monotonic(), len(waits) + 1
        neighbour.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                                      protocol="tcp", port_range_min=port, port_range_max=port)
        neighbour.api.wait_until_enforced()
        waits.append(time.monotonic() - start_time)

    time.sleep(4)
    switches = cluster.get_node_names("switch")
    lapse_count = sum_metric(switches, "switch_lease_lapses_total")
    byte_count = sum_metric(relays, "relay_update_bytes_total")
    lost_count = 0
    with BackgroundTask(pause_relays, 0.0005), BackgroundTask(edit_neighbour, 0.2):
        for tenant in tenants:
            tenant.api.create_resource("address_group", addresses=build_addresses(100_000))
            deadline = time.monotonic() + 11
            while time.monotonic() < deadline:
                lost_count += not connection.try_send(True, 0.3)
                time.sleep(0.02)
    lapse_count = sum_metric(switches, "switch_lease_lapses_total") - lapse_count
    byte_count = sum_metric(relays, "relay_update_bytes_total") - byte_count
    return lapse_count == 0, (
        f"{lapse_count:.0f} lease lapses; the neighbour's slowest edit took {max(waits):.2f} s, and "
        f"{lost_count} of its packets were lost or 0.3 s late; {byte_count:.0f} bytes went in updates")


run_scenario(run_check, "--hosts", 2, "--leaves", 1, "--workers", 1)
