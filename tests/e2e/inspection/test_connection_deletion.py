"""DELETE /v1/connections and `delete-connections`."""

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant
from support.waiting import wait_until


def delete_connections(tenant: Tenant, *arguments: object) -> tuple[int, int]:
    result = Cli(tenant.cluster, tenant.api.token).run_json("delete-connections", *arguments)
    return result["initiator_count"], result["responder_count"]


def open_connection(tenant: Tenant, server_host_index: int = 1) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(server_host_index, [group_id])).open()


@pytest.mark.parametrize("server_host_index", [0, 1])
def test_only_the_projects_matching_connections_are_deleted(tenant: Tenant, server_host_index: int) -> None:
    deleted = open_connection(tenant, server_host_index)
    kept = Connection(deleted.client, deleted.server, dst_port=81).open()
    foreign = open_connection(Tenant(tenant.cluster))
    assert delete_connections(tenant, "--l4-port", 80) == (1, 1)
    deleted.assert_blocked()
    kept.assert_flowing()
    deleted.open().assert_flowing()
    assert delete_connections(tenant, "--all") == (2, 2)
    kept.assert_blocked()
    foreign.assert_flowing()


def test_host_filter_deletes_the_other_end_too(tenant: Tenant) -> None:
    kept = open_connection(tenant)
    deleted = Connection(kept.server, kept.client).open()
    assert delete_connections(tenant, "--host", "host-1") == (1, 1)
    deleted.assert_blocked()
    kept.assert_flowing()


def test_deleting_a_blocked_udp_flow_lets_it_open_in_reverse(tenant: Tenant) -> None:
    server_group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group_id, protocol="udp")
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group_id])
    flow = Connection(client, server, "udp", 500, 500).open()
    tenant.delete_rule(rule_id)
    flow.assert_blocked()
    assert delete_connections(tenant, "--blocked") == (1, 1)
    Connection(server, client, "udp", 500, 500).open().assert_flowing()


def test_a_flow_that_both_ends_hold_as_initiator_is_counted_once(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    group_id = tenant.create_open_security_group()
    flow = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp").open()
    with tenant.cluster.keep_paused("switch-0"):
        assert tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"] == 1
    wait_until(lambda: not tenant.api.call("GET", "/v1/connections")["unanswered_hosts"], "both switches answer")
    tenant.cluster.wait_until_healthy("switch-0", "switch-1")
    flow.wait_until_flowing()  # The server sends first, and so gets an initiator's entry.
    assert tenant.api.call("GET", "/v1/connections")["count"] == 1
    assert delete_connections(tenant, "--all") == (1, 1)


def test_invalid_requests_delete_nothing(tenant: Tenant) -> None:
    connection = open_connection(tenant)
    for query in ("", "?all=false", "?all=true&protocol=tcp", "?port=", "?l4-port=80", "?all=true&dry_run=true"):
        assert tenant.api.request("DELETE", f"/v1/connections{query}").status in (400, 404)
    assert tenant.cluster.admin.request("DELETE", "/v1/connections?all=true").status == 400
    assert Tenant(tenant.cluster).api.request("DELETE", f"/v1/connections?port={connection.client.id}").status == 404
    assert "--all" in Cli(tenant.cluster, tenant.api.token).run_failing(2, "delete-connections").stderr
    connection.assert_flowing()


def test_unreachable_host_is_reported_and_a_wipe_revives_nothing(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)
    cluster.wait_until_replicated()
    cluster.kill_nodes("switch-1")
    assert "host-1" in Cli(cluster, tenant.api.token).run_failing(3, "delete-connections", "--all").stderr
    cluster.start_nodes("switch-1")
    cluster.wait_until_switches_recovered()
    wait_until(lambda: all(host["reachable"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]),
               "the controller has heard from every host")
    assert delete_connections(tenant, "--all") == (0, 1)
    cluster.wait_until_replicated()
    cluster.restart_nodes("switch-0", "switch-1", wipe=True)
    cluster.wait_until_switches_recovered()
    connection.assert_blocked()


def test_migration_during_a_deletion_makes_the_result_incomplete(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)
    with ThreadPoolExecutor(1) as pool, cluster.keep_paused("switch-1"):
        deletion = pool.submit(Cli(cluster, tenant.api.token).run_failing, 3, "delete-connections", "--all")
        wait_until(lambda: tenant.api.call("GET", "/v1/connections?host_id=host-0")["count"] == 0,
                   "the deletion has reached the client's host")
        cluster.admin.call("PUT", f"/v2.0/ports/{connection.server.id}", {"port": {"binding:host_id": "host-2"}})
    # On a slow machine the paused host times out first.
    assert re.search(r"host-2 \(a port is migrating|host-1 \(no answer", deletion.result().stderr)


def test_holder_that_was_down_during_a_deletion_revives_nothing(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)
    cluster.wait_until_replicated()
    cluster.kill_nodes("switch-3")
    assert delete_connections(tenant, "--all") == (1, 1)
    cluster.kill_nodes("switch-0", "switch-1")
    cluster.wipe_nodes("switch-0", "switch-1")
    cluster.start_nodes("switch-3")
    cluster.start_nodes("switch-0", "switch-1")
    cluster.wait_until_switches_recovered()
    connection.assert_blocked()
