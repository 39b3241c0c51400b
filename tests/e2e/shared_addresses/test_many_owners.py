"""New UDP flows to an address with many owners."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.packets import build_udp
from support.vm import Tenant, Vm, assert_delivered

FLOWS_PER_BURST = 50


def create_client_and_server(cluster: Cluster, owner_hosts: list[str]) -> tuple[Vm, Vm]:
    """A port on each of `owner_hosts` also owns the server's address."""
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    owner = {"project_id": tenant.api.project_id, "network_id": tenant.network_id, "security_groups": [group_id],
             "allowed_address_pairs": [{"ip_address": "0.0.0.0/0"}]}
    for first_index in range(0, len(owner_hosts), 100):
        cluster.admin.run_transaction(*(("POST", "/v2.0/ports", {"port": owner | {"binding:host_id": host}})
                                        for host in owner_hosts[first_index:first_index + 100]))
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    cluster.wait_until_switches_recovered()
    cluster.restart_nodes("switch-0", wipe=True)
    cluster.wait_until_switches_recovered()
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    return client, server


def send_new_flows(client: Vm, server: Vm, first_port: int) -> set[bytes]:
    packets = [build_udp(client.address, server.address, first_port + offset, 53) for offset in range(FLOWS_PER_BURST)]
    client.send_burst(packets)
    return set(packets)


def test_many_owners_of_an_address_cost_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    flow_count = 4000
    cluster = start_cluster(3)
    client, server = create_client_and_server(cluster, ["host-2"] * 2000)
    metric = "epochwall_switch_tunnel_datagrams_total"
    initial_count = cluster.fetch_metrics("switch-2")[metric]
    for first_port in range(1024, 1024 + flow_count, FLOWS_PER_BURST):
        pending_packets = send_new_flows(client, server, first_port)
        while pending_packets:
            packet = server.receive()
            assert packet, f"{len(pending_packets)} datagrams of the burst at first_port={first_port} were lost"
            pending_packets.remove(packet.data)
    # switch-2 gets only the replicas.
    assert (cluster.fetch_metrics("switch-2")[metric] - initial_count) / flow_count < 1


def test_owners_on_many_switches_cost_no_new_flow_its_datagram(start_cluster: Callable[..., Cluster]) -> None:
    flow_count, flows_per_second = 50_000, 25_000
    cluster = start_cluster(36)
    client, server = create_client_and_server(cluster, [f"host-{index}" for index in range(2, 36)])
    for first_port in range(1024, 1024 + flow_count, FLOWS_PER_BURST):
        send_new_flows(client, server, first_port)
        time.sleep(FLOWS_PER_BURST / flows_per_second)
    server.receive_all(2.5)
    drop_count = cluster.fetch_metrics("switch-0")['epochwall_switch_drops_total{reason="restore_timeout"}']
    assert drop_count == 0, f"{drop_count} datagrams timed out"
