"""A query's answer covers every acknowledged edit and every entry, or it says what it lacks."""

import ipaddress
import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import Json, get_path
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.routers import RoutedConnection, Router, add_network
from support.vm import Tenant
from support.waiting import wait_until


def open_connection(tenant: Tenant) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()


def run_dry_run(tenant: Tenant, method: str, path: str, body: Json) -> Json:
    return tenant.api.call("POST", "/v1/transactions?dry_run=true",
                           {"operations": [{"method": method, "path": path, "body": body}]})


def test_deletion_of_blocked_connections_sees_the_large_edit_before_it(tenant: Tenant) -> None:
    connection = open_connection(tenant)
    blocklist_id = tenant.api.create_resource("address_group", name="blocklist")["id"]
    tenant.create_rule(connection.server.port["security_groups"][0], action="deny", priority=1,
                       remote_address_group_id=blocklist_id)
    addresses = [str(ipaddress.ip_address("11.0.0.0") + 7 * index) for index in range(100_000)]
    for operation in ("add_addresses", "remove_addresses") * 3:
        tenant.api.wait_until_enforced()
        tenant.api.call("PUT", f"/v2.0/address-groups/{blocklist_id}/{operation}?fields=id",
                        {"addresses": [connection.client.address, *addresses]})
        if operation == "remove_addresses":
            assert tenant.api.call("DELETE", "/v1/connections?blocked=true")["initiator_count"] == 0
    connection.wait_until_flowing()


def test_scans_name_a_host_that_is_restoring(private_network: PrivateNetwork,
                                             start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)
    cluster.wait_until_replicated()
    failure = {"host_id": "host-0", "reason": "it is restoring connections"}
    with private_network.partition(cluster, ["switch-0"], ["switch-1", "switch-2"]):
        cluster.kill_nodes("switch-0")
        cluster.wipe_nodes("switch-0")
        cluster.run_command("node", "start", "--no-wait", "switch-0", "--state-dir", cluster.directory)
        wait_until(lambda: failure in tenant.api.call("GET", "/v1/connections")["unanswered_hosts"],
                   "the listing names the restoring host")
        result = run_dry_run(tenant, "PUT", get_path("port", connection.server.id), {"port": {"admin_state_up": False}})
        assert failure in result["unanswered_hosts"] and result["host_count"] == 2
    cluster.wait_until_switches_recovered()
    result = tenant.api.call("GET", "/v1/connections")
    assert (result["count"], result["unanswered_hosts"]) == (1, [])


def test_deletion_is_incomplete_while_a_port_is_unbound(tenant: Tenant, cli: Cli) -> None:
    connection = open_connection(tenant)
    other_network = tenant.api.create_resource("network", name="other")
    tenant.api.create_resource("port", network_id=other_network["id"])
    tenant.cluster.admin.update_resource("port", connection.server.id, **{"binding:host_id": ""})
    assert f"unbound port {connection.server.id}" in cli.run_failing(3, "delete-connections", "--all").stderr
    cli.run("delete-connections", "--network", "other")
    tenant.migrate_vm(connection.server, 1)
    cli.run("delete-connections", "--all")
    connection.assert_blocked()


def test_deletion_names_an_unbound_port_in_another_network(tenant: Tenant, cli: Cli) -> None:
    other = add_network(tenant, 1)
    router = Router(tenant, other)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), other.create_vm(1, [group_id])
    RoutedConnection(client, server).open()
    tenant.cluster.admin.update_resource("port", server.id, **{"binding:host_id": ""})
    router.detach_network(other)  # The connection would resume with the interface.
    for option, value in (("--port", client.id), ("--network", tenant.network_id)):
        assert f"unbound port {server.id}" in cli.run_failing(3, "delete-connections", option, value).stderr


def test_scans_cover_a_connection_with_one_unbound_end_and_name_one_with_two(tenant: Tenant) -> None:
    connection = open_connection(tenant)

    def scan() -> list[tuple[int, bool]]:
        listing = tenant.api.call("GET", "/v1/connections")
        dry_run = run_dry_run(tenant, "PUT", get_path("port", connection.server.id), {"port": {"security_groups": []}})
        return [(listing["count"], "unbound port" in str(listing["unanswered_hosts"])),
                (dry_run["denied_connection_count"], "unbound port" in str(dry_run["unanswered_hosts"]))]

    for vm, expected in ((connection.client, (1, False)), (connection.server, (0, True))):
        tenant.cluster.admin.update_resource("port", vm.id, **{"binding:host_id": ""})
        tenant.cluster.admin.wait_until_enforced()
        assert scan() == [expected] * 2


