"""New UDP flows to an address with many owners, which the sender's switch must ask."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, intermittent_known_issue
from support.packets import build_udp
from support.vm import Tenant, assert_delivered

FLOWS_PER_BURST = 50
LOAD_SECONDS = 2


def count_timed_out_flows(cluster: Cluster, owner_hosts: list[str], flows_per_second: int) -> float:
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    owner = {"project_id": tenant.api.project_id, "network_id": tenant.network_id, "security_groups": [group_id],
             "allowed_address_pairs": [{"ip_address": "0.0.0.0/0"}]}
    for first_index in range(0, len(owner_hosts), 100):
        cluster.admin.run_transaction(*(("POST", "/v2.0/ports", {"port": owner | {"binding:host_id": host}})
                                        for host in owner_hosts[first_index:first_index + 100]))
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    cluster.wait_until_switches_recovered()
    cluster.restart_nodes("switch-0", wipe=True)  # It now cannot tell a new flow from a lost one.
    cluster.wait_until_switches_recovered()
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))

    for first_port in range(1024, 1024 + LOAD_SECONDS * flows_per_second, FLOWS_PER_BURST):
        client.send_burst([build_udp(client.address, server.address, port, 53)
                           for port in range(first_port, first_port + FLOWS_PER_BURST)])
        time.sleep(FLOWS_PER_BURST / flows_per_second)
    while server.receive(2.5):
        pass
    return cluster.fetch_metrics("switch-0")['epochwall_switch_drops_total{reason="restore_timeout"}']


def test_many_owners_of_an_address_cost_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    assert count_timed_out_flows(start_cluster(3), ["host-2"] * 2000, flows_per_second=2000) == 0


@intermittent_known_issue
def test_owners_on_many_switches_cost_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    owner_hosts = [f"host-{index}" for index in range(2, 36)]
    drop_count = count_timed_out_flows(start_cluster(36), owner_hosts, flows_per_second=25_000)
    check_promise(drop_count == 0, f"{drop_count} datagrams timed out waiting for the owners")
