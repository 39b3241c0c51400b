"""The known issues of `connections` and `drops`."""

import socket
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.programs import BUILD_DIRECTORY
from support.tunnel import capture_tunnel
from support.vm import Tenant, assert_delivered
from support.waiting import wait_until


def open_connection(tenant: Tenant, protocol: str) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), protocol).open()


@pytest.mark.parametrize("protocol, payload_size", [("tcp", 17), ("icmp", 17), ("icmp", 1372)])
def test_duplicates_hide_no_tunnel_loss(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], protocol: str,
        payload_size: int) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    connection = open_connection(tenant, protocol)
    packet = connection.build_packet(from_client=True, payload=b"x" * payload_size)
    with capture_tunnel() as capture:
        assert_delivered(connection.client, connection.server, packet)
        [datagram] = [each for each in capture.read_datagrams() if each.has_packet]
    with private_network.partition(cluster, ["switch-0"], ["switch-1"], one_way=True):
        for _ in range(10):
            connection.client.send(packet)
        time.sleep(0.5)
    with socket.socket(type=socket.SOCK_DGRAM) as duplicator:
        duplicator.bind((datagram.source_address, 0))
        for _ in range(10):
            duplicator.sendto(datagram.data, datagram.receiver)
    time.sleep(5)
    assert tenant.api.call("GET", "/v1/drops")["counts"].get("tunnel_loss") == 10
    assert cluster.fetch_metrics("switch-1")['epochwall_switch_drops_total{reason="replayed"}'] == 10
    assert not connection.server.receive_all()


def test_a_vms_repeated_replies_are_no_tunnel_loss(tenant: Tenant) -> None:
    connection = open_connection(tenant, "udp")
    packet = connection.build_packet(from_client=False)
    for _ in range(20):
        assert_delivered(connection.server, connection.client, packet)
    time.sleep(5)
    assert "tunnel_loss" not in tenant.api.call("GET", "/v1/drops")["counts"]


@known_issue
def test_counters_of_ports_from_the_previous_release_survive_a_restore(
        start_cluster: Callable[..., Cluster], release_0_2_0_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(2, build_directory=release_0_2_0_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])
    cluster.stop()
    cluster.build_directory = BUILD_DIRECTORY
    cluster.start()
    cluster.wait_until_switches_recovered()
    Connection(client, server, "udp").assert_refused()
    for vm in client, server:
        tenant.api.delete_resource("port", vm.id)
    tenant.api.wait_until_enforced()
    wait_until(lambda: "policy_denied" in tenant.api.call("GET", "/v1/drops")["counts"], "the refusal is counted")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    tenant.create_vm(1, [])
    drops = tenant.api.call("GET", "/v1/drops")
    assert not drops["unanswered_hosts"]
    check_promise("policy_denied" in drops["counts"], "the restore erased the policy_denied count")

    cluster.run_command("backup", tmp_path / "second")
    cluster.run_command("restore", tmp_path / "second")
    tenant.create_vm(0, [])
    assert tenant.api.call("GET", "/v1/drops")["counts"]["policy_denied"] == drops["counts"]["policy_denied"]
