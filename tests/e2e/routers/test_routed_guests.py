"""The kernel's own stack on both sides of a router."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.attachment import attach_port, wait_for_ping
from support.cluster import Cluster
from support.namespace_vm import NamespaceVm, Stream
from support.routers import Router, add_network
from support.vm import Tenant

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
                                reason="attaching a port needs root and /dev/net/tun")

AttachGuest = Callable[[Tenant, int], NamespaceVm]


@pytest.fixture
def attach_guest(cluster: Cluster, tenant: Tenant) -> Iterator[AttachGuest]:
    def create_and_attach(network: Tenant, host_index: int) -> NamespaceVm:
        vm = NamespaceVm(network, host_index, [group_id])
        stack.callback(vm.close)
        attach_port(cluster, vm.id, vm)
        return vm

    group_id = tenant.create_open_security_group()
    with ExitStack() as stack:
        yield create_and_attach


def test_stream_stops_with_its_interface_and_resumes_intact(tenant: Tenant, attach_guest: AttachGuest) -> None:
    back = add_network(tenant, 1)
    router = Router(tenant, back)
    stream = Stream(attach_guest(tenant, 0), attach_guest(back, 1))
    stream.wait_for_more(10 << 20)
    router.detach_network(back)
    router.attach_network(back)
    stream.wait_for_more(10 << 20)
    stream.finish_and_verify()


@pytest.mark.parametrize("is_ipv6", [False, True], ids=["IPv4", "IPv6"])
def test_ping_sees_the_router_and_the_smaller_mtu(tenant: Tenant, attach_guest: AttachGuest, is_ipv6: bool) -> None:
    def ping(*arguments: object) -> str:
        return client.run("ping", "-n", "-c", 1, "-W", 10, *arguments, check=False).stdout

    back = add_network(tenant, 1, mtu=1300)
    Router(tenant, back)
    client, server = attach_guest(tenant, 0), attach_guest(back, 1)
    address = server.address6 if is_ipv6 else server.address
    near, far = (tenant.api.get_resource("subnet", network.subnet6_id if is_ipv6 else network.subnet_id)["gateway_ip"]
                 for network in (tenant, back))
    wait_for_ping(client, address)
    assert "ttl=63" in ping(address)
    assert f"From {near} icmp_seq=1 Time" in ping("-t", 1, address)
    for gateway in near, far:
        assert "ttl=64" in ping("-s", 3000, gateway)
    if not is_ipv6:
        assert "ttl=63" in ping("-M", "dont", "-s", 3000, address)
    report = ping("-M", "do", "-s", 1350, address)
    assert f"From {near} " in report and "1300" in report.split("From")[1]
    assert "ttl=63" in ping("-s", 1350, address)


def test_tcp_discovers_an_mtu_that_the_peer_does_not_advertise(tenant: Tenant, attach_guest: AttachGuest) -> None:
    back = add_network(tenant, 1, mtu=1280)
    Router(tenant, back)
    sender, receiver = attach_guest(tenant, 0), attach_guest(back, 1)
    receiver.run("ip", "route", "add", sender.address, "dev", receiver.device, "advmss", 1360)
    stream = Stream(receiver, sender)
    stream.wait_for_more(10 << 20)
    stream.finish_and_verify()
    assert "mtu 1280" in sender.run("ip", "route", "get", receiver.address).stdout
