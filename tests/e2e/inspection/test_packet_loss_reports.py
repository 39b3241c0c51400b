"""status, trace, drops and the metrics name the tunnel path or the device that loses packets."""

from collections.abc import Callable

import pytest

from support.api import Json
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.network import PrivateNetwork
from support.packets import build_udp
from support.vm import Tenant
from support.waiting import wait_until


def open_connection(tenant: Tenant) -> Connection:
    group = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()


def send_packets(connection: Connection, packet_count: int) -> None:
    for _ in range(packet_count):
        connection.client.send(connection.build_packet(from_client=True))


def list_problems(cluster: Cluster, kind: str) -> list[str]:
    return [problem["message"] for problem in cluster.admin.call("GET", "/v1/status")["problems"]
            if problem["kind"] == kind]


def fetch_drop_counts(tenant: Tenant) -> dict[str, int]:
    return tenant.api.call("GET", "/v1/drops")["counts"]


def fetch_peer_counts(cluster: Cluster) -> dict[tuple[str, str], Json]:
    return {(host["host_id"], peer["host_id"]): peer
            for host in cluster.admin.call("GET", "/v1/peers")["hosts"] for peer in host["peers"]}


def run_trace(tenant: Tenant, source_id: str, destination_id: str) -> str:
    return Cli(tenant.cluster, tenant.api.token).run("trace", source_id, destination_id, "--dst-port", 80)


def test_dropped_tunnel_is_named_and_its_loss_is_counted_across_restarts(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant, idle_tenant = Tenant(cluster), Tenant(cluster)
    idle_tenant.create_vm(0, [])
    connection = open_connection(tenant)
    path = "the tunnel from host-0 to host-1"

    with private_network.partition(cluster, ["switch-0"], ["switch-1"], one_way=True):
        trace = run_trace(tenant, connection.client.id, connection.server.id)
        assert "dropped, tunnel_loss" in trace and path in trace
        send_packets(connection, 100)
        wait_until(lambda: path in cluster.run_command("status", check=False).stdout, "status names the path")
        assert path in Cli(cluster, tenant.api.token).run("drops")
        assert Cli(cluster, idle_tenant.api.token).run("drops") == "No drops.\n"

    wait_until(lambda: fetch_drop_counts(tenant) == {"tunnel_loss": 100}, "the loss is counted")
    assert "to host-1  100 packets" in Cli(cluster, tenant.api.token).run("drops")
    assert cluster.fetch_metrics("switch-0")['epochwall_switch_peer_lost_packets_total{peer="host-1"}'] == 100
    wait_until(lambda: not list_problems(cluster, "tunnel_loss"), "the path is healthy")
    assert run_trace(tenant, connection.client.id, connection.server.id).count("passes") == 2

    cluster.restart_nodes("switch-0", "switch-1")
    cluster.wait_until_healthy("switch-0", "switch-1")
    wait_until(lambda: len(fetch_peer_counts(cluster)) == 2, "both switches answer")
    counts = fetch_peer_counts(cluster)
    assert counts["host-0", "host-1"]["sent_packets"] - counts["host-1", "host-0"]["received_packets"] == 100
    assert counts["host-1", "host-0"]["sent_packets"] == counts["host-0", "host-1"]["received_packets"] > 0
    assert tenant.api.send("GET", "/v1/peers").status == 403


def test_partial_loss_and_refused_sends_are_told_apart(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)

    private_network.drop_tunnel_packets(cluster, "switch-1", hook="input")
    send_packets(connection, 30)
    wait_until(lambda: fetch_drop_counts(tenant) == {"tunnel_loss": 30}, "the loss is counted")
    assert list_problems(cluster, "tunnel_loss") == ["the tunnel from host-0 to host-1 is losing packets"]
    assert "is losing packets" in run_trace(tenant, connection.client.id, connection.server.id)

    forwarded_count = cluster.fetch_metrics("switch-0")["epochwall_switch_forwarded_packets_total"]
    private_network.drop_tunnel_packets(cluster, "switch-1", hook="output")
    send_packets(connection, 20)
    wait_until(lambda: fetch_drop_counts(tenant) == {"tunnel_loss": 30, "send_failed": 20}, "the failures are counted")
    assert cluster.fetch_metrics("switch-0")["epochwall_switch_forwarded_packets_total"] == forwarded_count
    assert fetch_peer_counts(cluster)["host-0", "host-1"]["sent_packets"] == forwarded_count


def assert_missing_device_is_reported(tenant: Tenant, group: str, port_id: str, address: str,
                                      trace_outcome: str, trace_detail: str) -> None:
    """The port is on host 1."""
    cluster = tenant.cluster
    client = tenant.create_vm(0, [group])
    assert trace_outcome in run_trace(tenant, client.id, port_id)
    assert f"the source port's {trace_detail}" in run_trace(tenant, port_id, client.id)
    delivered_count = cluster.fetch_metrics("switch-1")["epochwall_switch_delivered_packets_total"]
    for _ in range(5):
        client.send(build_udp(client.address, address, 1000, 53))
    wait_until(lambda: fetch_drop_counts(tenant).get("no_device") == 5, "the drops are counted")
    assert tenant.api.call("GET", "/v1/drops")["drops"][-1]["destination"]["port_id"] == port_id
    assert any(port_id in message for message in list_problems(cluster, "no_device"))
    assert cluster.fetch_metrics("switch-1")["epochwall_switch_delivered_packets_total"] == delivered_count

    tenant.api.delete_resource("port", port_id)
    wait_until(lambda: not list_problems(cluster, "no_device"), "the problem ends with the port")


def test_closed_udp_address_is_named(tenant: Tenant) -> None:
    if "sock_diag is unavailable" in tenant.cluster.read_log("switch-1"):
        pytest.skip("the kernel has no udp_diag")
    group = tenant.create_open_security_group()
    server = tenant.create_vm(1, [group])
    server.socket.close()
    assert_missing_device_is_reported(tenant, group, server.id, server.address, "delivery is unknown",
                                      "udp_address has no known socket")


@pytest.mark.parametrize("command", ["delete {}", "set {} down"])
def test_lost_tun_device_is_named(tenant: Tenant, attach_vm: AttachVm, command: str) -> None:
    group = tenant.create_open_security_group()
    server = attach_vm(1, [group])
    assert not list_problems(tenant.cluster, "no_device")
    server.run("ip", "link", *command.format(server.device).split())
    assert server.id in Cli(tenant.cluster).run_failing(1, "status").stdout
    assert_missing_device_is_reported(tenant, group, server.id, server.address, "dropped, no_device",
                                      "device is missing")


def test_a_projects_drops_include_frames_to_a_ports_previous_host(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    previous_vm_link = client.vm_link
    tenant.migrate_vm(client, 1)
    client.vm_link = previous_vm_link
    for _ in range(10):
        client.send(build_udp(client.address, server.address, 1000, 53))
    wait_until(lambda: tenant.api.call("GET", "/v1/drops")["counts"] == {"unknown_port": 10}, "the frames are counted")
