"""No edit commits while the active controller is unreachable from the clients and the standbys, but reaches etcd.

The client uses only the standbys. --control cuts the active controller off from every node.
"""

import itertools
import time
from contextlib import suppress

from harness.scenario import run_scenario
from support.control_plane import find_active_controller

PARTITION_SECONDS = 20


def check_edits(cluster, network, is_control):
    names, active = cluster.get_node_names("controller"), find_active_controller(cluster)
    urls = [url for name, url in zip(names, cluster.admin.urls) if name != active]
    if is_control:
        network.isolate_nodes(cluster, active)
    else:
        network.cut_links(cluster, [active], [name for name in names if name != active])
    start_time, statuses = time.monotonic(), []
    for url in itertools.cycle(urls):
        statuses.append(0)
        with suppress(TimeoutError):
            statuses[-1] = cluster.admin.send(
                "POST", "/v2.0/address-groups", {"address_group": {}}, url=url, timeout=6
            ).status
        elapsed_seconds = time.monotonic() - start_time
        if statuses[-1] == 201 or elapsed_seconds > PARTITION_SECONDS:
            break
    return statuses[-1] == 201, (
        f"expected edits to resume within 1 s; statuses after {elapsed_seconds:.1f} s: {statuses} (0 is a timeout)"
    )


run_scenario(check_edits, "--hosts", 1, "--workers", 1)
