"""trace, connections, drops and rule hit counters."""

import json
import os
import select
import subprocess
from dataclasses import dataclass

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant, Vm
from support.waiting import wait_until


@dataclass
class Service:
    """A client on host 0 that may reach TCP port 80 of a server on host 1."""

    tenant: Tenant
    cli: Cli
    client: Vm
    server: Vm
    group_id: str
    rule_id: str


def create_service(tenant: Tenant) -> Service:
    group_id = tenant.create_security_group("web")
    rule_id = tenant.create_rule(group_id, protocol="tcp", dst_port=80)
    return Service(tenant, Cli(tenant.cluster, tenant.api.token), tenant.create_vm(0, [group_id], name="client"),
                   tenant.create_vm(1, [group_id], name="server"), group_id, rule_id)


@pytest.fixture
def service(tenant: Tenant) -> Service:
    return create_service(tenant)


def test_trace_shows_both_hosts_and_the_deciding_rules(service: Service) -> None:
    trace = service.cli.run_json("trace", "client", "server", "--dst-port", 80)
    assert [(host["host_id"], host["drop_reason"], host["verdict"]["ingress_rule_id"]) for host in trace["hosts"]] == [
        ("host-0", None, service.rule_id), ("host-1", None, service.rule_id)]
    text = service.cli.run("trace", service.client.id, service.server.address, "--dst-port", 80)
    assert text.count(f"ingress rule {service.rule_id} in web: allow ingress IPv4 tcp 80 from anywhere") == 2
    assert service.cli.run("connections", "--count") == "0\n"


def test_trace_names_why_a_packet_is_dropped(service: Service) -> None:
    def trace_source(*arguments: object) -> tuple[str, str]:
        host = service.cli.run_json("trace", "client", *arguments)["hosts"][0]
        return host["drop_reason"], host["verdict"]["reason"]

    assert trace_source("server", "--dst-port", 81) == ("policy_denied", "no_ingress_rule")
    assert trace_source(service.server.address6, "--protocol", "icmp") == ("policy_denied", "no_ingress_rule")
    assert trace_source("10.0.99.99", "--dst-port", 80) == ("no_route", "port_missing")
    assert trace_source("server", "--dst-port", 80, "--src-ip", "10.0.99.99")[0] == "spoofed_source"
    assert "requires dst_port" in service.cli.run_failing(1, "trace", "client", "server").stderr


def test_trace_explains_a_missing_port_or_router(service: Service) -> None:
    assert "port_missing (no bound port" in service.cli.run("trace", "client", "10.0.99.99", "--dst-port", 80)
    assert "no floating IP" in service.cli.run("trace", "192.0.2.1", "server", "--dst-port", 80)


def test_connections_prints_a_rule_id_that_other_commands_accept(service: Service) -> None:
    Connection(service.client, service.server).open()
    rule_id = service.cli.run("connections").splitlines()[1].split()[-2]
    assert service.cli.run("connections", "--count", "--rule", rule_id) == "1\n"


def test_history_takes_a_name_and_refuses_an_unknown_one(service: Service) -> None:
    for name, resource_id in (("server", service.server.id), ("web", service.group_id)):
        history = service.cli.run_json("history", "--resource", name)["history"]
        assert history and history == service.cli.run_json("history", "--resource", resource_id)["history"]
    assert "'missing'" in service.cli.run_failing(1, "history", "--resource", "missing").stderr
    service.tenant.create_security_group("server")
    assert "use an ID" in service.cli.run_failing(1, "history", "--resource", "server").stderr
    operator = Cli(service.tenant.cluster)
    assert operator.run_json("history", "--resource", "host-0")["history"]
    assert not operator.run_json("history", "--resource", "host-0", "--before", 1)["history"]


def test_history_names_an_interface_by_its_address(tenant: Tenant, cli: Cli) -> None:
    router_id = tenant.api.call("POST", "/v2.0/routers", {"router": {}})["router"]["id"]
    subnet = tenant.api.call("GET", "/v2.0/subnets?ip_version=4")["subnets"][0]
    for action in ("add", "remove"):
        tenant.api.call("PUT", f"/v2.0/routers/{router_id}/{action}_router_interface", {"subnet_id": subnet["id"]})
    assert f"({subnet['gateway_ip']})" in cli.run("history", "--limit", 1)


def test_trace_finds_the_connection_of_a_reply(service: Service) -> None:
    connection = Connection(service.client, service.server).open()
    text = service.cli.run("trace", "server", "client", "--src-port", 80, "--dst-port", connection.src_port)
    assert text.count(": passes") == 2 and text.count("belongs to tcp") == 2


