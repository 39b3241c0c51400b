"""The tunnel between the previous release and this one, and its change of format."""

import itertools
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.packets import SYN, build_fragments, build_icmp
from support.programs import BUILD_DIRECTORY
from support.traffic import Traffic
from support.tunnel import CapturedDatagram, capture_tunnel
from support.upgrade import wait_until_upgraded
from support.vm import Tenant, Vm, assert_delivered
from support.waiting import wait_until

DESTINATION_UNREACHABLE = 3
EXTENDED_ECHO_REQUEST = 42
EXTENDED_ECHO_REPLY = 43
FRAGMENT_IDS = itertools.count(1)


def exchange_icmp(querier: Vm, responder: Vm) -> None:
    for identifier in 7, 0:
        query = build_icmp(querier.address, responder.address, EXTENDED_ECHO_REQUEST, 0, identifier << 16)
        reply = build_icmp(responder.address, querier.address, EXTENDED_ECHO_REPLY, 0, identifier << 16)
        for sender, receiver, packet in ((querier, responder, query), (responder, querier, reply)):
            assert_delivered(sender, receiver, packet)
            assert_delivered(receiver, sender,
                             build_icmp(receiver.address, sender.address, DESTINATION_UNREACHABLE, 0, 0, packet))


def exchange_fragments(client: Vm, server: Vm) -> None:
    flow = Connection(client, server, "udp")
    for sender, receiver, packet in ((client, server, flow.build_packet(True, payload=bytes(2000))),
                                     (server, client, flow.build_packet(False, payload=bytes(2000))),
                                     (client, server, Connection(client, server).build_packet(True, SYN, bytes(2000)))):
        for fragment in build_fragments(packet, 1376, next(FRAGMENT_IDS)):
            assert_delivered(sender, receiver, fragment)


def test_every_kind_of_packet_passes_throughout_the_upgrade(start_cluster: Callable[..., Cluster],
                                                            previous_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    client_group_id, server_group_id = (tenant.create_security_group() for _ in range(2))
    tenant.create_rule(client_group_id, protocol="icmp", port_range_min=EXTENDED_ECHO_REPLY)
    tenant.create_rule(server_group_id, protocol="icmp", port_range_min=EXTENDED_ECHO_REQUEST)
    for protocol in "tcp", "udp":
        tenant.create_rule(server_group_id, protocol=protocol, port_range_min=80, port_range_max=80)
    pairs = []
    steps: list[list[str]] = [[], [*cluster.get_node_names("etcd", "relay", "controller"), "switch-1"], ["switch-0"]]
    for upgraded_names in steps:
        if upgraded_names:
            cluster.build_directory = BUILD_DIRECTORY
            cluster.run_command("node", "restart", *upgraded_names)
        if upgraded_names == steps[-1]:
            wait_until_upgraded(cluster)
        pairs += [(tenant.create_vm(index, [client_group_id]), tenant.create_vm(1 - index, [server_group_id]))
                  for index in range(2)]
        for client, server in pairs:
            exchange_icmp(client, server)
            exchange_fragments(client, server)
        for name, reason in itertools.product(("switch-0", "switch-1"), ("malformed_tunnel", "authentication_failed")):
            assert not cluster.fetch_metrics(name).get(f'epochwall_switch_drops_total{{reason="{reason}"}}'), name


def test_a_cut_off_switch_keeps_its_connections_and_starts_to_encrypt(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(4, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    connections = [open_replicated_connection(tenant, index) for index in (1, 3)]
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("etcd", "relay", "controller", "switch")[:-1])
    private_network.cut_links(cluster, ["switch-0"], cluster.get_node_names("relay"))
    with capture_tunnel() as capture:
        connections[0].assert_flowing()
        assert all(datagram.has_previous_format for datagram in capture.read_datagrams())
        with Traffic(connections) as traffic:
            cluster.run_command("node", "restart", "switch-3")
            cluster.run_command("upgrade", "finish")
            wait_until_upgraded(cluster)
            tenant.create_vm(1, [])
        assert traffic.count_lost_packets() == 0

        connections[0].assert_flowing()
        capture.read_datagrams()
        cluster.restart_nodes("switch-1", wipe=True)
        for connection in connections:
            connection.wait_until_flowing()
        datagrams = capture.read_datagrams()
    assert datagrams and not any(datagram.has_previous_format for datagram in datagrams)


@known_issue
def test_a_switch_that_hears_nobody_sends_no_cleartext_after_the_upgrade(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], previous_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    connection = open_replicated_connection(Tenant(cluster), 1)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("etcd", "relay", "controller"), "switch-0")
    connection.assert_flowing()
    private_network.cut_links(cluster, cluster.get_node_names("relay") + ["switch-1"], ["switch-0"], one_way=True)
    cluster.run_command("node", "restart", "switch-1")
    cluster.run_command("upgrade", "finish")
    wait_until_upgraded(cluster)
    with capture_tunnel() as capture:
        def capture_packets() -> list[CapturedDatagram]:
            connection.client.send(connection.build_packet(True))
            return [datagram for datagram in capture.read_datagrams() if datagram.has_packet]

        datagrams = wait_until(capture_packets, "switch-0 sends a packet")
    check_promise(not any(datagram.has_previous_format for datagram in datagrams), "the packet is not encrypted")
