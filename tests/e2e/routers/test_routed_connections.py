"""Connections between two networks of a project, packet by packet, and the commands that inspect and restore them."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.routers import RoutedConnection, Router, add_network
from support.vm import Tenant

DEADLINE_SECONDS = 2


class Site:
    """A client in the tenant's first network, and a server in its second."""

    def __init__(self, tenant: Tenant) -> None:
        self.tenant, self.back = tenant, add_network(tenant, 1)
        self.group_id = tenant.create_open_security_group()
        self.router = Router(tenant, self.back)
        self.client = tenant.create_vm(0, [self.group_id])
        self.server = self.back.create_vm(1, [self.group_id], allowed_address_pairs=[{"ip_address": "172.16.0.0/12"}])

    def open_connections(self) -> list[RoutedConnection]:
        connections = [RoutedConnection(self.client, self.server, protocol, ipv6=ipv6)
                       for protocol, ipv6 in (("tcp", False), ("udp", True))]
        for connection in connections:
            connection.open()
        return connections

    def make_connection_by_route(self) -> RoutedConnection:
        connection = RoutedConnection(self.client, self.server)
        connection.addresses = self.client.address, "172.16.0.9"
        return connection


@pytest.fixture
def site(tenant: Tenant) -> Site:
    return Site(tenant)


def test_another_tenants_router_joins_nothing(cluster: Cluster, site: Site) -> None:
    other = Site(Tenant(cluster))
    connections, other_connections = site.open_connections(), other.open_connections()
    other.router.detach_network(other.back)
    for connection, other_connection in zip(connections, other_connections):
        assert connection.addresses == other_connection.addresses
        other_connection.assert_blocked()
        assert not site.client.receive_all() and not site.server.receive_all()
        connection.assert_flowing()


def test_dry_run_history_and_rollback_cover_an_interface(site: Site, cli: Cli) -> None:
    api, connections = site.tenant.api, site.open_connections()
    epoch = site.server.port["epoch"]
    operations = [{"method": method, "path": path, "body": body}
                  for method, path, body in site.router.list_interface_operations("remove", site.back)]
    assert api.call("POST", "/v1/transactions?dry_run=true", {"operations": operations})["denied_connection_count"] == 2
    site.router.detach_network(site.back)
    for connection in connections:
        connection.assert_blocked()
    assert cli.run_json("connections", "--blocked")["count"] == 2
    changes = api.call("GET", f"/v1/diff?from={epoch}")["changes"]
    assert sorted((change["type"], change["action"]) for change in changes) == [
        ("port", "delete"), ("port", "delete"), ("router", "update")]
    api.call("POST", "/v1/rollback", {"epoch": epoch})
    api.wait_until_enforced()
    for connection in connections:
        connection.assert_flowing()


def test_trace_follows_the_router(site: Site) -> None:
    def trace(destination: str, query: str = "dst_port=80") -> list[tuple[str, str | None, str]]:
        hosts = site.tenant.api.call("GET", f"/v1/trace?port={site.client.id}&destination={destination}&{query}")
        return [(host["host_id"], host["drop_reason"], host["verdict"]["reason"]) for host in hosts["hosts"]]

    assert trace(site.server.id) == [("host-0", None, "allowed"), ("host-1", None, "allowed")]
    assert trace("10.1.0.1", "protocol=icmp") == [("host-0", None, "answered_by_router")]
    site.router.detach_network(site.back)
    for address, query in (site.server.address, "dst_port=80"), ("10.1.0.1", "protocol=icmp"):
        assert trace(address, query) == [("host-0", "no_route", "port_missing")]
    refusal = site.tenant.api.request("GET", f"/v1/trace?port={site.client.id}&destination={site.server.id}&dst_port=1")
    assert refusal.status == 400 and "no router" in refusal.body["NeutronError"]["message"]


def test_network_filter_matches_either_end(site: Site, cli: Cli) -> None:
    for network in site.tenant, site.back:
        connection, _ = site.open_connections()
        assert cli.run_json("connections", "--network", network.network_id)["count"] == 2
        deleted = site.tenant.api.call("DELETE", f"/v1/connections?network={network.network_id}")
        assert (deleted["initiator_count"], deleted["responder_count"]) == (2, 2)
        connection.assert_blocked()


def test_export_and_apply_carry_routes(site: Site, cli: Cli, tmp_path: Path) -> None:
    without_route, with_route = tmp_path / "without.yaml", tmp_path / "with.yaml"
    without_route.write_text(cli.run("export"))
    site.make_connection_by_route().assert_refused()
    site.router.change_route("add", "172.16.0.0/16", site.server.address)
    with_route.write_text(cli.run("export"))
    connection = site.make_connection_by_route().open()
    assert cli.run_json("apply", "-f", with_route)["changes"] == []
    assert cli.run_json("apply", "-f", without_route, "--dry-run")["denied_connection_count"] == 1
    cli.run("apply", "-f", without_route, "--wait")
    connection.assert_blocked()
    cli.run("apply", "-f", with_route, "--wait")
    connection.assert_flowing()

    for text, exit_code, message in (
            ("routers: {missing: {routes: []}}", 2, "does not exist"),
            ("routers: {router: {routes: [{destination: 10.9.0.0/16, nexthop: x}]}}", 2, "not an IP address"),
            ("routers: {router: {routes: [{destination: 10.9.0.0/16, nexthop: 10.8.0.1}]}}", 1, "in no subnet")):
        without_route.write_text(text)
        assert message in cli.run_failing(exit_code, "apply", "-f", without_route).stderr
    connection.assert_flowing()


def test_gateway_ip_of_an_attached_subnet_cannot_be_cleared(site: Site) -> None:
    response = site.tenant.api.request("PUT", f"/v2.0/subnets/{site.back.subnet_id}", {"subnet": {"gateway_ip": None}})
    assert response.status == 409
    site.open_connections()


def test_faults_and_a_restore_keep_routed_connections(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(4)
    site = Site(Tenant(cluster))
    site.router.change_route("add", "172.16.0.0/16", site.server.address)
    cluster.wait_until_switches_recovered()
    connections = [*site.open_connections(), site.make_connection_by_route().open()]
    cluster.wait_until_replicated()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.restart_nodes("switch-1", wipe=True)
    for connection in connections:
        connection.wait_until_flowing()

    with cluster.keep_paused("switch-0", "switch-1"):
        site.tenant.api.update_resource("router", site.router.id, admin_state_up=False)
        for connection in connections:
            connection.client.send(connection.build_packet(True))
        time.sleep(DEADLINE_SECONDS)
    assert not site.server.receive_all()
    for connection in connections:
        connection.assert_blocked()

    cluster.run_command("restore", tmp_path / "backup")
    for connection in connections:
        connection.wait_until_flowing()