@pytest.mark.parametrize("edited_kind", ["rule", "port"])
def test_dry_run_does_not_undo_a_concurrent_edit(tenant: Tenant, edited_kind: str) -> None:
    old_group_id, new_group_id = tenant.create_security_group("old"), tenant.create_security_group("new")
    old_rule_id = tenant.create_rule(old_group_id, protocol="tcp", dst_port=80)
    tenant.create_rule(new_group_id, protocol="tcp", dst_port=80)
    connection = Connection(tenant.create_vm(0, [old_group_id]), tenant.create_vm(1, [old_group_id])).open()

    def build_rule_creation(dst_port: int) -> tuple[str, str, Json]:
        return "POST", "/v2.0/security-group-rules", {"security_group_rule": {
            "security_group_id": old_group_id, "direction": "ingress", "protocol": "tcp",
            "port_range_min": dst_port, "port_range_max": dst_port}}

    def build_port_update(**fields: object) -> tuple[str, str, Json]:
        return "PUT", get_path("port", connection.server.id), {"port": fields}

    # Neither operation cuts the connection, in either order.
    tried, committed = {
        "rule": (build_rule_creation(9999), build_rule_creation(80)),
        "port": (build_port_update(allowed_address_pairs=[{"ip_address": "10.0.9.9"}]),
                 build_port_update(security_groups=[new_group_id]))}[edited_kind]
    with ThreadPoolExecutor() as executor, tenant.cluster.keep_paused("switch-0"):
        dry_run = executor.submit(run_dry_run, tenant, *tried)
        time.sleep(0.1)  # The switch then gets the query and the edit together.
        tenant.api.run_transaction(("DELETE", get_path("security_group_rule", old_rule_id), None), committed)
        time.sleep(0.1)
    assert dry_run.result()["denied_connection_count"] == 0


def test_deletion_names_an_unbound_port_whose_former_host_was_deleted(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    # With both ends on host-0, no other host can report an unacknowledged deletion instead.
    group_id = tenant.create_open_security_group()
    vms = [tenant.create_vm(0, [group_id]) for _ in range(2)]
    Connection(vms[0], vms[1]).open()
    cluster.wait_until_switches_recovered()
    cluster.wait_until_replicated()
    for vm in vms:
        cluster.admin.update_resource("port", vm.id, **{"binding:host_id": ""})
    cluster.admin.call("DELETE", "/v1/hosts/host-0")
    failures = tenant.api.call("DELETE", "/v1/connections?all=true")["unanswered_hosts"]
    assert any(f"unbound port {vm.id}" in failure["reason"] for failure in failures for vm in vms)


def test_paused_switch_runs_no_deletion_after_its_response(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    connection = open_connection(tenant)
    with cluster.keep_paused("switch-0", "switch-1"):
        assert len(tenant.api.call("DELETE", "/v1/connections?all=true")["unanswered_hosts"]) == 2
    wait_until(lambda: not tenant.api.call("GET", "/v1/connections")["unanswered_hosts"], "both switches answer")
    assert tenant.api.call("GET", "/v1/connections")["count"] == 1
    connection.wait_until_flowing()


def test_scans_name_the_new_host_of_a_port_that_migrates_meanwhile(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    port_id = open_connection(tenant).server.id
    host_ids = itertools.cycle(["host-2", "host-1"])

    def is_migration_reported(method: str, parameter: str) -> bool:
        with ThreadPoolExecutor(1) as pool:
            scan = pool.submit(tenant.api.call, method, f"/v1/connections?{parameter}")
            for _ in range(3):
                cluster.admin.update_resource("port", port_id, **{"binding:host_id": next(host_ids)})
        return any(host["reason"] == "a port is migrating to it" for host in scan.result()["unanswered_hosts"])

    wait_until(lambda: is_migration_reported("GET", "limit=0"), "a listing overlaps a migration")
    wait_until(lambda: is_migration_reported("DELETE", "all=true"), "a deletion overlaps a migration")


def test_repeated_parameter_is_refused(tenant: Tenant) -> None:
    connection = open_connection(tenant)
    for method, path in (("GET", "/v1/connections?l4_port=22&l4_port=80"), ("GET", "/v1/history?limit=1&limit=2"),
                         ("DELETE", "/v1/connections?l4_port=22&l4_port=80")):
        assert tenant.api.request(method, path).status == 400
    connection.assert_flowing()


def test_drops_name_a_silent_former_host(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    client, server = (tenant.create_vm(index, []) for index in (0, 1))
    Connection(client, server).assert_refused()
    wait_until(lambda: tenant.api.call("GET", "/v1/drops")["counts"], "the refusal is counted")
    neighbour = Tenant(cluster)
    neighbour.api.delete_resource("port", neighbour.create_vm(2, []).id)
    tenant.api.delete_resource("port", client.id)
    tenant.api.wait_until_enforced()
    with cluster.keep_paused("switch-0"), cluster.keep_paused("switch-2"):
        drops = tenant.api.call("GET", "/v1/drops")
    assert [host["host_id"] for host in drops["unanswered_hosts"]] == ["host-0"]
