"""apply, export, import, rule, history, diff, rollback and wait."""

import textwrap
from pathlib import Path

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.large_requests import create_in_bulk, make_rules
from support.programs import SHARED_DATA
from support.vm import Tenant

POLICY = """
address_groups:
  office:
    addresses: [10.0.0.0/24, 10.10.1.12/24, "fd00::/64"]
security_groups:
  client:
    rules:
      - direction: egress
  server:
    description: Web servers
    rules:
      - {protocol: tcp, dst_port: 80, remote_address_group: office}
      - {protocol: TCP, dst_port: "8000:8080", remote_group: client, ethertype: IPv4}
      - {protocol: icmp, icmp_type: 8, remote_ip: 10.0.3.7/16, description: ping}
      - {action: deny, priority: 10, remote_ip: 10.0.0.66}
"""


def write_policy(directory: Path, text: str) -> Path:
    path = directory / "policy.yaml"
    path.write_text(textwrap.dedent(text))
    return path


def find_group_id(tenant: Tenant, name: str) -> str:
    (group,) = tenant.api.call("GET", f"/v2.0/security-groups?name={name}")["security_groups"]
    return group["id"]


def open_connection(tenant: Tenant, dst_port: int = 80) -> Connection:
    client = tenant.create_vm(0, [find_group_id(tenant, "client")], name="client-1")
    server = tenant.create_vm(1, [find_group_id(tenant, "server")], name="server-1")
    return Connection(client, server, dst_port=dst_port).open()


