"""TUN devices with a queue for each worker."""

import json
import operator
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pytest

from support import numbered_datagrams, parallel_connections
from support.attachment import kill_holder
from support.cluster import Cluster
from support.namespace_vm import AttachVm, NamespaceVm, Stream
from support.parallel_connections import CONNECTION_COUNT, SEGMENT_SIZE
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until

WORKER_COUNT = 4
MIN_BATCH_SIZE = 30  # A worker reads 32 messages at a time, and the kernel adds a few of its own.


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Cluster:
    """Runs the released programs for a test that requests them."""
    if "previous_build_directory" in request.fixturenames:
        return start_cluster(2, build_directory=request.getfixturevalue("previous_build_directory"))
    return start_cluster(2, "--workers", WORKER_COUNT)


@pytest.fixture
def vms(tenant: Tenant, attach_vm: AttachVm) -> list[NamespaceVm]:
    group = tenant.create_open_security_group()
    return [attach_vm(host_index, [group]) for host_index in (0, 1)]


def read_tun_settings(vm: NamespaceVm) -> dict[str, object]:
    [link] = json.loads(vm.run("ip", "-json", "-details", "link", "show", vm.device).stdout)
    return {"numqueues": 1, **link["linkinfo"]["info_data"]}


def reattach_vm(cluster: Cluster, vm: NamespaceVm) -> None:
    kill_holder(vm)
    cluster.run_command("port", "attach", vm.id, "--netns", vm.name)


def upgrade_control_plane(cluster: Cluster) -> None:
    cluster.build_directory = BUILD_DIRECTORY
    for role in ("etcd", "relay", "controller"):
        cluster.run_command("node", "restart", "--role", role)


def wait_for_progress(streams: Sequence[Stream]) -> None:
    for stream in streams:
        stream.wait_for_more(8 << 20)


@contextmanager
def run_streams(vms: Sequence[NamespaceVm]) -> Iterator[list[Stream]]:
    streams = [Stream(vms[0], vms[1], port) for port in range(7001, 7005)]
    wait_for_progress(streams)
    yield streams
    wait_for_progress(streams)
    for stream in streams:
        stream.finish_and_verify()


def list_worker_read_byte_counts(cluster: Cluster) -> list[int]:
    """Return what each worker of switch-0 has got from read(2), with which it reads devices but no socket."""
    threads = {(thread / "comm").read_text().strip(): thread
               for thread in Path(f"/proc/{cluster.get_process_id('switch-0')}/task").iterdir()}
    return [int((threads[f"worker-{index + 1}"] / "io").read_text().split()[1]) for index in range(WORKER_COUNT)]


@pytest.mark.parametrize("is_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_connections_of_one_vm_use_every_worker(cluster: Cluster, vms: list[NamespaceVm], is_ipv6: bool) -> None:
    """A new device's queues each have their own worker for a backlog, which reads a batch before any move."""
    def list_server_sockets() -> list[str]:
        return server.run("ss", "-Htn", "state", "established").stdout.splitlines()

    client, server = vms
    assert read_tun_settings(client)["numqueues"] == WORKER_COUNT
    assert read_tun_settings(client)["user"] == "root"
    address = server.address6 if is_ipv6 else server.address
    server.start_server(parallel_connections.PORT, sys.executable, parallel_connections.__file__, "listen", address)
    sender = client.start(sys.executable, parallel_connections.__file__, "send", address)
    assert sender.stdout and sender.stdout.readline() == "connected\n"
    wait_until(lambda: len(list_server_sockets()) == CONNECTION_COUNT, "every handshake has finished")
    reattach_vm(cluster, client)
    client.run("tc", "qdisc", "replace", "dev", client.device, "root", "handle", "1:", "mq")

    cluster.pause_nodes("switch-0")
    earlier_byte_counts = list_worker_read_byte_counts(cluster)
    print(file=sender.stdin, flush=True)
    assert sender.stdout.readline() == "sent\n"
    qdiscs = json.loads(client.run("tc", "-json", "-statistics", "qdisc", "show", "dev", client.device).stdout)
    cluster.resume_nodes("switch-0")
    packet_counts = [qdisc["packets"] for qdisc in qdiscs if "parent" in qdisc]
    assert len(packet_counts) == WORKER_COUNT
    assert min(packet_counts) > max(sum(packet_counts), CONNECTION_COUNT) / WORKER_COUNT / 2, packet_counts

    wait_until(lambda: [int(line.split()[0]) for line in list_server_sockets()] == [SEGMENT_SIZE] * CONNECTION_COUNT,
               "every segment has arrived")
    byte_counts = list(map(operator.sub, list_worker_read_byte_counts(cluster), earlier_byte_counts))
    assert min(byte_counts) >= MIN_BATCH_SIZE * SEGMENT_SIZE, byte_counts


def test_fragments_keep_their_order_among_whole_datagrams(cluster: Cluster, vms: list[NamespaceVm]) -> None:
    client, server = vms
    for address in (server.address, server.address6):
        receiver = server.start(sys.executable, numbered_datagrams.__file__, "receive")
        assert receiver.stdout and receiver.stdout.readline() == "ready\n"
        client.run(sys.executable, numbered_datagrams.__file__, "send", address)
        numbers = [int(line) for line in receiver.communicate(timeout=30)[0].split()]
        assert numbers == list(range(numbered_datagrams.DATAGRAM_COUNT))


def test_streams_stay_in_order_while_the_worker_count_changes(cluster: Cluster, vms: list[NamespaceVm]) -> None:
    # The windows together fit the tunnel socket's buffer, whose overflow would also leave segments out of order.
    vms[0].run("sh", "-c", "echo 4096 131072 524288 > /proc/sys/net/ipv4/tcp_rmem")
    with run_streams(vms) as streams:
        for worker_count in (1, 8, 2):
            cluster.start("--workers", worker_count)
            cluster.run_command("node", "restart", "--role", "switch")
            wait_for_progress(streams)
        assert vms[0].count_out_of_order_segments() == 0
        cluster.restart_nodes("switch-0", "switch-1")
        wait_for_progress(streams)
        assert read_tun_settings(vms[1])["numqueues"] == WORKER_COUNT
        reattach_vm(cluster, vms[1])
        assert read_tun_settings(vms[1])["numqueues"] == 2


def test_device_of_the_released_version_survives_the_upgrade(
        cluster: Cluster, vms: list[NamespaceVm], previous_build_directory: Path) -> None:
    upgrade_control_plane(cluster)
    with run_streams(vms) as streams:
        for _ in ("upgrade", "handover"):
            cluster.run_command("node", "restart", "--role", "switch")
            wait_for_progress(streams)
        cluster.restart_nodes("switch-0", "switch-1")
        wait_for_progress(streams)
        reattach_vm(cluster, vms[1])
