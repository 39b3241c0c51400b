"""Known issues of ICMP errors and fragments."""

import socket

from support.known_issues import check_promise, known_issue
from support.packets import build_fragments, build_icmp, build_udp
from support.vm import Tenant, send_until_delivered

DESTINATION_UNREACHABLE, INFORMATION_REQUEST, INFORMATION_REPLY = 3, 15, 16


@known_issue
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
    check_promise(client.is_received(reply_error, 2), "reply_error was dropped")


@known_issue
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
        check_promise(server.is_received(last_fragment, 2), "last_fragment was dropped")
