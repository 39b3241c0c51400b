"""Known issues of the queries to the owners of an address."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.packets import build_udp
from support.vm import Tenant, assert_delivered

OWNER_COUNT = 2000
FLOW_COUNT = 4000
FLOWS_PER_BURST = 50
BURST_INTERVAL_SECONDS = 0.025


@known_issue
def test_many_owners_of_an_address_cost_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    owner = {"project_id": tenant.api.project_id, "network_id": tenant.network_id, "security_groups": [group_id],
             "binding:host_id": "host-2", "allowed_address_pairs": [{"ip_address": "0.0.0.0/0"}]}
    for _ in range(OWNER_COUNT // 100):
        cluster.admin.run_transaction(*[("POST", "/v2.0/ports", {"port": owner})] * 100)
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    cluster.wait_until_switches_recovered()
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))

    for first_port in range(1024, 1024 + FLOW_COUNT, FLOWS_PER_BURST):
        client.send_burst([build_udp(client.address, server.address, port, 53)
                           for port in range(first_port, first_port + FLOWS_PER_BURST)])
        time.sleep(BURST_INTERVAL_SECONDS)
    while server.receive(2.5):
        pass
    drop_count = cluster.fetch_metrics("switch-0")['epochwall_switch_drops_total{reason="restore_timeout"}']
    check_promise(drop_count == 0, f"{drop_count} of {FLOW_COUNT} datagrams timed out waiting for the owners")
