"""What a switch accepts from a peer, which the test replaces."""

import socket
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.packets import SYN, build_tcp
from support.tunnel import build_opening_datagram, parse_tenant_number, read_tunnel_address
from support.vm import Tenant
from support.waiting import DEFAULT_TIMEOUT, wait_until


def test_packet_from_a_port_that_is_not_known_yet_must_name_the_receivers_tenant(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    receiver, other = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    cluster.run_command("node", "stop", "switch-1")
    switch_address, peer_address = (read_tunnel_address(cluster, name) for name in cluster.get_node_names("switch"))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as peer:
        peer.bind(peer_address)
        peer.settimeout(DEFAULT_TIMEOUT)
        receiver.send(Connection(receiver, other).build_packet(True, SYN))
        tenant_number = wait_until(lambda: parse_tenant_number(peer.recv(2000)), "the SYN arrives", interval=0)

        # The source port was created at an epoch that switch-0 has not applied.
        stamp, port_numbers = other.port["epoch"] + 1000, (other.port_number + 1000, receiver.port_number)
        for src_port, number in ((1, tenant_number + 1), (2, tenant_number + (1 << 24)), (3, tenant_number)):
            packet = build_tcp("10.0.9.9", receiver.address, src_port, 80, SYN)
            peer.sendto(build_opening_datagram(cluster, (peer_address, switch_address), stamp, port_numbers,
                                               receiver.port["epoch"], number, packet), switch_address)
        assert [packet and packet.src_port for packet in (receiver.receive(), *receiver.receive_all())] == [3]
