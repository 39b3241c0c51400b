"""One of 3 switches and the controllers are killed. The other two hosts open connections with an address pair.

--control kills one switch fewer; --previous runs 0.4.0.
"""

import sys
import time

from harness.traffic import IS_CONTROL, get_holders, run_repro, start_cluster
from support.connection import Connection
from support.packets import ACK, SYN
from support.vm import Tenant

HOST_COUNT, FAILED_COUNT = 3, 1


def measure_open(connection):
    """Returns the seconds that the open took, or None if a packet did not arrive within 2.5 s."""
    start_time = time.monotonic()
    for from_client, flags in ((True, SYN), (False, SYN | ACK if connection.protocol == "tcp" else ACK), (True, ACK)):
        sender, receiver = connection.get_ends(from_client)
        sender.send(packet := connection.build_packet(from_client, flags))
        if not receiver.is_received(packet, 2.5):
            return None
    return round(time.monotonic() - start_time, 3)


def check_opens(_):
    cluster = start_cluster(HOST_COUNT, "--workers", 1, release="0.4.0" if "--previous" in sys.argv else None)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    first = tenant.create_vm(0, [group_id])
    time.sleep(2)
    holders = [int(host_id[5:]) for host_id in get_holders(cluster, "host-0")]
    others = holders + [index for index in range(1, HOST_COUNT) if index not in holders]
    second = tenant.create_vm(others[-1], [group_id])
    if "--fixed-ip" not in sys.argv:
        second.address = second.address.rsplit(".", 1)[0] + ".200"
        tenant.api.update_resource("port", second.id, allowed_address_pairs=[{"ip_address": second.address}])
        tenant.api.wait_until_enforced()
    time.sleep(2)
    cluster.wait_until_replicated()
    Connection(first, second).open()
    if "--with-controllers" not in sys.argv:
        cluster.kill_nodes(*cluster.get_node_names("controller"))
    names = [f"switch-{index}" for index in others[: FAILED_COUNT - IS_CONTROL]]
    if names:
        (cluster.pause_nodes if "--pause" in sys.argv else cluster.kill_nodes)(*names)
    results = []
    for _ in range(3):
        results += [measure_open(Connection(first, second)), measure_open(Connection(second, first, "udp"))]
        time.sleep(1)
    if "--pause" in sys.argv:
        cluster.resume_nodes(*names)
    return (
        None in results,
        f"expected 6 opens (TCP and UDP in turn) to complete; seconds, or None for a failure: {results}",
    )


run_repro(check_opens)
