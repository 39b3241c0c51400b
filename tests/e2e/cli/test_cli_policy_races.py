"""apply and export beside other clients, lagging hosts and quotas."""

import ipaddress
import itertools
import json
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.large_group import create_large_group
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until

OVERSIZED_RULE_COUNT = 5001  # One more than a transaction holds.


def write_policy(path: Path, **sections: Any) -> Path:
    path.write_text(json.dumps(sections))
    return path


def make_deny_rules(first_address: str, count: int) -> list[dict[str, Any]]:
    return [{"action": "deny", "remote_ip": str(ipaddress.ip_address(first_address) + index)} for index in range(count)]


def test_export_prints_only_committed_policies(cli: Cli, tmp_path: Path) -> None:
    paths = [write_policy(tmp_path / f"{port}.json", address_groups={"peers": {"addresses": [prefix]}},
                          security_groups={"web": {"rules": [
                              {"protocol": "tcp", "dst_port": port, "remote_address_group": "peers"}]}})
             for prefix, port in (("10.0.0.0/16", 443), ("10.0.9.0/24", 22))]
    expected_exports = set()
    for path in paths:
        cli.run("apply", "-f", path)
        expected_exports.add(cli.run("export"))
    stop_event = threading.Event()

    def alternate_policies() -> None:
        while not stop_event.is_set():
            for path in paths:
                cli.run("apply", "-f", path)

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(alternate_policies)
        try:
            exports = {cli.run("export") for _ in range(200)}
        finally:
            stop_event.set()
        writer.result()
    assert exports <= expected_exports


@pytest.mark.parametrize("group_exists", [False, True])
def test_concurrent_applies_leave_one_of_the_files(cluster: Cluster, tmp_path: Path, group_exists: bool) -> None:
    paths = [write_policy(tmp_path / f"{index}.json",
                          security_groups={"web": {"rules": make_deny_rules(f"10.0.0.{index}", 1)}})
             for index in range(4)]
    for _ in range(10):
        project = cluster.admin.create_project()
        cli = Cli(cluster, project.token)
        if group_exists:
            project.create_resource("security_group", name="web", default_rules=False)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda path: cli.run("apply", "-f", path), paths))
        groups = project.call("GET", "/v2.0/security-groups?name=web")["security_groups"]
        assert [len(group["security_group_rules"]) for group in groups] == [1]


@pytest.mark.parametrize("case", ["repeated", "several_epochs", "deleted_rule"])
def test_wait_covers_earlier_epochs(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
                                    tmp_path: Path, case: str) -> None:
    cluster = start_cluster(2)
    tenant, operator = Tenant(cluster), Cli(cluster)
    group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(group_id)
    blocklist = cluster.admin.create_resource("address_group", name="blocklist", shared=True)
    cluster.admin.create_resource("address_group", name="obsolete", shared=True)
    tenant.create_rule(group_id, action="deny", priority=1, remote_address_group_id=blocklist["id"])
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    rules = make_deny_rules("11.0.0.0", OVERSIZED_RULE_COUNT if case == "several_epochs" else 0)
    path = write_policy(tmp_path / "policy.json", security_groups={"feed": {"rules": rules}},
                        address_groups={"blocklist": {"shared": True, "addresses": [connection.client.address]}})
    command: list[object] = (["rule", "delete", rule_id, "--if-exists"] if case == "deleted_rule"
                             else ["apply", "-f", path, "--prune"])

    with private_network.partition(cluster, ["switch-0", "switch-1"], cluster.get_node_names("relay")):
        if case != "several_epochs":
            operator.run(*command)
        result = operator.run_json(*command, "--wait")
        assert not connection.try_send(True)
    if case != "deleted_rule":
        assert result["enforcement"]["fenced_hosts"] == ["host-0", "host-1"]


