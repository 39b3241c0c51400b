"""Frames reach whichever socket the kernel selects for a port's udp_address."""

import socket
import subprocess
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.packets import build_udp
from support.vm import Tenant, assert_delivered


def test_socket_that_is_bound_to_the_loopback_device_receives(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    assert not tenant.api.call("GET", "/v1/drops")["counts"]


def assert_delivered_through_nat(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group])
    server = tenant.create_vm(1, [group], None, **{"binding:profile": {"udp_address": "127.0.0.1:7000"}})
    rule = "ip daddr 127.0.0.1 udp dport 7000 dnat to %s:%d" % server.socket.getsockname()
    subprocess.run(["nft", f"table ip vm {{ chain output {{ type nat hook output priority -100; {rule}; }}; }}"],
                   check=True)
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))


def test_socket_behind_a_nat_rule_receives(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    assert_delivered_through_nat(Tenant(start_cluster(2)))


@known_issue
def test_a_frame_that_a_nat_rule_delivers_is_no_drop(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    assert_delivered_through_nat(tenant)
    time.sleep(2)  # A worker reports its counts after it has sent.
    check_promise("no_device" not in tenant.api.call("GET", "/v1/drops")["counts"], "it counts as no_device")
