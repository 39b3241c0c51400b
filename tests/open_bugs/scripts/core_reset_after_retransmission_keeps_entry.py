"""An exact RST that follows a retransmission does not close the sender's entry.

--control omits the retransmission.
"""

import collections
import time

from harness.scenario import get_drop_counts, run_scenario
from support.connection import Connection
from support.packets import RST
from support.vm import Tenant, assert_delivered

QUOTA = 20
EXPIRY_SECONDS = 45  # The 30 s of a closed entry, and a pass of the sweeper.


def check_close(cluster, network, is_control):
    tenant = Tenant(cluster)
    cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"connections_per_host": QUOTA}})
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    for _ in range(QUOTA):
        connection = Connection(client, server).open()
        segments = [connection.build_packet(True) for _ in range(2)]
        for segment in segments if is_control else [*segments, segments[0]]:
            assert_delivered(client, server, segment)
        connection.assert_delivered(False, payload=b"")
        connection.assert_delivered(True, RST)
    time.sleep(EXPIRY_SECONDS)
    states = collections.Counter(item["state"] for item in tenant.api.call("GET", "/v1/connections")["connections"])
    dry_run = tenant.api.call(
        "POST",
        "/v1/transactions?dry_run=true",
        {
            "operations": [
                {"method": "PUT", "path": f"/v2.0/ports/{server.id}", "body": {"port": {"security_groups": []}}}
            ]
        },
    )
    packet = Connection(client, server).build_packet(True, 2)
    client.send(packet)
    is_delivered = server.is_received(packet, 3)
    return is_delivered and not states, (
        f"expected no connection {EXPIRY_SECONDS} s after the RSTs, and a new SYN to pass; listed: "
        f"{dict(states)}, dry run: "
        f"{dry_run['denied_connection_count']} cut, SYN delivered: {is_delivered}. Drop counts: "
        f"{get_drop_counts(tenant)}"
    )


run_scenario(check_close, "--hosts", 2, "--workers", 1)
