"""A worker that is stopped anywhere on a packet's path delays neither the other workers nor the leases."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.threads import stop_thread
from support.vm import Tenant, Vm
from support.waiting import wait_until

WORKER_COUNT = 4
PAUSE_SECONDS = 3

Direction = tuple[Connection, bool]  # The bool is from_client.


def get_shard_index(vm: Vm) -> int:
    """As conntrack::GetShardIndex."""
    return (vm.port_number * 0x9e3779b97f4a7c15 % 2**64 >> 32) * 2 * WORKER_COUNT >> 32


def find_worker(cluster: Cluster, direction: Direction) -> int:
    """Return the index of the worker of switch-0 that forwards packets in `direction`."""
    def fetch_counts() -> dict[int, float]:
        metrics = cluster.fetch_metrics("switch-0")
        return {index: metrics[f'epochwall_switch_worker_packets_total{{worker="{index}"}}']
                for index in range(1, WORKER_COUNT + 1)}

    old_counts, packet_count = fetch_counts(), 30
    for _ in range(packet_count):
        direction[0].assert_delivered(direction[1])
    [index] = wait_until(
        lambda: [index for index, count in fetch_counts().items() if count >= old_counts[index] + packet_count],
        "a worker has counted the packets")
    return index


def test_a_worker_paused_with_a_locked_shard_costs_other_workers_flows_nothing(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--workers", WORKER_COUNT)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    servers = [tenant.create_vm(1, [group]) for _ in range(10)]  # Each has one flow class.
    trigger, *connections = (Connection(tenant.create_vm(0, [group]), server).open() for server in servers)
    cluster.wait_until_replicated()
    worker_index = find_worker(cluster, (trigger, True))
    # Only the trigger's packet may reach the worker, so that it locks a known shard.
    directions = [(connection, from_client) for connection in connections for from_client in (True, False)
                  if get_shard_index(connection.client) != get_shard_index(trigger.client)
                  and find_worker(cluster, (connection, from_client)) != worker_index]
    assert {from_client for _, from_client in directions} == {True, False}
    other_client = next(connection.client for connection, from_client in directions if from_client)
    delayed = next(each for each in (Connection(trigger.client, server).open() for server in servers)
                   if find_worker(cluster, (each, False)) != worker_index)
    server = delayed.server

    def check_other_flows() -> dict[str, float]:
        for connection, from_client in directions:
            connection.assert_delivered(from_client)
        Connection(other_client, server, "udp").assert_delivered(from_client=True)
        metrics = cluster.fetch_metrics("switch-0")
        assert metrics["epochwall_switch_admits_connections"] == 1
        return metrics

    trigger_packet = trigger.build_packet(from_client=True)
    delayed_packets = []
    with stop_thread(cluster.get_process_id("switch-0"), f"worker-{worker_index}") as step_thread:
        trigger.client.send(trigger_packet)
        for _ in range(1000):
            step_thread(200)
            if check_other_flows()["epochwall_switch_stalled_shards"] == 1:
                break
        end_time = time.monotonic() + PAUSE_SECONDS
        for dst_port in range(1000, 1090):
            assert check_other_flows()["epochwall_switch_stalled_shards"] == 1
            delayed_packets.append(delayed.build_packet(from_client=False))
            server.send(delayed_packets[-1])
            # A switch that did not apply these would lose its lease.
            tenant.api.create_resource("security_group_rule", security_group_id=group, direction="ingress",
                                       protocol="udp", port_range_min=dst_port, port_range_max=dst_port, action="deny")
            if time.monotonic() >= end_time:
                break
            time.sleep(0.05)
        denial_metric = 'epochwall_switch_drops_total{reason="policy_denied"}'
        old_count = check_other_flows()[denial_metric]
        tenant.api.create_resource("security_group_rule", security_group_id=group, direction="egress", protocol="tcp",
                                   port_range_min=81, port_range_max=81, action="deny")
        wait_until(lambda: check_other_flows()["epochwall_switch_applied_epoch"] >= tenant.api.last_epoch,
                   "switch-0 has applied the last edit")
        Connection(other_client, server, dst_port=81).assert_refused()
        assert check_other_flows()[denial_metric] == old_count + 1
        assert not trigger.client.receive_all(timeout=0)
    assert trigger.server.is_received(trigger_packet)
    received_packets = [trigger.client.receive() for _ in delayed_packets]
    assert [packet and packet.data for packet in received_packets] == delayed_packets


def test_a_new_port_lets_no_lease_lapse_while_a_shard_is_stalled(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--workers", WORKER_COUNT)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    trigger = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    cluster.wait_until_replicated()
    worker_index = find_worker(cluster, (trigger, True))
    with stop_thread(cluster.get_process_id("switch-0"), f"worker-{worker_index}") as step_thread:
        trigger.client.send(trigger.build_packet(from_client=True))
        for _ in range(1000):
            step_thread(200)
            if cluster.fetch_metrics("switch-0")["epochwall_switch_stalled_shards"] == 1:
                break
        assert cluster.fetch_metrics("switch-0")["epochwall_switch_stalled_shards"] == 1
        cluster.admin.create_resource("port", project_id=tenant.api.project_id, network_id=tenant.network_id,
                                      **{"binding:host_id": "host-0"})
        time.sleep(PAUSE_SECONDS)
        metrics = cluster.fetch_metrics("switch-0")
        assert metrics["epochwall_switch_admits_connections"] == 1
        assert metrics["epochwall_switch_applied_epoch"] >= cluster.admin.last_epoch
    cluster.admin.wait_until_enforced()
    trigger.assert_delivered(from_client=False)


@pytest.mark.parametrize("locks_shard", [False, True])
def test_restart_waits_for_a_paused_worker_without_stopping_the_switch(
        start_cluster: Callable[..., Cluster], locks_shard: bool) -> None:
    cluster = start_cluster(2, "--workers", WORKER_COUNT)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    server = tenant.create_vm(1, [group])
    trigger, *connections = (Connection(tenant.create_vm(0, [group]), server).open() for _ in range(10))
    cluster.wait_until_replicated()
    worker_index = find_worker(cluster, (trigger, True))
    other = next(each for each in connections if get_shard_index(each.client) != get_shard_index(trigger.client)
                 and find_worker(cluster, (each, True)) != worker_index)
    process_id = cluster.get_process_id("switch-0")
    with ThreadPoolExecutor(1) as executor:
        with stop_thread(process_id, f"worker-{worker_index}") as step_thread:
            if locks_shard:
                trigger.client.send(trigger.build_packet(from_client=True))
                for _ in range(1000):
                    step_thread(200)
                    if cluster.fetch_metrics("switch-0")["epochwall_switch_stalled_shards"] == 1:
                        break
            restart = executor.submit(cluster.run_command, "node", "restart", "switch-0")
            end_time = time.monotonic() + PAUSE_SECONDS
            while time.monotonic() < end_time:
                other.assert_delivered(from_client=True)
                time.sleep(0.05)
            assert cluster.fetch_metrics("switch-0")["epochwall_switch_admits_connections"] == 1
        restart.result()
    assert cluster.get_process_id("switch-0") != process_id
    other.assert_flowing()
