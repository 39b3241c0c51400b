"""Bursts of port edits in a large tenant, which relays do not send to every host at once."""

import socket
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant, Vm

LARGE_PORT_COUNT = 1100
BURST_PORT_COUNT = 40


def test_a_port_created_in_a_burst_gets_its_first_packet(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, _ = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    tenant.api.call("POST", "/v2.0/ports?fields=id", {"ports": [{"network_id": tenant.network_id}] * LARGE_PORT_COUNT})
    tenant.api.wait_until_enforced()
    cluster.wait_until_switches_recovered()
    vm_link = cluster.get_node("switch-1")["vm_link"]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link_socket:
        link_socket.bind((vm_link.split(":")[0], 0))
        for _ in range(BURST_PORT_COUNT):
            port = cluster.admin.create_resource("port", **{
                "project_id": tenant.api.project_id, "network_id": tenant.network_id, "security_groups": [group_id],
                "binding:host_id": "host-1", "binding:profile": {"udp_address": "%s:%d" % link_socket.getsockname()}})
            Connection(client, Vm(port, link_socket, vm_link)).open()
