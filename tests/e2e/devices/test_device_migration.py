"""A TUN device follows its port, and the port's newest device serves it, also when switches fail."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from support.attachment import attach_port, kill_holder, send_datagrams, wait_for_ping
from support.cluster import Cluster
from support.namespace_vm import AttachVm, Namespace, NamespaceVm, list_holder_processes
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture
def cluster(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(5)


@pytest.fixture
def vm(tenant: Tenant, attach_vm: AttachVm) -> NamespaceVm:
    return attach_vm(0, [tenant.create_open_security_group()])


@pytest.fixture
def peer(tenant: Tenant, attach_vm: AttachVm) -> NamespaceVm:
    return attach_vm(4, [tenant.create_open_security_group()])


@pytest.fixture
def new_namespace() -> Iterator[Namespace]:
    with closing(Namespace()) as namespace:
        yield namespace


def bind_port(cluster: Cluster, vm: NamespaceVm, *host_ids: str) -> None:
    for host_id in host_ids:
        cluster.admin.update_resource("port", vm.id, **{"binding:host_id": host_id})
        cluster.admin.wait_until_enforced()


def wait_for_only_holder(vm: NamespaceVm) -> int:
    wait_until(lambda: len(list_holder_processes(vm)) == 1, "one of the holders exits")
    return list_holder_processes(vm)[0]


def test_a_switch_at_its_hosts_former_address_does_not_take_a_device_back(
        cluster: Cluster, tenant: Tenant, vm: NamespaceVm) -> None:
    def count_attachments() -> int:
        return cluster.read_log("switch-0").count("attached the TUN device")

    cluster.admin.call("PUT", "/v1/hosts/host-0", {"host": {"tunnel_address": "127.9.9.9:6081"}})
    for _ in range(8):  # A switch notifies holders every 250 ms, and they follow only a newer epoch.
        tenant.create_vm(1, [])
        time.sleep(0.25)
    assert count_attachments() == 1


def test_device_works_again_when_its_port_returns_from_another_machine(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    cluster.admin.call("POST", "/v1/hosts",
                       {"host": {"host_id": "remote", "tunnel_address": "127.9.9.9:6081", "machine": "other"}})
    bind_port(cluster, vm, "remote", "host-0")
    cluster.admin.call("DELETE", "/v1/hosts/remote")
    wait_for_ping(vm, peer.address)


def test_device_follows_two_migrations_that_its_switch_missed(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    cluster.kill_nodes("switch-0")
    bind_port(cluster, vm, "host-1", "host-2")
    cluster.start_nodes("switch-0")
    cluster.wait_until_healthy("switch-0")
    wait_for_ping(vm, peer.address)


@pytest.mark.parametrize("fault", ["killed", "paused", "cut off"])
def test_device_leaves_a_failed_switch(private_network: PrivateNetwork, cluster: Cluster, vm: NamespaceVm,
                                       peer: NamespaceVm, fault: str) -> None:
    if fault == "cut off":
        private_network.isolate_nodes(cluster, "switch-0")
    else:
        (cluster.kill_nodes if fault == "killed" else cluster.pause_nodes)("switch-0")
    bind_port(cluster, vm, "host-1")
    wait_for_ping(vm, peer.address)


@pytest.mark.parametrize("holder_version", ["current", "previous"])
def test_old_device_does_not_take_the_port_back(cluster: Cluster, tenant: Tenant, peer: NamespaceVm,
                                                new_namespace: Namespace, holder_version: str,
                                                request: pytest.FixtureRequest) -> None:
    build_directory: Path = (request.getfixturevalue("previous_build_directory") if holder_version == "previous"
                             else cluster.build_directory)
    with closing(NamespaceVm(tenant, 0, [tenant.create_open_security_group()])) as vm:
        attach_port(Cluster(cluster.directory, build_directory), vm.id, vm)
        [old_holder] = list_holder_processes(vm)
        os.kill(old_holder, signal.SIGSTOP)  # Otherwise it would follow the port at once.
        try:
            cluster.kill_nodes("switch-0")
            bind_port(cluster, vm, "host-1")
            attach_port(cluster, vm.id, new_namespace)
            cluster.start_nodes("switch-0")
        finally:
            os.kill(old_holder, signal.SIGCONT)
        assert wait_for_only_holder(vm) != old_holder
        wait_for_ping(new_namespace, peer.address)

        cluster.kill_nodes("switch-1")
        bind_port(cluster, vm, "host-2")
        wait_for_ping(new_namespace, peer.address)


def test_attachment_that_timed_out_has_no_effect(cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm,
                                                 new_namespace: Namespace) -> None:
    with cluster.keep_paused("switch-0"):
        assert attach_port(cluster, vm.id, new_namespace, check=False).returncode == 3
        links = new_namespace.run("ip", "link").stdout
    cluster.wait_until_healthy("switch-0")
    wait_for_ping(vm, peer.address)
    assert vm.device not in links


def test_replaced_holder_with_unread_reports_does_not_take_the_port_back(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm, new_namespace: Namespace) -> None:
    def read_queue_length(state: str) -> int:
        """Return the unread bytes of the switch's attach connections, or the backlog of its listener."""
        name = f"@epochwall/attach/{cluster.get_node('switch-0')['address']}:"
        lines = subprocess.check_output(["ss", "-Hxn", "state", state], text=True).splitlines()
        return sum(int(line.split()[1]) for line in lines if name in line)

    [old_holder] = list_holder_processes(vm)
    with ThreadPoolExecutor() as executor, cluster.keep_paused("switch-0"):
        for _ in range(4):  # The switch reads one report in each turn of its loop.
            byte_count = read_queue_length("established")
            send_datagrams(vm, 5000)
            wait_until(lambda: read_queue_length("established") > byte_count, "the holder reports the overflow")
        attachment = executor.submit(attach_port, cluster, vm.id, new_namespace)
        wait_until(lambda: read_queue_length("listening"), "the new device is offered")
    attachment.result()
    assert wait_for_only_holder(vm) != old_holder
    wait_for_ping(new_namespace, peer.address)


@pytest.mark.parametrize("has_single_queue", [False, True])
def test_port_of_a_paused_switch_is_attached_again(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm, has_single_queue: bool) -> None:
    if has_single_queue:
        kill_holder(vm)
        vm.run("sh", "-c", f"ip link delete {vm.device} && ip tuntap add {vm.device} mode tun")
        attach_port(cluster, vm.id, vm)
    with cluster.keep_paused("switch-0"):
        assert "already attached" in attach_port(cluster, vm.id, vm, check=False).stderr
        os.kill(wait_for_only_holder(vm), signal.SIGKILL)
        wait_until(lambda: not list_holder_processes(vm), "the holder has exited")
        bind_port(cluster, vm, "host-1")
        attach_port(cluster, vm.id, vm)
        wait_for_ping(vm, peer.address)
    cluster.wait_until_healthy("switch-0")
    wait_for_ping(vm, peer.address)