def test_apply_is_one_epoch_and_idempotent(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    path = write_policy(tmp_path, POLICY)
    result = cli.run_json("apply", "-f", path, "--wait")
    rules = [rule for rule in cli.run_json("rule", "list")["security_group_rules"]
             if rule["security_group_id"] != find_group_id(tenant, "default")]
    assert len(rules) == 7
    assert {rule["epoch"] for rule in rules} == {result["epoch"]} == {result["enforcement"]["epoch"]}
    assert cli.run("apply", "-f", path) == "No changes.\n"
    assert cli.run_json("history")["history"][0]["epoch"] == result["epoch"]

    connection = open_connection(tenant)
    Connection(connection.client, connection.server, dst_port=81).assert_refused()
    Connection(connection.server, connection.client).assert_refused()


def test_apply_changes_only_what_differs(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    edited = POLICY.replace("10.10.1.12/24", "10.10.2.0/24").replace("8000:8080", "9000")
    assert cli.run("apply", "-f", write_policy(tmp_path, edited)).splitlines()[:-1] == [
        "~ address group office",
        "    - 10.10.1.0/24",
        "    + 10.10.2.0/24",
        "- rule in server: allow ingress IPv4 tcp 8000-8080 from group client",
        "+ rule in server: allow ingress IPv4 tcp 9000 from group client"]


def test_prune_deletes_groups_that_reference_each_other(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY.replace("- direction: egress", "- remote_group: server")))
    path = write_policy(tmp_path, "security_groups: {other: {rules: [{remote_group: server}]}}")
    refusal = cli.run_failing(2, "apply", "-f", path, "--prune")
    assert "names group 'server', which --prune would delete" in refusal.stderr
    cli.run("apply", "-f", write_policy(tmp_path, "security_groups: {other: {rules: []}}"), "--prune")
    groups = tenant.api.call("GET", "/v2.0/security-groups")["security_groups"]
    assert sorted(group["name"] for group in groups) == ["default", "other"]
    assert tenant.api.call("GET", "/v2.0/address-groups?shared=false")["address_groups"] == []


@pytest.mark.parametrize(("old", "new", "exit_code", "message"), [
    ("dst_port: 80,", "dst_port: 80000,", 2, "policy.yaml:12: security_groups.server.rules[0].dst_port: '80000'"),
    ("remote_group: client", "remote_group: nobody", 2, "policy.yaml:13: security_groups.server.rules[1]: remote_gr"),
    ("description: ping", "description: " + "x" * 300, 1, "policy.yaml:14: security_groups.server.rules[2]: Invalid"),
])
def test_invalid_file_names_the_line_and_changes_nothing(cli: Cli, tmp_path: Path, old: str, new: str, exit_code: int,
                                                         message: str) -> None:
    before = cli.run("export")
    path = write_policy(tmp_path, POLICY.replace(old, new))
    assert message in cli.run_failing(exit_code, "apply", "-f", path).stderr
    assert cli.run("export") == before


def test_dry_run_counts_cut_connections_and_commits_nothing(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    kept = open_connection(tenant, 8000)
    cut = [Connection(kept.client, kept.server).open() for _ in range(3)]
    path = write_policy(tmp_path, POLICY.replace("10.0.0.0/24, ", ""))

    result = cli.run_json("apply", "-f", path, "--dry-run")
    assert (result["denied_connection_count"], result["unanswered_hosts"]) == (3, [])
    assert {sample["source"]["l4_port"] for sample in result["sample"]} == {connection.src_port for connection in cut}
    text = cli.run("apply", "-f", path, "--dry-run")
    assert "- 10.0.0.0/24" in text and "would cut 3 live connections" in text and "(server-1)" in text
    assert tenant.api.request("POST", "/v1/transactions?dry_run=yes", {"operations": []}).status == 400
    cut[0].assert_flowing()

    cli.run("apply", "-f", path, "--wait")
    cut[0].assert_blocked()
    kept.assert_flowing()


def test_dry_run_covers_shared_groups(cluster: Cluster, tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    operator = Cli(cluster)
    shared = "address_groups: {partners: {shared: true, addresses: [%s]}}"
    operator.run("apply", "-f", write_policy(tmp_path, shared % "10.0.0.0/16"))
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    open_connection(tenant)

    # No switch holds the group before this edit.
    path = write_policy(tmp_path, POLICY.replace("remote_address_group: office", "remote_address_group: partners"))
    assert cli.run_json("apply", "-f", path, "--dry-run")["denied_connection_count"] == 0
    cli.run("apply", "-f", path, "--wait")
    path = write_policy(tmp_path, shared % "10.1.0.0/16")
    assert operator.run_json("apply", "-f", path, "--dry-run")["denied_connection_count"] == 1


def test_export_applies_to_another_project(cluster: Cluster, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    path = write_policy(tmp_path, cli.run("export"))
    assert cli.run("apply", "-f", path, "--prune") == "No changes.\n"
    other = cluster.admin.create_project("copy")
    Cli(cluster).run("apply", "-f", path, "--project", "copy")
    assert sorted(Cli(cluster, other.token).run("export").splitlines()) == sorted(path.read_text().splitlines())


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="../shared/data is absent")
@pytest.mark.parametrize(("arguments", "omission_count"), [
    (("aws", SHARED_DATA / "aws-security-groups/cloudmapper-demo.json"), 0),
    (("aws", SHARED_DATA / "aws-security-groups/batfish-hybrid-cloud.json"), 1),
    (("prefixes", SHARED_DATA / "cidr/amazon-ipv6.txt", "--name", "amazon"), 0),
])
def test_imported_files_apply(cli: Cli, tmp_path: Path, arguments: tuple[object, ...], omission_count: int) -> None:
    if omission_count:
        refusal = cli.cluster.run_command("import", *arguments, check=False)
        assert (refusal.returncode, refusal.stdout) == (1, "")
        arguments = (*arguments, "--allow-omissions")
    result = cli.cluster.run_command("import", *arguments)
    assert result.stdout.count("# Omitted: ") == omission_count
    assert result.stderr.count("is omitted") == omission_count
    path = write_policy(tmp_path, result.stdout)
    assert cli.run_json("apply", "-f", path)["changes"]
    assert cli.run("apply", "-f", path) == "No changes.\n"


def test_rule_add_and_delete(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    connection = open_connection(tenant)
    deny = ("rule", "add", "server", "--action", "deny", "--protocol", "tcp", "--remote-group", "client")
    assert cli.run_json(*deny, "--dry-run")["denied_connection_count"] == 1
    ids = [change["id"] for change in cli.run_json(*deny, "--wait")["changes"]]
    assert len(ids) == 2
    connection.assert_blocked()
    assert "already exists" in cli.run_failing(1, *deny).stderr
    assert cli.run(*deny, "--may-exist") == "No changes.\n"
    assert "--dst-port: '80' needs a protocol" in cli.run_failing(2, "rule", "add", "server", "--dst-port", 80).stderr

    cli.run("rule", "delete", *ids, "--wait")
    connection.assert_flowing()
    cli.run_failing(1, "rule", "delete", ids[0])
    assert cli.run("rule", "delete", ids[0], "--if-exists") == "No changes.\n"


def test_rollback_resumes_blocked_connections(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    cli.run("apply", "-f", write_policy(tmp_path, POLICY))
    connection = open_connection(tenant)
    good_epoch = cli.run_json("history", "--limit", 1)["history"][0]["epoch"]
    path = write_policy(tmp_path, POLICY.replace("dst_port: 80,", "dst_port: 81,"))
    bad_epoch = cli.run_json("apply", "-f", path)["epoch"]
    assert cli.run("wait", bad_epoch) == f"Epoch {bad_epoch} is enforced on 2 of 2 affected hosts.\n"
    connection.assert_blocked()

    line = "rule in server: allow ingress IPv4 tcp 80 from address group office"
    history = cli.run("history", "--since", good_epoch)
    assert history.startswith(f"epoch {bad_epoch} ") and f"  - {line}" in history
    assert f"- {line}" in cli.run("diff", good_epoch)
    assert f"+ {line}" in cli.run("rollback", good_epoch, "--wait")
    connection.assert_flowing()
    assert cli.run("diff", good_epoch) == "No changes.\n"
    cli.run_failing(1, "wait", bad_epoch + 1000)


def test_names_cannot_control_the_terminal(tenant: Tenant, cli: Cli) -> None:
    tenant.create_security_group("evil\x1b[2J\nname")
    for command in (("rule", "list"), ("history",), ("export",)):
        output = cli.run(*command)
        assert "evil" in output and "\x1b" not in output


def test_export_beyond_one_transaction_is_applied_again(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    def format_policy(first_port: int) -> str:
        rules = (f"{{protocol: tcp, dst_port: {first_port + index}}}" for index in range(3000))
        return ("address_groups: {first: {addresses_file: list}, second: {addresses_file: list}}\n"
                f"security_groups: {{large: {{rules: [{', '.join(rules)}]}}}}")

    (tmp_path / "list").write_text("".join(
        f"fd00:1111:2222:3333:4444:5555:{0x1000 + index // 1000:x}:{0x1000 + index % 1000:x}\n"
        for index in range(170_000)))
    cli.run("apply", "-f", write_policy(tmp_path, format_policy(1)))
    exported = cli.run("export")
    assert len(exported) > 16 << 20
    other_cli = Cli(tenant.cluster, tenant.cluster.admin.create_project().token)
    other_cli.run("apply", "-f", write_policy(tmp_path, exported))
    assert other_cli.run("export") == exported

    path = write_policy(tmp_path, format_policy(10_001))
    assert "--in-steps" in cli.run_failing(1, "apply", "-f", path).stderr
    assert len(cli.run_json("apply", "-f", path, "--in-steps", "--dry-run")["changes"]) == 12_000
    cli.run("apply", "-f", path, "--in-steps")
    assert cli.run("apply", "-f", path) == "No changes.\n"


def test_prune_deletes_a_group_that_exceeds_one_transaction(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    group_id = tenant.create_security_group("large")
    rules = make_rules(group_id, 400, tags=[f"{index:0255}" for index in range(50)])
    for first in range(0, len(rules), 100):
        create_in_bulk(tenant.api, "security_group_rule", rules[first:first + 100])
    cli.run("apply", "-f", write_policy(tmp_path, POLICY), "--prune")
    assert tenant.api.call("GET", "/v2.0/security-groups?name=large")["security_groups"] == []
