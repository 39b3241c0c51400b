"""A host gets 800 instance ports, 100 at a time. Its switch is restarted, and Nova then boots an instance there.

With --control the host has 700 ports.
"""

import socket
import time
import uuid

from harness.nova import IS_CONTROL, Site, run_repro
from support.waiting import wait_until

PORT_COUNT = 700 if IS_CONTROL else 800
HOST_ID = "compute-1"


def sum_metric(cluster, name):
    return sum(
        cluster.fetch_metrics(node).get(f"epochwall_controller_{name}", 0)
        for node in cluster.get_node_names("controller")
    )


def check(stack):
    site = Site(stack, [HOST_ID])
    cluster = site.cluster
    vm_socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))  # It makes those ports ACTIVE.
    vm_socket.bind(("127.0.0.1", 0))
    for count in range(100, PORT_COUNT + 1, 100):
        cluster.admin.call(
            "POST",
            "/v2.0/ports",
            {
                "ports": [
                    {
                        "project_id": site.member.project_id,
                        "network_id": site.network_id,
                        "device_owner": "compute:nova",
                        "device_id": str(uuid.uuid4()),
                        "binding:host_id": HOST_ID,
                        "binding:profile": {"udp_address": "%s:%d" % vm_socket.getsockname()},
                    }
                    for _ in range(100)
                ]
            },
        )
        wait_until(lambda: sum_metric(cluster, "nova_events_total") >= count, f"Nova has confirmed {count} events", 60)
    assert sum_metric(cluster, "nova_failures_total") == 0
    cluster.run_command("node", "restart", HOST_ID)
    time.sleep(5)
    instance_id = site.boot_instance()
    deadline = time.monotonic() + 45
    while site.get_instance(instance_id)["status"] != "ACTIVE":
        if time.monotonic() > deadline:
            return (
                f"expected network-vif-plugged for the ACTIVE port; after 45 s the instance still waits, and "
                f"{sum_metric(cluster, 'nova_failures_total'):.0f} batches have failed, "
                f"{site.cloud.read_log('nova').count('status: 413')} with status 413"
            )
        time.sleep(0.5)


run_repro(check)
