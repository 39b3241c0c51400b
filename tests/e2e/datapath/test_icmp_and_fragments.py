"""Packets that do not show their flow: ICMP replies, ICMP errors and later fragments."""

import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.packets import SYN, build_fragments, build_icmp, build_tcp, build_udp
from support.vm import Tenant, assert_delivered, send_until_delivered
from support.waiting import wait_until

DESTINATION_UNREACHABLE, INFORMATION_REQUEST, INFORMATION_REPLY = 3, 15, 16


def test_replies_to_a_denied_icmp_query_stay_blocked_after_a_wipe(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group, ethertype="IPv6", protocol="ipv6-icmp", port_range_min=144)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group])
    reply = build_icmp(server.address6, client.address6, 145, 0, 2 << 16, bytes(16))
    assert_delivered(client, server, build_icmp(client.address6, server.address6, 144, 0, 2 << 16, bytes(16)))
    assert_delivered(server, client, reply)
    cluster.wait_until_replicated()
    tenant.delete_rule(rule_id)
    time.sleep(2)  # The enforcement deadline.
    with ThreadPoolExecutor() as executor:
        for _ in range(3):
            restart = executor.submit(cluster.restart_nodes, "switch-1", wipe=True)
            while not restart.done():
                server.send(reply)
                time.sleep(0.001)
            restart.result()
            cluster.wait_until_replicated()
    reply_count = len(client.receive_all(1))
    assert reply_count == 0, f"{reply_count} replies of the denied flow were delivered"


def test_replies_to_a_denied_node_information_query_stay_blocked(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group, ethertype="IPv6", protocol="ipv6-icmp", port_range_min=139)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group])
    reply = build_icmp(server.address6, client.address6, 140, 0, 2 << 16, bytes(16))
    assert_delivered(client, server, build_icmp(client.address6, server.address6, 139, 1, 2 << 16, bytes(16)))
    assert_delivered(server, client, reply)
    cluster.wait_until_replicated()
    tenant.delete_rule(rule_id)
    time.sleep(2)  # The enforcement deadline.
    for _ in range(4):
        server.send(reply)
        time.sleep(0.1)
    reply_count = len(client.receive_all(2))
    assert reply_count == 0, f"{reply_count} replies of the denied flow were delivered"


def test_an_icmp_error_about_an_unsolicited_reply_is_delivered(tenant: Tenant) -> None:
    server_group = tenant.create_security_group()
    for icmp_type in (INFORMATION_REQUEST, INFORMATION_REPLY):
        tenant.create_rule(server_group, protocol="icmp", port_range_min=icmp_type)
    client, server = tenant.create_vm(0, [tenant.create_security_group()]), tenant.create_vm(1, [server_group])
    request = build_icmp(client.address, server.address, INFORMATION_REQUEST, rest_of_header=1 << 16)
    reply = build_icmp(client.address, server.address, INFORMATION_REPLY, rest_of_header=2 << 16)
    request_error, reply_error = (build_icmp(server.address, client.address, DESTINATION_UNREACHABLE, payload=packet)
                                  for packet in (request, reply))
    send_until_delivered(client, server, request)
    send_until_delivered(server, client, request_error)
    send_until_delivered(client, server, reply)
    server.send(reply_error)
    assert client.is_received(reply_error, 2), "reply_error was dropped"


def test_a_new_udp_address_keeps_fragments_in_progress(tenant: Tenant) -> None:
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    flow = client.address, server.address, 700, 80
    first_fragment, last_fragment = build_fragments(build_udp(*flow, bytes(2000)), 1200, identification=1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as new_socket, client.socket as old_socket:
        new_socket.bind((old_socket.getsockname()[0], 0))
        send_until_delivered(client, server, first_fragment)
        tenant.cluster.admin.update_resource(
            "port", client.id, **{"binding:profile": {"udp_address": "%s:%d" % new_socket.getsockname()}})
        tenant.cluster.admin.wait_until_enforced()
        client.socket = new_socket
        send_until_delivered(client, server, build_udp(*flow))
        client.send(last_fragment)
        assert server.is_received(last_fragment, 2), "last_fragment was dropped"


def test_a_restart_keeps_a_datagram_in_progress_among_complete_ones(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    datagram = build_udp(client.address, server.address, 700, 80, bytes(2000))
    send_until_delivered(client, server, build_udp(client.address, server.address, 700, 80))

    def send_datagrams(identifications: range) -> None:
        for identification in identifications:
            for fragment in build_fragments(datagram, 1200, identification):
                assert_delivered(client, server, fragment)

    def send_across_restart() -> bool:
        start_time = time.monotonic()
        first_fragment, last_fragment = build_fragments(datagram, 1200, identification=1)
        assert_delivered(client, server, first_fragment)
        send_datagrams(range(2, 130))
        cluster.run_command("node", "restart", "switch-0")
        send_datagrams(range(130, 131))
        client.send(last_fragment)
        is_within_timeout = time.monotonic() - start_time < 1.8
        assert server.is_received(last_fragment, 2.5) or not is_within_timeout, "last_fragment was dropped"
        return is_within_timeout

    wait_until(send_across_restart, "a restart ends within the fragments' timeout")


def test_the_fragments_of_a_syn_pass_across_a_restart(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id]) for index in (0, 1))
    syn = build_tcp(client.address, server.address, 700, 80, SYN, 100, 0, bytes(2000))
    first_fragment, last_fragment = build_fragments(syn, 1200, identification=1)
    send_until_delivered(client, server, first_fragment)
    assert_delivered(client, server, last_fragment)

    def send_across_restart() -> bool:
        start_time = time.monotonic()
        assert_delivered(client, server, first_fragment)
        cluster.run_command("node", "restart", "switch-0")
        client.send(last_fragment)
        is_within_timeout = time.monotonic() - start_time < 1.8
        assert server.is_received(last_fragment, 2.5) or not is_within_timeout, "last_fragment was dropped"
        return is_within_timeout

    wait_until(send_across_restart, "a restart ends within the fragments' timeout")
