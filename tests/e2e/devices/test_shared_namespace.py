"""`port attach` gives a working device, or fails, in a namespace that already has devices."""

from collections.abc import Iterator
from contextlib import closing

import pytest

from support.attachment import attach_port, kill_holder, wait_for_ping
from support.cluster import Cluster
from support.namespace_vm import AttachVm, NamespaceVm
from support.vm import Tenant


@pytest.fixture
def vm(tenant: Tenant, attach_vm: AttachVm) -> NamespaceVm:
    return attach_vm(0, [tenant.create_open_security_group()])


@pytest.fixture
def peer(tenant: Tenant, attach_vm: AttachVm) -> NamespaceVm:
    return attach_vm(1, [tenant.create_open_security_group()])


@pytest.fixture
def second(tenant: Tenant, vm: NamespaceVm) -> Iterator[NamespaceVm]:
    """A port that is not attached."""
    with closing(NamespaceVm(tenant, 0, vm.port["security_groups"])) as unattached_vm:
        yield unattached_vm


def test_port_replaces_a_deleted_one(tenant: Tenant, vm: NamespaceVm, peer: NamespaceVm, second: NamespaceVm) -> None:
    tenant.api.delete_resource("port", vm.id)
    attach_port(tenant.cluster, second.id, vm)
    wait_for_ping(vm, peer.address, peer.address6)
    wait_for_ping(peer, second.address, second.address6)
    for address in ("198.18.0.1", "2001:db8::1"):
        assert f"dev {second.device} " in vm.run("ip", "route", "get", address).stdout

    tenant.api.delete_resource("port", second.id)
    third = tenant.cluster.admin.create_resource("port", **{
        field: second.port[field]
        for field in ("project_id", "network_id", "security_groups", "binding:host_id", "fixed_ips")})
    attach_port(tenant.cluster, third["id"], vm)
    wait_for_ping(vm, peer.address, peer.address6)
    wait_for_ping(peer, second.address, second.address6)


def test_two_ports_of_one_subnet_answer_and_the_first_opens_connections(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm, second: NamespaceVm) -> None:
    attach_port(cluster, second.id, vm)
    wait_for_ping(peer, vm.address, vm.address6, second.address, second.address6)
    for address in (peer.address, peer.address6, "198.18.0.1"):
        assert f"dev {vm.device} " in vm.run("ip", "route", "get", address).stdout


def test_live_device_without_its_alias_keeps_its_routes(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm, second: NamespaceVm) -> None:
    vm.run("sh", "-c", f"ip link set {vm.device} alias uplink && ip route delete default && "
           f"ip route add default dev {vm.device} metric 50000")  # Version 0.2.0 derived the metric from a hash.
    attach_port(cluster, second.id, vm)
    wait_for_ping(peer, vm.address, second.address)
    for address in (peer.address, peer.address6, "198.18.0.1"):
        assert f"dev {vm.device} " in vm.run("ip", "route", "get", address).stdout


def test_demoted_device_regains_its_routes(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm, second: NamespaceVm) -> None:
    kill_holder(vm)
    for port in (second, vm):
        attach_port(cluster, port.id, vm)
    wait_for_ping(peer, vm.address, vm.address6, second.address, second.address6)
    for address in (peer.address, peer.address6, "198.18.0.1"):
        assert f"dev {vm.device} " in vm.run("ip", "route", "get", address).stdout


def test_renamed_device_is_attached_again(cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    vm.run("sh", "-c", f"ip link set {vm.device} down && ip link set {vm.device} name eth0 up")
    kill_holder(vm)
    attach_port(cluster, vm.id, vm)
    assert vm.device not in vm.run("ip", "link").stdout
    wait_for_ping(vm, peer.address, peer.address6)


def test_unknown_device_with_the_address_is_named(cluster: Cluster, second: NamespaceVm) -> None:
    second.run("sh", "-c", f"ip tuntap add eth0 mode tun && ip address add {second.address}/16 dev eth0")
    result = attach_port(cluster, second.id, second, check=False)
    assert result.returncode == 1 and "device eth0" in result.stderr


def test_failed_attachment_leaves_no_device(cluster: Cluster, second: NamespaceVm) -> None:
    second.run("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
    assert attach_port(cluster, second.id, second, check=False).returncode == 1
    assert second.device not in second.run("ip", "link").stdout
