"""A migration turns unfinished handshakes into established connections, which keep the project's quota for 5 days.

--control does not migrate.
"""

import collections
import time

from harness.scenario import get_drop_counts, run_scenario
from support.connection import Connection
from support.packets import ACK, SYN
from support.vm import Tenant

QUOTA = 100
EXPIRY_SECONDS = 140  # The 120 s of a handshake, and a pass of the sweeper.


def check_expiry(cluster, network, is_control):
    tenant = Tenant(cluster)
    cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"connections_per_host": QUOTA}})
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    for _ in range(QUOTA):
        connection = Connection(client, server)
        connection.assert_delivered(True, SYN)
        connection.assert_delivered(False, SYN | ACK)
    cluster.wait_until_replicated()
    if not is_control:
        tenant.migrate_vm(server, 2)
    time.sleep(EXPIRY_SECONDS)
    states = collections.Counter(
        item["state"] for item in tenant.api.call("GET", "/v1/connections?limit=1000")["connections"]
    )
    packet = Connection(client, server).build_packet(True, SYN)
    client.send(packet)
    is_delivered = server.is_received(packet, 3)
    return is_delivered and not states, (
        f"expected no connection {EXPIRY_SECONDS} s after the last SYN-ACK, and a new SYN to pass; listed: "
        f"{dict(states)}, "
        f"SYN delivered: {is_delivered}. Drop counts: {get_drop_counts(tenant)}"
    )


run_scenario(check_expiry, "--hosts", 4, "--workers", 1)
