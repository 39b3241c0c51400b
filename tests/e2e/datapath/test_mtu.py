"""Networks whose MTU is not 1,400."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant, assert_dropped

IPV6_TCP_HEADER_SIZE = 60


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(3, "--underlay-mtu", 9000)


def request_mtu(tenant: Tenant, mtu: int) -> int:
    return tenant.api.request("PUT", f"/v2.0/networks/{tenant.network_id}", {"network": {"mtu": mtu}}).status


def assert_mtu(connection: Connection, mtu: int) -> None:
    for from_client in False, True:
        connection.assert_delivered(from_client, payload=os.urandom(mtu - IPV6_TCP_HEADER_SIZE))
    assert_dropped(connection.client, connection.server,
                   connection.build_packet(True, payload=bytes(mtu - IPV6_TCP_HEADER_SIZE + 1)))
    [too_big] = connection.client.receive_all()
    assert int.from_bytes(too_big.data[44:48], "big") == mtu


def test_each_network_carries_packets_up_to_its_mtu(cluster: Cluster, tmp_path: Path) -> None:
    connections = []
    for mtu in 8900, 1280:
        tenant = Tenant(cluster)
        assert tenant.api.call("GET", f"/v2.0/networks/{tenant.network_id}")["network"]["mtu"] == 8900
        assert [request_mtu(tenant, value) for value in (8901, 1279, mtu)] == [400, 400, 200]
        group_id = tenant.create_open_security_group()
        client, *servers = (tenant.create_vm(index, [group_id]) for index in (0, 0, 1))
        assert [request_mtu(tenant, value) for value in (1400, mtu)] == [409, 200]
        connections += [(Connection(client, server, ipv6=True).open(), mtu) for server in servers]
    for connection, mtu in connections:
        assert_mtu(connection, mtu)

    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    cluster.run_command("node", "restart", "switch-0")
    for connection, mtu in connections:
        assert_mtu(connection, mtu)


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
                    reason="attaching a port needs root and /dev/net/tun")
def test_a_device_gets_its_networks_mtu(tenant: Tenant, attach_vm: AttachVm, tmp_path: Path) -> None:
    client, server = (attach_vm(index, [tenant.create_open_security_group()]) for index in (0, 1))
    assert "mtu 8900" in client.run("ip", "link", "show", client.device).stdout
    for options in ("-M", "do", "-s", 8872), ("-s", 30000):
        client.run("ping", "-c", 1, "-W", 10, *options, server.address)
    contents = os.urandom(5_000_000)
    (tmp_path / "file").write_bytes(contents)
    server.start_server(80, "python3", "-m", "http.server", "--bind", "::", "--directory", tmp_path, 80)
    client.run("curl", "--noproxy", "*", "--max-time", 30, "-o", tmp_path / "copy", f"http://{server.address}/file")
    assert (tmp_path / "copy").read_bytes() == contents


def test_the_mtu_stays_1400_during_an_upgrade(start_cluster: Callable[..., Cluster],
                                              previous_build_directory: Path) -> None:
    cluster = start_cluster(1, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.start("--underlay-mtu", 9000)
    cluster.run_command("node", "restart", "--role", "controller")
    tenant = Tenant(cluster)
    assert [request_mtu(tenant, value) for value in (8900, 1400)] == [409, 200]
