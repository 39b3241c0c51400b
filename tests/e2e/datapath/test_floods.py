"""A tenant that floods overflows only its own queues, and is charged for what they drop.

A paused switch stands for one that is over its capacity, so no test depends on the machine's speed.
"""

import socket
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection
from support.floods import create_interleaved_ports, is_isolated_after_a_first_flood, open_flow, receive_backlog
from support.namespace_vm import AttachVm
from support.vm import Tenant
from support.waiting import wait_until

FLOOD_PAYLOAD = bytes(1300)
# Less than the smallest receive buffer holds.
BURST_PACKET_COUNT = 150


def fetch_overflow_count(tenant: Tenant) -> int:
    def try_fetch_drops() -> Json | None:
        drops = tenant.api.call("GET", "/v1/drops")
        return None if drops["unanswered_hosts"] else drops

    return wait_until(try_fetch_drops, "every switch answers")["counts"].get("receive_overflow", 0)


def read_socket_drop_count(address: str) -> int:
    """Of all UDP sockets that are bound to `address`."""
    prefix = "%08X:" % int.from_bytes(socket.inet_aton(address), sys.byteorder)
    rows = map(str.split, Path("/proc/net/udp").read_text().splitlines())
    # By inode, because a row may repeat while other sockets come and go.
    return sum({row[9]: int(row[-1]) for row in rows if row[1].startswith(prefix)}.values())


@pytest.mark.parametrize("paused_switch, link", [("switch-0", "vm"), ("switch-1", "tunnel")])
@pytest.mark.parametrize("restart", ["none", "planned", "killed"])
def test_flood_costs_a_neighbour_no_packet(tenant: Tenant, paused_switch: str, link: str, restart: str) -> None:
    cluster, neighbour = tenant.cluster, Tenant(tenant.cluster)
    flood, victim = (Connection(owner.create_vm(0, [group]), owner.create_vm(1, [group]), "udp").open()
                     for owner in (tenant, neighbour) for group in [owner.create_open_security_group()])
    packet = flood.build_packet(from_client=True, payload=FLOOD_PAYLOAD)

    def send_flood() -> None:
        address = cluster.get_node(paused_switch)["address"]
        initial_count = read_socket_drop_count(address)

        def try_to_overflow() -> bool:
            for _ in range(2000):
                flood.client.send(packet)
            return read_socket_drop_count(address) > initial_count

        wait_until(try_to_overflow, "a socket of the paused switch overflows")

    def fetch_kernel_drop_count() -> float:
        return cluster.fetch_metrics(paused_switch)[f'epochwall_switch_receive_drops_total{{link="{link}"}}']

    with cluster.keep_paused(paused_switch):
        send_flood()
    flood.server.receive_all()
    first_overflow_count = wait_until(lambda: fetch_overflow_count(tenant), "the shared queue's overflow is charged")
    if restart != "none":
        if restart == "planned":
            cluster.run_command("node", "restart", paused_switch)
        else:
            cluster.restart_nodes(paused_switch)
        cluster.wait_until_healthy(paused_switch)
        assert fetch_kernel_drop_count() == 0, "the previous process's drops were counted again"
        first_overflow_count = fetch_overflow_count(tenant)
    first_kernel_drop_count = fetch_kernel_drop_count()

    with cluster.keep_paused(paused_switch):
        send_flood()
        expected = [victim.build_packet(from_client=True) for _ in range(BURST_PACKET_COUNT)]
        for victim_packet in expected:
            flood.client.send(packet)
            victim.client.send(victim_packet)
    assert all(victim.server.is_received(victim_packet) for victim_packet in expected)
    wait_until(lambda: fetch_kernel_drop_count() > first_kernel_drop_count, "the flooder's own queue has overflowed")
    receive_backlog(flood, flood.client.send)  # The reader charges an overflow before it reads on.
    assert fetch_overflow_count(tenant) > first_overflow_count
    assert fetch_overflow_count(neighbour) == 0


def test_overflow_of_a_tun_device_is_charged_to_its_tenant(tenant: Tenant, attach_vm: AttachVm) -> None:
    vm = attach_vm(2, [tenant.create_open_security_group()])
    with tenant.cluster.keep_paused("switch-2"):
        vm.run(sys.executable, "-c", "from socket import *\nsender = socket(AF_INET, SOCK_DGRAM)\n"
               "for _ in range(5000): sender.sendto(b'x', ('10.0.9.9', 9))")
    expected_count = int(vm.run("cat", f"/sys/class/net/{vm.device}/statistics/tx_dropped").stdout)
    assert expected_count > 0
    wait_until(lambda: fetch_overflow_count(tenant) == expected_count, "the device's drops are reported")


def test_flood_among_interleaved_ports_costs_a_neighbour_no_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenants = [Tenant(cluster), Tenant(cluster)]
    create_interleaved_ports(tenants)
    flood, victim = map(open_flow, tenants)
    flood_packet = flood.build_packet(from_client=True, payload=FLOOD_PAYLOAD)

    def send_batch(victim_packet: bytes) -> None:
        flood.client.send_burst([flood_packet] * 40)
        victim.client.send(victim_packet)

    assert is_isolated_after_a_first_flood(cluster, send_batch, victim)
