"""README.md's known issues of `connections` and `drops`."""

import socket
import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.tunnel import read_tunnel_address
from support.vm import Tenant

ETH_P_IP = 0x0800
OUTER_HEADER_SIZE = 28


def open_connection(tenant: Tenant, protocol: str) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), protocol).open()


@pytest.mark.parametrize("protocol", ["tcp", pytest.param("icmp", marks=known_issue)])
def test_duplicates_hide_no_tunnel_loss(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], protocol: str) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    connection = open_connection(tenant, protocol)
    packet = connection.build_packet(from_client=True)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        capture.bind(("lo", ETH_P_IP))
        connection.client.send(packet)
        payloads = (capture.recv(65536)[OUTER_HEADER_SIZE:] for _ in range(10_000))
        datagram = next(payload for payload in payloads if payload[72:].startswith(packet))
    with (private_network.partition(cluster, ["switch-0"], ["switch-1"], one_way=True),
          socket.socket(type=socket.SOCK_DGRAM) as duplicator):
        duplicator.bind(("127.0.0.1", 0))
        for _ in range(10):
            connection.client.send(packet)
            duplicator.sendto(datagram, read_tunnel_address(cluster, "switch-1"))
        time.sleep(0.5)
    time.sleep(5)
    check_promise(tenant.api.call("GET", "/v1/drops")["counts"].get("tunnel_loss") == 10, "the loss is not counted")
