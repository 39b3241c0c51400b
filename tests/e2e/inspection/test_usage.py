"""GET /v1/usage, `epochwall usage` and the switches' usage metrics."""

from collections.abc import Callable

from support.api import Json
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.qos import fetch_port_counts, fetch_usage
from support.traffic import Traffic
from support.vm import Tenant
from support.waiting import wait_until

# Of a Connection's UDP datagrams over IPv4.
PACKET_SIZE = 45


def open_udp_flow(tenant: Tenant) -> Connection:
    """The client has sent two datagrams, and the server one."""
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(index, [group_id], name=name) for index, name in enumerate(("client", "server")))
    connection = Connection(client, server, "udp")
    for from_client in (True, False, True):
        connection.assert_delivered(from_client)
    return connection


def build_counts(packet_count: int) -> dict[str, int]:
    return {"packets": packet_count, "bytes": packet_count * PACKET_SIZE, "limited_packets": 0, "limited_bytes": 0}


def test_the_api_the_command_and_the_metrics_agree(cluster: Cluster, tenant: Tenant, cli: Cli) -> None:
    connection = open_udp_flow(tenant)
    usage = cli.run_json("usage")
    (project,), (client, server) = usage["projects"], usage["ports"]
    assert (project["id"], project["egress"], project["ingress"]) == (tenant.api.project_id, *[build_counts(3)] * 2)
    assert client == {"id": connection.client.id, "name": "client", "number": connection.client.port_number,
                      "egress": build_counts(2), "ingress": build_counts(1)}
    assert cli.run("usage", "--port", "server").splitlines()[-1].split() == "server 1 45 0 2 90 0".split()
    assert cli.run_json("usage", "--host", "host-0")["projects"][0]["egress"] == build_counts(2)
    assert project in Cli(cluster).run_json("usage")["projects"]
    metrics = cluster.fetch_metrics("switch-1")
    for kind, item in (("project", project), ("port", server)):
        labels = f'{{direction="ingress",{kind}_number="{item["number"]}"}}'
        assert metrics[f"epochwall_switch_{kind}_bytes_total{labels}"] == 2 * PACKET_SIZE


def test_a_project_sees_only_its_own_usage(cluster: Cluster, tenant: Tenant) -> None:
    connection = open_udp_flow(tenant)
    neighbour = Tenant(cluster).api
    usage = fetch_usage(neighbour)
    assert not usage["ports"] and [item["egress"] for item in usage["projects"]] == [build_counts(0)]
    for query, status in ((f"port={connection.client.id}", 404), (f"project_id={tenant.api.project_id}", 404),
                          ("limit=0", 400), ("limit=1001", 400), ("marker=x", 400), ("since=1", 400)):
        assert neighbour.request("GET", f"/v1/usage?{query}").status == status, query


def test_pages_cover_every_port_and_project(cluster: Cluster, tenant: Tenant, cli: Cli) -> None:
    cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"port": -1}})
    tenant.api.call("POST", "/v2.0/ports", {"ports": [{"network_id": tenant.network_id}] * 1000})
    open_udp_flow(tenant)
    usage = cli.run_json("usage")
    assert len({port["id"] for port in usage["ports"]}) == len(usage["ports"]) == 1002
    assert [item["egress"]["packets"] for item in usage["ports"][-2:] + usage["projects"]] == [2, 1, 3]
    projects: list[Json] = []
    marker = 0
    while marker is not None:
        page = fetch_usage(cluster.admin, f"limit=1&marker={marker}")
        projects, marker = projects + page["projects"], page["next_marker"]
    assert projects == fetch_usage(cluster.admin)["projects"]
    assert {"operator", tenant.api.project_id} <= {project["id"] for project in projects}


def test_counts_survive_restarts_a_migration_and_a_deletion(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    connection = open_udp_flow(tenant)
    hit_counts = tenant.api.call("GET", "/v1/rule-hits")["hit_counts"]
    assert list(hit_counts.values()) == [1, 1]
    start_times = fetch_usage(tenant.api)["counting_since_unix_ns"]
    with Traffic([connection]) as traffic:
        cluster.run_command("node", "restart", "--role", "switch")
    assert traffic.count_lost_packets() == 0
    assert fetch_port_counts(tenant.api, connection.client.id, "egress") == build_counts(2 + traffic.sent_count // 2)
    assert fetch_usage(tenant.api)["counting_since_unix_ns"] == start_times

    tenant.migrate_vm(connection.client, 2)
    connection.assert_flowing()
    assert fetch_port_counts(tenant.api, connection.client.id, "egress") == build_counts(3 + traffic.sent_count // 2)
    tenant.api.delete_resource("port", connection.client.id)
    tenant.api.wait_until_enforced()
    cluster.restart_nodes(*cluster.get_node_names("switch", "controller"))
    cluster.wait_until_healthy(*cluster.get_node_names("switch"))
    wait_until(lambda: tenant.api.call("GET", "/v1/rule-hits")["hit_counts"] == hit_counts, "the rule hits are kept")
    usage = fetch_usage(tenant.api)
    assert [port["name"] for port in usage["ports"]] == ["server"]
    assert usage["projects"][0]["egress"] == usage["projects"][0]["ingress"] == build_counts(5 + traffic.sent_count)
