"""A removed host's usage and rule hits stay in the sums, and an answer names what was lost with it."""

from collections.abc import Callable
from pathlib import Path

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection
from support.flow_logs import create_log, search_flows, wait_for_flows
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until


def open_flow_and_empty_first_host(tenant: Tenant) -> Connection:
    create_log(tenant.api)
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp")
    for from_client in (True, False, True):
        connection.assert_delivered(from_client)
    wait_for_flows(tenant.api, 1, event="open")
    tenant.migrate_vm(connection.client, 2)
    return connection


def fetch_counts(tenant: Tenant) -> Json:
    usage, hits = (tenant.api.call("GET", path) for path in ("/v1/usage", "/v1/rule-hits"))
    return {"projects": usage["projects"], "ports": usage["ports"], "hits": hits["hit_counts"],
            "operator_projects": tenant.cluster.admin.call("GET", "/v1/usage")["projects"],
            "unanswered_hosts": usage["unanswered_hosts"] + hits["unanswered_hosts"]}


def list_unanswered_hosts(answer: Json) -> list[str]:
    return [host["host_id"] for host in answer["unanswered_hosts"]]


def test_counts_outlive_their_host_and_are_added_once(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    connection = open_flow_and_empty_first_host(tenant)
    counts = fetch_counts(tenant)
    assert counts["ports"][0]["egress"]["packets"] == 2 and counts["hits"] and not counts["unanswered_hosts"]
    host = cluster.admin.call("GET", "/v1/hosts/host-0")["host"]

    cluster.admin.call("DELETE", "/v1/hosts/host-0")
    assert fetch_counts(tenant) == counts
    assert tenant.api.call("GET", "/v1/usage?host_id=host-0")["projects"][0]["egress"]["packets"] == 2
    for api in (tenant.api, cluster.admin):
        assert list_unanswered_hosts(search_flows(api)) == ["host-0"]
    assert not list_unanswered_hosts(search_flows(tenant.api, since="2999-01-01T00:00:00Z"))
    assert not list_unanswered_hosts(search_flows(neighbour.api))

    # Its switch still has the same counts.
    cluster.admin.call("POST", "/v1/hosts", {"host": {name: host[name] for name in ("host_id", "tunnel_address")}})
    wait_until(lambda: len(search_flows(tenant.api, event="open")["flows"]) == 1, "its records are back")
    tenant.migrate_vm(connection.client, 0)
    assert fetch_counts(tenant) == counts
    tenant.migrate_vm(connection.client, 2)
    cluster.run_command("node", "remove", "switch-0")
    assert fetch_counts(tenant) == counts


def test_answers_name_a_host_that_was_removed_while_it_was_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    open_flow_and_empty_first_host(tenant)
    cluster.kill_nodes("switch-0")
    cluster.admin.call("DELETE", "/v1/hosts/host-0")
    for path in ("/v1/usage", "/v1/rule-hits", "/v1/flows"):
        assert list_unanswered_hosts(tenant.api.call("GET", path)) == ["host-0"], path
        assert not list_unanswered_hosts(neighbour.api.call("GET", path)), path


def test_a_new_switch_with_a_removed_hosts_name_does_not_hide_its_losses(start_cluster: Callable[..., Cluster]) -> None:
    def add_switch_with_port() -> None:
        cluster.run_command("node", "add", "switch", "--host-id", "compute-1")
        cluster.admin.update_resource("port", vm.id, **{"binding:host_id": "compute-1"})
        cluster.admin.wait_until_enforced()
        cluster.wait_until_switches_recovered()

    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    vm = tenant.create_vm(0, [])
    add_switch_with_port()
    tenant.migrate_vm(vm, 0)
    cluster.kill_nodes("compute-1")
    cluster.run_command("node", "remove", "compute-1")
    add_switch_with_port()
    for path in ("/v1/usage", "/v1/rule-hits", "/v1/flows"):
        [host] = tenant.api.call("GET", path)["unanswered_hosts"]
        assert host["host_id"] == "compute-1" and "it was removed" in host["reason"], path


def test_a_host_of_0_4_0_that_is_registered_again_counts_its_rule_hits_once(
        start_cluster: Callable[..., Cluster], release_0_4_0_directory: Path) -> None:
    cluster = start_cluster(4, build_directory=release_0_4_0_directory)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp").open()
    tenant.migrate_vm(connection.client, 2)
    expected_counts = tenant.api.call("GET", "/v1/rule-hits")["hit_counts"]
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("etcd", "relay", "controller"))
    cluster.run_command("host", "remove", "host-0")
    cluster.run_command("up")
    cluster.run_command("node", "restart", "--role", "switch")
    tenant.migrate_vm(connection.client, 0)
    assert tenant.api.call("GET", "/v1/rule-hits")["hit_counts"] == expected_counts
