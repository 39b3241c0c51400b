"""One project repeats a large dry run that begins with a floating IP create. The operator edits a shared address group,
and another project allocates floating IPs.

--control omits the floating IP from the dry run.
"""

import itertools
import threading
import time
from statistics import median

from harness.api_cluster import IS_CONTROL, Cluster, Tenant, create_external_network, log, run_repro

SAMPLE_COUNT = 40


def check():
    with Cluster("--hosts", 2, "--gateways", 1) as cluster:
        network_id = create_external_network(cluster)
        busy_tenant, neighbour = Tenant(cluster), Tenant(cluster)
        group_id = cluster.request("POST", "/v2.0/address-groups", {"address_group": {"shared": True}})[
            "address_group"
        ]["id"]
        operations = [
            {
                "method": "POST",
                "path": "/v2.0/floatingips",
                "body": {"floatingip": {"floating_network_id": network_id}},
            },
            {
                "method": "POST",
                "path": "/v2.0/ports",
                "body": {"ports": [{"network_id": busy_tenant.network_id}] * 4900},
            },
        ]
        is_stopping = threading.Event()

        def repeat_dry_run():
            while not is_stopping.is_set():
                busy_tenant.request("POST", "/v1/transactions?dry_run=true", {"operations": operations[IS_CONTROL:]})

        writes = {
            "a network create": lambda index: neighbour.create("network"),
            "a floating IP create": lambda index: neighbour.create("floatingip", floating_network_id=network_id),
            "a shared group's edit": lambda index: cluster.request(
                "PUT", f"/v2.0/address-groups/{group_id}/add_addresses", {"addresses": [f"192.0.2.{index}"]}
            ),
        }
        durations = {name: [] for name in writes}
        thread = threading.Thread(target=repeat_dry_run)
        thread.start()
        try:
            for index, (name, write) in itertools.product(range(SAMPLE_COUNT), writes.items()):
                time.sleep(0.04)
                start_time = time.monotonic()
                write(index)
                durations[name].append(time.monotonic() - start_time)
        finally:
            is_stopping.set()
            thread.join()
        medians = {name: round(1000 * median(values)) for name, values in durations.items()}
        log("median milliseconds:", medians)
        if max(medians.values()) > 4 * medians["a network create"] + 10:
            return (
                "expected other projects' small writes to run beside the dry run, at a similar latency; median "
                f"milliseconds: {medians}"
            )


run_repro(check)