def test_connections_are_listed_counted_and_filtered(service: Service) -> None:
    udp_rule_id = service.tenant.create_rule(service.group_id, protocol="udp", ethertype="IPv6")
    tcp = [Connection(service.client, service.server).open() for _ in range(3)]
    Connection(service.server, service.client, "udp", 53, ipv6=True).open()

    listed = service.cli.run_json("connections", "--protocol", "tcp")["connections"]
    assert {entry["source"]["l4_port"] for entry in listed} == {connection.src_port for connection in tcp}
    assert {(entry["admission"]["ingress_rule_id"], entry["destination"]["port_name"]) for entry in listed} == {
        (service.rule_id, "server")}
    for filters, count in [((), 4), (("--l4-port", 53), 1), (("--address", "fd00::/64"), 1), (("--port", "client"), 4),
                           (("--rule", udp_rule_id), 1), (("--host", "host-0"), 3), (("--network", "network"), 4),
                           (("--blocked",), 0)]:
        assert service.cli.run("connections", "--count", *filters) == f"{count}\n", filters

    service.tenant.delete_rule(service.rule_id)
    text = service.cli.run("connections", "--blocked", "--limit", 2)
    assert text.count("deleted") == 2 and text.endswith("3 connections, 3 blocked; 2 shown (see --limit).\n")


def test_listing_fills_its_limit_from_one_crowded_host(service: Service) -> None:
    for _ in range(1500):
        Connection(service.client, service.server).open()
    assert len(service.cli.run_json("connections", "--limit", 1400)["connections"]) == 1400


def test_a_project_that_floods_queries_is_throttled_alone(cluster: Cluster, service: Service) -> None:
    for _ in range(500):
        Connection(service.client, service.server).open()
    neighbour = Tenant(cluster)
    wait_until(lambda: service.tenant.api.request("GET", "/v1/connections?limit=500").status == 429,
               "the project is throttled", timeout=120, interval=0)
    assert neighbour.api.request("GET", "/v1/connections").status == 200
    assert service.cli.run("connections", "--count") == "500\n"


def test_rule_hits_count_connections(service: Service) -> None:
    deny_id = service.tenant.create_rule(service.group_id, protocol="tcp", dst_port=23, action="deny")
    for _ in range(2):
        Connection(service.client, service.server).open().assert_flowing()
    Connection(service.client, service.server, dst_port=23).assert_refused()
    rules = service.cli.run_json("rule", "list", "web", "--hits")["security_group_rules"]
    hit_counts = {rule["id"]: rule["hit_count"] for rule in rules}
    assert (hit_counts[service.rule_id], hit_counts[deny_id]) == (2, 1)
    assert service.cli.run("rule", "list", "--hits").split()[:4] == ["ID", "GROUP", "HITS", "RULE"]


def test_drops_are_counted_by_reason(service: Service) -> None:
    assert service.cli.run("drops") == "No drops.\n"
    Connection(service.client, service.server, dst_port=81).assert_refused()
    result = service.cli.run_json("drops", "--reason", "policy_denied")
    assert result["counts"] == {"policy_denied": 1}
    assert [drop["destination"]["l4_port"] for drop in result["drops"]] == [81]
    assert f"{service.server.address}:81 (server)" in service.cli.run("drops")
    assert "policy_denied" in service.cli.run_failing(1, "drops", "--reason", "denied").stderr


def test_following_prints_each_drop_once(cluster: Cluster, service: Service) -> None:
    with subprocess.Popen([cluster.build_directory / "bin/epochwall", "drops", "--follow", "--json"], bufsize=0,
                          stdout=subprocess.PIPE, env={**os.environ, **cluster.get_environment(service.cli.token)}
                          ) as process:
        try:
            assert process.stdout
            for dst_port in (81, 82, 83):
                Connection(service.client, service.server, dst_port=dst_port).assert_refused()
                assert select.select([process.stdout], [], [], 30)[0]
                assert json.loads(process.stdout.readline())["destination"]["l4_port"] == dst_port
        finally:
            process.terminate()


def test_a_project_sees_only_its_own_data(cluster: Cluster, service: Service) -> None:
    Connection(service.client, service.server).open()
    Connection(service.client, service.server, dst_port=81).assert_refused()
    # The same hosts, names and addresses.
    neighbour = create_service(Tenant(cluster))
    assert neighbour.cli.run_json("connections")["count"] == 0
    assert neighbour.cli.run("drops") == "No drops.\n"
    project = service.tenant.api.project_id
    for path in (f"connections?port={service.client.id}", f"connections?rule={service.rule_id}",
                 f"connections?project_id={project}", f"drops?project_id={project}", f"rule-hits?project_id={project}",
                 f"trace?port={service.client.id}&destination=server&dst_port=80",
                 f"trace?port=client&destination={service.server.id}&dst_port=80"):
        assert neighbour.tenant.api.request("GET", f"/v1/{path}").status == 404, path
    assert neighbour.tenant.api.request("GET", "/v1/rule-hits").body["hit_counts"] == {}
    assert neighbour.tenant.api.request("GET", "/v1/status").status == 403

    operator = Cli(cluster)
    assert operator.run("connections", "--count", "--project", project) == "1\n"
    assert "use an ID" in operator.run_failing(1, "trace", "client", "server", "--dst-port", 80).stderr
    assert ": passes" in operator.run("trace", "client", "server", "--dst-port", 80, "--project", project)


def test_the_icmp_filter_matches_both_families(service: Service) -> None:
    for ethertype in ("IPv4", "IPv6"):
        service.tenant.create_rule(service.group_id, protocol="icmp", ethertype=ethertype)
        Connection(service.client, service.server, "icmp", ipv6=ethertype == "IPv6").open()
    assert [service.cli.run("connections", "--count", "--protocol", protocol).strip()
            for protocol in ("icmp", "icmpv6")] == ["2", "1"]
