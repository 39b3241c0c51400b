"""A switch restarts after /dev/shm had little free space."""

import ctypes
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import open_replicated_connection
from support.network import PrivateNetwork
from support.packets import build_fragments, build_udp
from support.policy_cache import is_served_with_old_cache
from support.preload import build_addresses
from support.vm import Tenant, send_until_delivered
from support.waiting import wait_until

CLONE_FS = 0x200
CLONE_NEWNS = 0x20000
FILLER_PATH = Path("/dev/shm/filler")


@pytest.fixture(autouse=True)
def private_shared_memory() -> Iterator[None]:
    """Gives the test's thread, and the processes that it starts, their own /dev/shm of 64 MiB."""
    libc = ctypes.CDLL(None)
    working_directory = os.getcwd()
    with open("/proc/thread-self/ns/mnt") as original_namespace:
        if libc.unshare(CLONE_NEWNS) != 0:
            pytest.skip("a mount namespace needs CAP_SYS_ADMIN")
        try:
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", "/dev/shm"], check=True)
            yield
        finally:
            # setns fails if another thread shares the working directory, and resets that directory.
            assert libc.unshare(CLONE_FS) == 0 and libc.setns(original_namespace.fileno(), CLONE_NEWNS) == 0
            os.chdir(working_directory)


def fill_shared_memory(mebibyte_count: int = 64) -> None:
    with FILLER_PATH.open("wb", buffering=0) as file:
        file.write(bytes(mebibyte_count << 20))  # A short write if less is free.


def test_a_cut_off_switch_serves_a_large_tenant_with_little_shared_memory(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    fill_shared_memory(mebibyte_count=40)
    is_served = is_served_with_old_cache(
        start_cluster(2), private_network,
        lambda tenant: tenant.api.create_resource("address_group", name="list", addresses=build_addresses(100_000)))
    assert is_served, "the connection stalled until switch-1 reached a relay"


def test_the_rest_of_a_datagram_survives_a_kill_with_full_shared_memory(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    flow = client.address, server.address, 700, 80
    send_until_delivered(client, server, build_udp(*flow, b"before"))
    cluster.wait_until_replicated()
    fill_shared_memory()
    first_fragment, last_fragment = build_fragments(build_udp(*flow, bytes(2000)), 1200, identification=1)
    send_until_delivered(client, server, first_fragment)
    cluster.kill_nodes("switch-0")
    FILLER_PATH.unlink()
    cluster.start_nodes("switch-0")
    send_until_delivered(client, server, build_udp(*flow, b"after"))
    client.send(last_fragment)
    assert server.is_received(last_fragment, 2), "last_fragment was dropped"


def test_a_packet_is_not_overtaken_after_a_kill_with_full_shared_memory(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(5)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, server_host_index=1)
    fill_shared_memory()
    first_packet = connection.build_packet(from_client=True)
    with cluster.keep_paused("switch-1"):
        connection.client.send(first_packet)
        tenant.migrate_vm(connection.server, 2)
        wait_until(lambda: connection.try_send(from_client=True), "a later packet reaches the new host")
        cluster.kill_nodes("switch-2")
        FILLER_PATH.unlink()
        cluster.start_nodes("switch-2")
        cluster.wait_until_healthy("switch-2")
    assert not connection.server.is_received(first_packet, 5), "first_packet arrived after a later packet"
