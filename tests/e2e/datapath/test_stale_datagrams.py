"""A denied datagram that waited for a switch does not pass as the reply of a flow that opened later."""

import signal
import socket
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest

from support.cluster import Cluster
from support.namespace_vm import AttachVm
from support.network import PrivateNetwork
from support.packets import build_udp
from support.tunnel import capture_tunnel
from support.vm import Tenant, Vm
from support.waiting import wait_until

CLIENT_PORTS = range(20000, 20050)
SERVER_PORT = 53
GAP_SECONDS = 0.3  # From the denied datagrams to the requests.


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(4, "--workers", 2)


@contextmanager
def keep_stopped(cluster: Cluster, fault: str, name: str) -> Iterator[None]:
    (cluster.pause_nodes if fault == "pause" else cluster.kill_nodes)(name)
    yield
    (cluster.resume_nodes if fault == "pause" else cluster.start_nodes)(name)


def create_groups(tenant: Tenant) -> tuple[str, str]:
    """Return the security groups of a client, which accepts nothing, and of a server."""
    client_group, server_group = tenant.create_security_group("client"), tenant.create_security_group("server")
    tenant.create_rule(server_group, protocol="udp", dst_port=SERVER_PORT)
    return client_group, server_group


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("client_host_index, stopped_host_index", [(0, 0), (0, 1), (1, 1)])
def test_only_real_replies_pass(cluster: Cluster, tenant: Tenant, fault: str, client_host_index: int,
                                stopped_host_index: int) -> None:
    client_group, server_group = create_groups(tenant)
    client, server = tenant.create_vm(client_host_index, [client_group]), tenant.create_vm(1, [server_group])
    cluster.wait_until_switches_recovered()
    with keep_stopped(cluster, fault, f"switch-{stopped_host_index}"):
        for port in CLIENT_PORTS:
            server.send(build_udp(server.address, client.address, SERVER_PORT, port, b"denied"))
        time.sleep(GAP_SECONDS)
        for port in CLIENT_PORTS:
            client.send(build_udp(client.address, server.address, port, SERVER_PORT))
    assert all(server.receive() for _ in CLIENT_PORTS)
    for port in CLIENT_PORTS:
        server.send(build_udp(server.address, client.address, SERVER_PORT, port, b"reply"))
    for _ in CLIENT_PORTS:
        packet = client.receive()
        assert packet and packet.payload == b"reply"
    assert not client.receive_all()


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_datagrams_that_waited_in_a_device_do_not_pass(
        cluster: Cluster, tenant: Tenant, attach_vm: AttachVm, fault: str) -> None:
    client_group, server_group = create_groups(tenant)
    client, server = tenant.create_vm(0, [client_group]), attach_vm(1, [server_group])
    cluster.wait_until_switches_recovered()
    # Before the fault, because a killed switch's sockets are kept for only 2 s.
    process = server.start(sys.executable, "-uc", f"""
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", {SERVER_PORT}))
input("ready\\n")
for port in {CLIENT_PORTS}:
    server.sendto(b"denied", ("{client.address}", port))
print("sent")
while True:
    server.sendto(b"reply", server.recvfrom(100)[1])""")
    assert process.stdout and process.stdout.readline() == "ready\n"
    with keep_stopped(cluster, fault, "switch-1"):
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "sent\n"
        time.sleep(GAP_SECONDS)
        for port in CLIENT_PORTS:
            client.send(build_udp(client.address, server.address, port, SERVER_PORT))
    for _ in CLIENT_PORTS:
        packet = client.receive()
        assert packet and packet.payload == b"reply"
    assert not client.receive_all()


class StaleDatagramError(AssertionError):
    """A denied datagram has passed."""


def exchange_reply(client: Vm, server: Vm, client_port: int) -> None:
    """Answer a request that is on its way. Raise StaleDatagramError if the client gets anything before the reply."""
    assert server.receive()
    server.send(build_udp(server.address, client.address, SERVER_PORT, client_port, b"reply"))
    packet = client.receive()
    assert packet
    if packet.payload != b"reply":
        raise StaleDatagramError(f"port {client_port} got {packet.payload!r}")


def test_a_datagram_that_waited_for_milliseconds_does_not_pass(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--workers", 1)
    tenant = Tenant(cluster)
    client, server = (tenant.create_vm(index, [group]) for index, group in enumerate(create_groups(tenant)))
    cluster.wait_until_switches_recovered()
    for port in CLIENT_PORTS:
        cluster.signal_nodes(signal.SIGSTOP, "switch-1")
        # The first packet makes the switch read its tunnel before the server's datagram.
        for vm, packet in ((client, build_udp(client.address, server.address, port + 1000, SERVER_PORT)),
                           (server, build_udp(server.address, client.address, SERVER_PORT, port, b"denied")),
                           (client, build_udp(client.address, server.address, port, SERVER_PORT))):
            time.sleep(0.002)
            vm.send(packet)
        time.sleep(0.002)
        cluster.resume_nodes("switch-1")
        assert server.receive()
        exchange_reply(client, server, port)


def test_a_datagram_that_waited_in_the_underlay_does_not_pass(private_network: PrivateNetwork,
                                                              start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant, port = Tenant(cluster), CLIENT_PORTS[0]
    client, server = (tenant.create_vm(index, [group]) for index, group in enumerate(create_groups(tenant)))
    cluster.wait_until_switches_recovered()
    private_network.drop_tunnel_packets(cluster, "switch-0", "input")
    with capture_tunnel() as capture:
        server.send(build_udp(server.address, client.address, SERVER_PORT, port, b"denied"))
        [delayed] = wait_until(lambda: [each for each in capture.read_datagrams() if each.has_packet],
                               "the datagram is in the underlay")
    private_network.heal()
    client.send(build_udp(client.address, server.address, port, SERVER_PORT))
    exchange_reply(client, server, port)
    with socket.socket(type=socket.SOCK_DGRAM) as underlay:
        underlay.bind((delayed.source_address, 0))
        underlay.sendto(delayed.data, delayed.receiver)
    if client.receive(timeout=10):
        raise StaleDatagramError("the client got the delayed datagram")