def test_a_repeated_rollback_waits_for_the_first(private_network: PrivateNetwork,
                                                 start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    cli, denying_epoch = Cli(cluster, tenant.api.token), tenant.api.last_epoch
    tenant.create_rule(group_id)
    connection = Connection(client, server).open()
    with private_network.partition(cluster, ["switch-0", "switch-1"], cluster.get_node_names("relay")):
        cli.run("rollback", denying_epoch)
        result = cli.run_json("rollback", denying_epoch, "--wait")
        assert not connection.try_send(True)
    assert result["enforcement"]["fenced_hosts"] == ["host-0", "host-1"]


def test_a_repeated_migration_waits_for_the_first(private_network: PrivateNetwork,
                                                  start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    tenant.create_vm(0, [tenant.create_open_security_group()], name="moved")
    with private_network.partition(cluster, ["switch-0"], cluster.get_node_names("relay")):
        Cli(cluster).run("port", "migrate", "moved", "host-1")
        result = Cli(cluster).run_json("port", "migrate", "moved", "host-1", "--wait")
    assert result["enforcement"]["fenced_hosts"] == ["host-0"]


def test_a_repeated_migration_reads_a_piped_token_once(cluster: Cluster, tenant: Tenant, tmp_path: Path) -> None:
    vm = tenant.create_vm(0, [tenant.create_open_security_group()])
    pipe = tmp_path / "token"
    os.mkfifo(pipe)
    threading.Thread(target=pipe.write_text, args=[cluster.admin.token], daemon=True).start()
    assert "Epoch" in cluster.run_command("port", "migrate", vm.id, "host-0", "--wait", "--token-file", pipe,
                                          timeout=30).stdout


def test_steps_that_would_exceed_a_quota_are_refused_before_the_first(cli: Cli, tmp_path: Path) -> None:
    path = tmp_path / "policy.json"
    cli.run("apply", "-f", write_policy(path, security_groups={"web": {"rules": make_deny_rules("11.0.0.0", 4900)}}))
    expected_export = cli.run("export")
    write_policy(path, security_groups={"web": {"rules": make_deny_rules("12.0.0.0", 5500)}})
    error = cli.run_failing(1, "apply", "-f", path, "--in-steps").stderr
    assert cli.run("export").splitlines() == expected_export.splitlines()
    assert "rules_per_security_group reaches 10400" in error


def test_a_file_that_fits_exact_quotas_is_applied(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    def write_groups(filled_name: str, *empty_names: str) -> Path:
        counts = {name: int(name == filled_name) for name in sorted((filled_name, *empty_names))}
        return write_policy(
            tmp_path / "policy.json",
            address_groups={name: {"addresses": ["10.0.0.1"] * count} for name, count in counts.items()},
            security_groups={name: {"rules": make_deny_rules("10.0.0.1", count)} for name, count in counts.items()})

    cli.run("apply", "-f", write_groups("b", "a"))
    path = f"/v2.0/quotas/{tenant.api.call('GET', '/v2.0/quotas/tenant')['tenant']['tenant_id']}"
    usage = {name: quota["used"] for name, quota in tenant.api.call("GET", path + "/details")["quota"].items()}
    tenant.cluster.admin.call("PUT", path, {"quota": usage})
    for names in (("a", "b"), ("b", "a"), ("c", "d")):
        cli.run("apply", "-f", write_groups(*names), "--prune")
        rules = tenant.api.call("GET", f"/v2.0/security-groups?name={names[0]}")["security_groups"][0]
        assert len(rules["security_group_rules"]) == 1
    assert "Quota exceeded" in cli.run_failing(1, "apply", "-f", write_groups("c", "d", "e")).stderr


def test_a_refusal_after_the_first_step_exits_with_3(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    tenant.create_vm(0, [tenant.create_security_group("in-use")])
    path = write_policy(tmp_path / "policy.json",
                        security_groups={"feed": {"rules": make_deny_rules("11.0.0.0", OVERSIZED_RULE_COUNT)}})
    assert "steps committed" in cli.run_failing(3, "apply", "-f", path, "--prune").stderr


def test_apply_fills_the_group_that_an_interrupted_run_created(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    addresses = [str(ipaddress.IPv4Address((11 << 24) + index)) for index in range(110_000)]
    groups = {name: tenant.api.create_resource("address_group", name=name)["id"] for name in ("feed", "new")}
    rule_ids = [tenant.create_rule(tenant.create_security_group(name), remote_address_group_id=group_id)
                for name, group_id in groups.items()]
    path = write_policy(tmp_path / "policy.json", address_groups={name: {"addresses": addresses} for name in groups})
    assert "220000 addresses of existing groups" in cli.run_failing(1, "apply", "-f", path, "--in-steps").stderr
    tenant.api.delete_resource("security_group_rule", rule_ids[1])
    cli.run("apply", "-f", path)
    for group_id in groups.values():
        assert len(tenant.api.get_resource("address_group", group_id)["addresses"]) == len(addresses)


def test_prune_deletes_more_groups_than_one_transaction_holds(cli: Cli, tmp_path: Path) -> None:
    expected_export = cli.run("export")
    groups: dict[str, Any] = {f"group-{index}": {"rules": []} for index in range(OVERSIZED_RULE_COUNT)}
    cli.run("apply", "-f", write_policy(tmp_path / "policy.json", security_groups=groups))
    cli.run("apply", "-f", write_policy(tmp_path / "policy.json", security_groups={}), "--prune")
    assert cli.run("export") == expected_export


def test_export_ends_while_a_large_group_keeps_changing(tenant: Tenant, cli: Cli) -> None:
    addresses = map(str, ipaddress.ip_network("11.0.0.0/8").hosts())
    group = tenant.api.create_resource("address_group", addresses=list(itertools.islice(addresses, 100_000)))
    with ThreadPoolExecutor() as pool:
        export = pool.submit(cli.run, "export")
        while not export.done():
            tenant.api.call("PUT", f"/v2.0/address-groups/{group['id']}/add_addresses?fields=id",
                            {"addresses": [next(addresses)]})
    assert export.result().count("/32") > 100_000


def test_export_ends_while_address_groups_keep_being_deleted(tenant: Tenant, cli: Cli) -> None:
    for index in range(300):
        tenant.api.create_resource("address_group", name=f"kept-{index}", addresses=["11.0.0.1"])
    with ThreadPoolExecutor() as pool:
        newest = tenant.api.create_resource("address_group")
        export = pool.submit(cli.run, "export")
        while not export.done():
            previous, newest = newest, tenant.api.create_resource("address_group")
            tenant.api.call("DELETE", f"/v2.0/address-groups/{previous['id']}")
    assert export.result().count("11.0.0.1/32") == 300


def test_two_applies_prune_the_same_large_group(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    group_id = create_large_group(tenant)
    policy_file = tmp_path / "policy.yaml"
    policy_file.write_text("security_groups: {}\n")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda _: cli.run("apply", "-f", policy_file, "--prune"), range(2)))
    assert tenant.api.request("GET", f"/v2.0/security-groups/{group_id}").status == 404


def test_apply_reports_its_changes_if_another_client_finishes_its_deletion(
        tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    group_path = f"/v2.0/security-groups/{create_large_group(tenant)}"
    initial_group = tenant.api.call("GET", f"{group_path}?fields=epoch")
    path = write_policy(tmp_path / "policy.json", security_groups={"web": {"rules": make_deny_rules("10.0.0.1", 1)}})
    with ThreadPoolExecutor(5) as pool:
        result = pool.submit(cli.run_json, "apply", "-f", path, "--prune")
        wait_until(lambda: tenant.api.request("GET", f"{group_path}?fields=epoch").body != initial_group,
                   "the deletion has begun", interval=0.001)
        list(pool.map(lambda _: tenant.api.send("DELETE", group_path), range(4)))
    assert "10.0.0.1" in json.dumps(result.result()["changes"])
    assert result.result()["epoch"] == tenant.api.call("GET", "/v1/history?limit=1")["history"][0]["epoch"]
