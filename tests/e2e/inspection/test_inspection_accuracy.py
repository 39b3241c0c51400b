"""trace, dry runs and counters agree with what happens to the packets."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.api import get_path
from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.packets import ACK, RST
from support.vm import Tenant, Vm
from support.waiting import wait_until


def trace_packet(tenant: Tenant, source: Vm, destination: str, parameters: str) -> set[str]:
    """Return the drop reasons."""
    trace = tenant.api.call("GET", f"/v1/trace?port={source.id}&destination={destination}&{parameters}")
    assert not trace["unanswered_hosts"]
    return {host["drop_reason"] for host in trace["hosts"]} - {None}


def create_client_and_server(tenant: Tenant, server_host_index: int = 1) -> tuple[Vm, Vm]:
    return (tenant.create_vm(0, [tenant.create_security_group()]),
            tenant.create_vm(server_host_index, [tenant.create_open_security_group()]))


def delete_entry_on_host_0(tenant: Tenant) -> None:
    """Leave the project's only connection with just its entry on host 1."""
    with tenant.cluster.keep_paused("switch-1"):
        deletion = tenant.api.call("DELETE", "/v1/connections?all=true")
    assert deletion["initiator_count"] == 1
    wait_until(lambda: not tenant.api.call("GET", "/v1/connections")["unanswered_hosts"], "both switches answer")
    tenant.cluster.wait_until_healthy("switch-0", "switch-1")


@pytest.mark.parametrize("server_host_index", [0, 1])
@pytest.mark.parametrize(("ipv6", "reply_type"), [(False, 0), (True, 129)])
def test_trace_passes_only_the_reply_to_a_ping(tenant: Tenant, server_host_index: int, ipv6: bool,
                                               reply_type: int) -> None:
    client, server = create_client_and_server(tenant, server_host_index)
    ping = Connection(client, server, "icmp", ipv6=ipv6).open()
    reply = f"protocol=icmp&icmp_type={reply_type}&src_port={ping.src_port}"
    assert not trace_packet(tenant, server, ping.addresses[0], reply)
    assert trace_packet(tenant, client, ping.addresses[1], reply) == {"no_connection"}
    error = f"/v1/trace?port={client.id}&destination={ping.addresses[1]}&protocol=icmp&icmp_type=3"
    assert tenant.api.request("GET", error).status == 400


def test_trace_on_the_tuple_of_a_reset_connection_is_a_new_one(tenant: Tenant) -> None:
    connection = Connection(*create_client_and_server(tenant)).open()
    reply = f"src_port=80&dst_port={connection.src_port}"
    connection.assert_flowing()
    assert not trace_packet(tenant, connection.server, connection.client.address, reply)
    connection.assert_delivered(False, RST | ACK)
    connection.reverse().assert_refused()
    assert trace_packet(tenant, connection.server, connection.client.address, reply) == {"policy_denied"}


def test_trace_follows_a_connection_whose_address_has_a_new_owner(tenant: Tenant) -> None:
    address = "10.0.9.9"
    client = tenant.create_vm(0, [tenant.create_security_group()])
    router = tenant.create_vm(1, [tenant.create_open_security_group()],
                              allowed_address_pairs=[{"ip_address": "10.0.9.0/24"}])
    connection = Connection(client, router)
    connection.addresses = client.address, address
    connection.open()
    tenant.create_vm(1, [], address)
    connection.assert_flowing()
    trace = tenant.api.call(
        "GET", f"/v1/trace?port={client.id}&destination={address}&src_port={connection.src_port}&dst_port=80")
    assert [(host["drop_reason"], bool(host["connection"])) for host in trace["hosts"]] == [(None, True)] * 2


def test_dry_run_counts_the_connections_of_a_port_that_it_unbinds(tenant: Tenant) -> None:
    connection = Connection(*create_client_and_server(tenant)).open()
    for vm, host_id, expected_count in ((connection.client, "", 1), (connection.server, "", 1),
                                        (connection.server, "host-0", 0)):
        result = tenant.cluster.admin.call("POST", "/v1/transactions?dry_run=true", {"operations": [
            {"method": "PUT", "path": get_path("port", vm.id), "body": {"port": {"binding:host_id": host_id}}}]})
        assert (result["denied_connection_count"], result["unanswered_hosts"]) == (expected_count, [])


