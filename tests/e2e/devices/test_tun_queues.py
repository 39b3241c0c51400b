"""TUN devices with a queue for each worker."""

import itertools
import json
import operator
import shutil
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pytest

from support import numbered_datagrams
from support.attachment import kill_holder
from support.cluster import Cluster
from support.namespace_vm import AttachVm, NamespaceVm, Stream
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until

WORKER_COUNT = 4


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


@pytest.mark.skipif(not shutil.which("iperf3"), reason="iperf3 is not installed")
def test_connections_of_one_vm_use_every_worker(cluster: Cluster, vms: list[NamespaceVm]) -> None:
    def list_packet_counts() -> list[float]:
        metrics = cluster.fetch_metrics("switch-0")
        return [metrics[f'epochwall_switch_worker_packets_total{{worker="{index + 1}"}}']
                for index in range(WORKER_COUNT)]

    def is_spread_over_workers(address: str) -> bool:
        """The switch moves a queue off a worker that was preempted, so each sample starts from a new attachment."""
        reattach_vm(cluster, client)
        port = next(ports)
        earlier_counts = list_packet_counts()
        receiver = server.start_server(port, "iperf3", "--server", "--port", port)
        sender = client.start("iperf3", "--client", address, "--port", port, "--parallel", 64, "--time", 0,
                              "--interval", 0)
        wait_until(lambda: sum(list_packet_counts()) > sum(earlier_counts) + 400_000, f"{address} receives segments")
        counts = list(map(operator.sub, list_packet_counts(), earlier_counts))
        sender.kill()
        receiver.kill()
        print(address, counts)
        return min(counts) > sum(counts) / 20

    client, server = vms
    ports = itertools.count(5201)
    assert read_tun_settings(client)["numqueues"] == WORKER_COUNT
    assert read_tun_settings(client)["user"] == "root"
    for address in (server.address, server.address6):
        assert any(is_spread_over_workers(address) for _ in range(8)), "a worker sent under 5% in each of 8 samples"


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
