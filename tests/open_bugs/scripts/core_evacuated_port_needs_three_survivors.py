"""A port that leaves a dead host accepts no TCP connection if three of five hosts are dead.

--control has six hosts, with the same three failures.
"""

import sys
import time

from harness.scenario import get_drop_counts, run_scenario
from support.connection import Connection
from support.packets import SYN
from support.vm import Tenant

HOST_COUNT = 6 if "--control" in sys.argv else 5


def check_new_connections(cluster, network, is_control):
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    time.sleep(1)
    cluster.wait_until_replicated()
    holders = next(
        host["holders"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"] if host["host_id"] == "host-0"
    )
    dead_hosts = ["host-0", *holders[:2]]
    survivors = [index for index in range(HOST_COUNT) if f"host-{index}" not in dead_hosts]
    client = tenant.create_vm(survivors[0], [group_id])
    cluster.wait_until_replicated()
    cluster.kill_nodes(*(host_id.replace("host", "switch") for host_id in dead_hosts))
    tenant.migrate_vm(server, survivors[1])
    time.sleep(3)
    delivered_count = 0
    for _ in range(5):
        packet = Connection(client, server).build_packet(True, SYN)
        client.send(packet)
        delivered_count += server.is_received(packet, 4)
    return (
        delivered_count == 5,
        f"expected 5 of 5 SYNs to arrive; {delivered_count} did. Drop counts: {get_drop_counts(tenant)}",
    )


run_scenario(check_new_connections, "--hosts", HOST_COUNT, "--workers", 1)
