"""status, project, token, host, relay and port, and how the CLI finds and fails over between controllers."""

import json
from collections.abc import Callable
from pathlib import Path

from support.api import Json
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.programs import run_epochwall
from support.vm import Tenant
from support.waiting import wait_until


def get_status(cluster: Cluster) -> Json:
    return json.loads(cluster.run_command("status", "--json", check=False).stdout)


def wait_for_problem(cluster: Cluster, node: str, kind: str) -> None:
    wait_until(lambda: any((problem["node"], problem["kind"]) == (node, kind)
                           for problem in get_status(cluster)["problems"]), f"status reports {kind} for {node}")


def test_projects_and_tokens(cluster: Cluster) -> None:
    operator = Cli(cluster)
    project = Cli(cluster, operator.run("project", "create", "shop").strip())
    assert [entry["name"] for entry in project.run_json("project", "list")["projects"]] == ["shop"]
    assert "shop" in operator.run("project", "list")
    project.run_failing(1, "project", "create", "other")
    project.run_failing(1, "status")
    project.run_failing(1, "host", "list")

    second = project.run_json("token", "create", "--expires-in", 3600)
    assert second["id"] in project.run("token", "list")
    project.run("token", "revoke", second["id"])
    Cli(cluster, second["token"]).run_failing(1, "rule", "list")

    project.run("token", "create")
    rotated = Cli(cluster, project.run("token", "rotate").strip())
    project.run_failing(1, "rule", "list")
    assert len(rotated.run_json("token", "list")["tokens"]) == 1
    operator.run("token", "rotate", "--project", "shop")
    rotated.run_failing(1, "rule", "list")

    operator.run("project", "delete", "shop")
    assert "shop" not in operator.run("project", "list")


def test_credentials_come_from_directory_or_environment(cluster: Cluster, tenant: Tenant, tmp_path: Path) -> None:
    assert "host-0" in run_epochwall("host", "list", "--state-dir", cluster.directory).stdout
    environment = cluster.get_environment(tenant.api.token)
    del environment["EPOCHWALL_STATE_DIR"]
    assert str(tenant.api.project_id) in run_epochwall("project", "list", environment=environment).stdout
    (tmp_path / "token").write_text(f"\ufeff{tenant.api.token}\r\n")
    assert len(Cli(cluster).run_json("project", "list", "--token-file", tmp_path / "token")["projects"]) == 1

    unconfigured = run_epochwall("project", "list", check=False)
    assert unconfigured.returncode == 2 and "source DIR/openrc" in unconfigured.stderr
    empty_token = run_epochwall("host", "list", check=False, environment={**cluster.get_environment(), "OS_TOKEN": ""})
    assert empty_token.returncode == 2


def test_draining_and_migration_keep_connections(cluster: Cluster, tenant: Tenant) -> None:
    operator = Cli(cluster)
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(3, [group_id], name="moving")).open()
    assert "still has 1 port" in operator.run("host", "drain", "host-3")
    assert "up,draining" in operator.run("host", "list")
    assert "moving" in operator.run("port", "list", "--host", "host-3")
    operator.run_failing(1, "host", "remove", "host-3")

    operator.run("port", "migrate", "moving", "host-2", "--wait")
    connection.server.vm_link = cluster.get_node("switch-2")["vm_link"]
    connection.wait_until_flowing()
    assert operator.run_json("port", "list", "--host", "host-3") == {"ports": []}
    operator.run("host", "drain", "host-3", "--undo")
    assert "draining" not in operator.run("host", "list")


def test_hosts_and_relays_are_removed_and_added(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    operator = Cli(cluster)
    host = operator.run_json("host", "list")["hosts"][1]
    operator.run("host", "remove", host["host_id"])
    assert host["host_id"] not in operator.run("host", "list")
    operator.run("host", "add", host["host_id"], "--tunnel-address", host["tunnel_address"])
    relay = operator.run_json("relay", "list")["relays"][-1]
    operator.run("relay", "remove", relay["name"], "--wait")
    assert relay["name"] not in operator.run("relay", "list")
    operator.run("relay", "add", relay["name"], "--address", relay["address"], "--wait")
    wait_until(lambda: not get_status(cluster)["problems"], "the cluster is healthy")
    assert len(get_status(cluster)["relays"]) == 3


def test_status_leads_with_problems_and_commands_fail_over(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    operator = Cli(cluster)
    wait_until(lambda: not get_status(cluster)["problems"], "the cluster is healthy")
    assert operator.run("status").startswith("OK: no problems.\n")

    cluster.kill_nodes("switch-2", "relay-1", "etcd-1", "controller-0")
    operator.run("project", "create", "after-failover")
    wait_for_problem(cluster, "host-2", "unreachable")
    wait_for_problem(cluster, "etcd-1", "control_plane")
    text = operator.run_failing(1, "status").stdout
    for expected in ("controller is unreachable", "relay-1: relay is unreachable", "host-2: is down or cut off"):
        assert expected in text.partition("\n\n")[0]
    assert "it lacks host-2" in cluster.run_command("connections").stderr

    cluster.kill_nodes("etcd-2")
    wait_for_problem(cluster, "cluster", "quorum")
    cluster.kill_nodes("controller-1", "controller-2")
    assert "no controller completed" in operator.run_failing(3, "project", "list", "--timeout", 0.2).stderr
    operator.run_failing(4, "wait", 1, "--timeout", 0.2)
