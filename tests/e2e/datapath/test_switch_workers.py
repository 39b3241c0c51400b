"""Switches with several forwarding threads."""

import itertools
import os
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.traffic import BackgroundTask
from support.vm import Tenant
from support.waiting import wait_until


def exchange_bursts(connections: Sequence[Connection]) -> None:
    """Send 320 packets each way between the same two VMs, and check that each flow's arrive in order."""
    for from_client in (True, False):
        sender, receiver = connections[0].get_ends(from_client)
        sent, received = defaultdict(list), defaultdict(list)
        for _ in range(5):
            burst = []
            for connection in itertools.islice(itertools.cycle(connections), 64):
                burst.append(connection.build_packet(from_client))
                sent[connection.src_port].append(burst[-1])
            sender.send_burst(burst)
        for _ in range(5 * 64):
            packet = receiver.receive()
            assert packet, "a packet was lost"
            received[packet.src_port if from_client else packet.dst_port].append(packet.data)
        assert received == sent


def test_flows_stay_in_order_across_workers_and_changes_of_their_count(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--workers", 4)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    server = tenant.create_vm(1, [group])
    clients = [tenant.create_vm(0, [group]) for _ in range(8)]
    connections = itertools.cycle([[Connection(client, server).open() for _ in range(16)] for client in clients])

    def count_busy_workers() -> int:
        return sum(value > 1000 for name, value in cluster.fetch_metrics("switch-1").items()
                   if name.startswith("epochwall_switch_worker_packets_total"))

    with BackgroundTask(lambda: exchange_bursts(next(connections)), 0.001):
        wait_until(lambda: count_busy_workers() >= 3, "one VM's packets have used three workers")
        for worker_count in (1, 8, 2):
            cluster.start("--workers", worker_count)
            cluster.run_command("node", "restart", "--role", "switch")
            assert cluster.fetch_metrics("switch-0")["epochwall_switch_workers"] == worker_count
    assert cluster.read_log("switch-0").count("took over") == 3


def test_default_worker_count_follows_the_switchs_share_of_the_cores(start_cluster: Callable[..., Cluster]) -> None:
    if (quota_file := Path("/sys/fs/cgroup/cpu.max")).exists() and not quota_file.read_text().startswith("max"):
        pytest.skip("a CPU quota lowers the expected count")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:4])
    try:
        cluster = start_cluster(2)
    finally:
        os.sched_setaffinity(0, cores)
    assert cluster.fetch_metrics("switch-0")["epochwall_switch_workers"] == max(len(cores[:4]) // 2, 1)


def test_backlog_within_one_host_stays_in_order_after_a_crash(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3, "--workers", 8)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    clients, servers = ([tenant.create_vm(0, [group]) for _ in range(4)] for _ in range(2))
    for _ in range(3):
        connections = [Connection(client, server, "udp") for client, server in zip(clients, servers) for _ in range(8)]
        for connection in connections[::2]:  # The others wait at both ports.
            connection.open()
        cluster.wait_until_switches_recovered()
        backlogs = [[connection.build_packet(True, payload=index.to_bytes(4, "big")) for index in range(256)]
                    for connection in connections]
        cluster.kill_nodes("switch-0")
        for start in range(0, 256, 16):
            for connection, backlog in zip(connections, backlogs):
                connection.client.send_burst(backlog[start:start + 16])
        cluster.start_nodes("switch-0")
        received = defaultdict(list)
        for server in servers:
            for packet in (server.receive(), *server.receive_all(0.1)):
                assert packet, "a backlog was lost"
                received[packet.src_port].append(packet.data[-4:])
        assert [port for port, indexes in received.items() if indexes != sorted(indexes)] == []
