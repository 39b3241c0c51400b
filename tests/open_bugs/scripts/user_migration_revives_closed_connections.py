"""Closes TCP connections normally, migrates the client's port, waits 35 s, and asks what a deny rule cuts.

With --control the port does not migrate.
"""

import time

from harness.edge import IS_CONTROL, Project, Site, TcpPair, run_repro
from support.waiting import wait_until

CONNECTION_COUNT, SERVER_PORT = 50, 443


def count_records(project, event):
    return len(project.api.call("GET", f"/v1/flows?event={event}&limit=1000")["flows"])


def check():
    with Site(host_count=4, gateway_count=0) as site:
        project = Project(site)
        network = project.create_network("10.0.0.0/24")
        project.call("POST", "/v2.0/log/logs", {"log": {"resource_type": "security_group"}})
        client, server = project.create_vm(network, 0), project.create_vm(network, 1)
        site.cluster.wait_until_switches_recovered()
        listener = server.listen_tcp(server.address, SERVER_PORT)
        for _ in range(CONNECTION_COUNT):
            connection = TcpPair(client, listener, server.address)
            connection.client.close()
            assert connection.server.recv(1) == b""
            connection.server.close()
        wait_until(lambda: count_records(project, "close") == CONNECTION_COUNT, "every close is logged")
        time.sleep(1)
        if not IS_CONTROL:
            site.cluster.run_command("port", "migrate", client.id, "host-2", "--wait")
        time.sleep(35)
        rule = {"security_group_id": project.group_id, "direction": "ingress", "action": "deny"}
        operation = {"method": "POST", "path": "/v2.0/security-group-rules", "body": {"security_group_rule": rule}}
        dry_run = project.api.call("POST", "/v1/transactions?dry_run=true", {"operations": [operation]})
        project.create("security_group_rule", **rule)
        time.sleep(2)
        cut_count = count_records(project, "cut")
        if dry_run["denied_connection_count"] or cut_count:
            return (
                f"expected no live connection, 36 s after all were logged as finished; the dry run counts "
                f"{dry_run['denied_connection_count']}, and the edit got {cut_count} cut records"
            )


run_repro(check)