def test_counters_outlive_the_projects_last_port_on_a_host(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    client, server = create_client_and_server(tenant)
    tenant.create_rule(server.port["security_groups"][0], protocol="tcp", dst_port=22, action="deny", priority=1)

    def fetch_counters() -> tuple[dict[str, int], list[int]]:
        return (tenant.api.call("GET", "/v1/drops")["counts"],
                sorted(tenant.api.call("GET", "/v1/rule-hits")["hit_counts"].values()))

    assert fetch_counters() == ({}, [])
    tenant.migrate_vm(client, 2)
    Connection(client, server).open()
    Connection(client, server, dst_port=22).assert_refused()
    expected = ({"policy_denied": 1}, [1, 1, 2])
    wait_until(lambda: fetch_counters() == expected, "the refusal is counted")
    for host_index in (0, 1):
        tenant.migrate_vm(client, host_index)
        assert fetch_counters() == expected
    tenant.api.delete_resource("port", client.id)
    assert fetch_counters() == expected
    assert len(tenant.api.call("GET", "/v1/drops?host_id=host-2")["drops"]) == 1
    cluster.restart_nodes(*cluster.get_node_names("controller"))
    wait_until(lambda: fetch_counters() == expected, "the new controller has found the counters")


def fetch_project_counters(tenant: Tenant) -> tuple[dict[str, int], int, list[int]]:
    """Return the drop counts, the number of drop samples and the hit counts."""
    drops, hits = (tenant.cluster.admin.call("GET", f"/v1/{path}?project_id={tenant.api.project_id}")
                   for path in ("drops", "rule-hits"))
    assert not drops["unanswered_hosts"] and not hits["unanswered_hosts"]
    return drops["counts"], len(drops["drops"]), sorted(hits["hit_counts"].values())


def leave_counters_on_host_0(tenant: Tenant) -> None:
    client, server = create_client_and_server(tenant, 0)
    Connection(client, server).open().reverse().assert_refused()
    for vm in client, server:
        tenant.api.delete_resource("port", vm.id)
    tenant.api.wait_until_enforced()


def test_counters_of_a_former_host_survive_a_restore(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    leave_counters_on_host_0(tenant)
    counters = fetch_project_counters(tenant)
    assert counters[:2] == ({"policy_denied": 1}, 1) and counters[2]
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    tenant.create_vm(1, [])
    assert fetch_project_counters(tenant) == counters
    tenant.create_vm(0, [])
    assert fetch_project_counters(tenant) == counters


def test_a_project_with_a_departed_ones_number_gets_none_of_its_counters(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    source, cluster = start_cluster(1), start_cluster(1)
    imported, departed = Tenant(source), Tenant(cluster)  # Each is its cluster's first project.
    create_client_and_server(imported, 0)  # Its rules get the same numbers too.
    for port in imported.api.call("GET", "/v2.0/ports")["ports"]:
        imported.api.delete_resource("port", port["id"])
    source.run_command("backup", tmp_path / "backup")
    leave_counters_on_host_0(departed)
    cluster.run_command("restore", tmp_path / "backup", "--other-cluster")
    cluster.start()
    cluster.admin.wait_until_enforced()
    imported.cluster = cluster
    assert fetch_project_counters(imported) == ({}, 0, [])
    assert not cluster.admin.call("GET", "/v1/drops")["drops"]
    imported.create_vm(0, [])
    assert fetch_project_counters(imported) == ({}, 0, [])


def test_an_idle_connection_without_its_initiators_entry_is_listed(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    client, server = create_client_and_server(tenant)
    connection = Connection(client, server).open()
    delete_entry_on_host_0(tenant)
    Connection(client, server).open()  # Both ends have this one.
    assert tenant.api.call("GET", "/v1/connections")["count"] == 2
    assert tenant.api.call("GET", f"/v1/connections?l4_port={connection.src_port}")["count"] == 1
    dry_run = tenant.api.call("POST", "/v1/transactions?dry_run=true", {"operations": [
        {"method": "PUT", "path": get_path("port", server.id), "body": {"port": {"security_groups": []}}}]})
    assert dry_run["denied_connection_count"] == 2
    connection.wait_until_flowing()
    assert tenant.api.call("GET", "/v1/connections")["count"] == 2


def test_a_listing_names_a_host_that_its_peer_cannot_ask(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    Connection(*create_client_and_server(tenant)).open()
    delete_entry_on_host_0(tenant)
    with private_network.partition(cluster, ["switch-0"], ["switch-1"]):
        listing = tenant.api.call("GET", "/v1/connections")
    assert [host["host_id"] for host in listing["unanswered_hosts"]] == ["host-0"]
    listing = tenant.api.call("GET", "/v1/connections")
    assert (listing["count"], listing["unanswered_hosts"]) == (1, [])


@pytest.mark.parametrize("is_report_lost", [False, pytest.param(True, marks=known_issue)])
def test_a_delivered_datagram_is_no_drop_at_the_quota(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], is_report_lost: bool) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    flow = Connection(*create_client_and_server(tenant), "udp").open()
    delete_entry_on_host_0(tenant)
    Connection(flow.client, flow.server, "udp").open()
    cluster.admin.call("PUT", f"/v2.0/quotas/{tenant.api.project_id}", {"quota": {"connections_per_host": 1}})
    cluster.admin.wait_until_enforced()
    partition = private_network.partition(cluster, ["switch-1"], ["switch-0"], one_way=True)
    with partition if is_report_lost else contextlib.nullcontext():
        flow.assert_delivered(from_client=True)
        for _ in range(30 if is_report_lost else 4):  # A datagram without a report is counted within 3.25 s.
            time.sleep(1)
            check_promise("quota_exceeded" not in tenant.api.call("GET", "/v1/drops")["counts"], "a drop is counted")
