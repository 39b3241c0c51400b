"""Files, numbers and IDs that a command could misread."""

import json
import subprocess
import uuid
from pathlib import Path

import pytest

from support.cli import Cli
from support.packets import build_ip
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant, assert_delivered, assert_dropped


@pytest.mark.parametrize("text", ['{"SecurityGroups": []},\n', ",name\n"])
def test_a_comma_outside_the_top_level_value_is_refused(text: str) -> None:
    command = ["prlimit", f"--as={2 << 30}", str(BUILD_DIRECTORY / "bin/epochwall"), "import", "aws", "-"]
    result = subprocess.run(command, input=text, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stderr.split(": ")[1]) == (2, "standard input:1")


def test_integer_arguments_are_decimal(tenant: Tenant, cli: Cli) -> None:
    epoch = tenant.api.create_resource("security_group", name="kept")["epoch"]
    expected_export = cli.run("export")
    tenant.create_security_group("undone")
    assert cli.run_json("wait", f"0{epoch}")["epoch"] == epoch
    cli.run("rollback", f"00{epoch}")
    assert cli.run("export") == expected_export
    for text in ("", "0x10"):
        assert "decimal" in cli.run_failing(2, "token", "create", "--expires-in", text).stderr


def test_export_distinguishes_equal_ids_and_names(tenant: Tenant, cli: Cli, tmp_path: Path) -> None:
    shared_id = str(uuid.uuid4())
    tenant.api.create_resource("security_group", id=shared_id, name="web")
    tenant.api.create_resource("address_group", id=shared_id, name="office")
    tenant.api.create_resource("address_group", name=shared_id)
    tenant.create_rule(shared_id, remote_address_group_id=shared_id)
    path = tmp_path / "policy.yaml"
    path.write_text(cli.run("export"))
    assert cli.run("apply", "-f", path, "--prune") == "No changes.\n"
    assert "rule in web: allow ingress IPv4 any from address group office" in cli.run("history")


def test_a_deny_rule_for_protocol_41_covers_ipv4(tenant: Tenant, cli: Cli) -> None:
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    packet = build_ip(client.address, server.address, 41, bytes(40))
    assert_delivered(client, server, packet)
    cli.run("rule", "add", group_id, "--action", "deny", "--protocol", 41, "--wait")
    assert_dropped(client, server, packet)


def test_lost_output_is_neither_a_success_nor_a_refusal(tenant: Tenant, tmp_path: Path) -> None:
    path = tmp_path / "policy.json"
    rules = [{"protocol": "tcp", "dst_port": port} for port in range(1, 200)]  # Their lines exceed stdio's buffer.
    path.write_text(json.dumps({"security_groups": {"web": {"rules": rules}}}))
    for arguments in (["export"], ["token", "create"], ["apply", "-f", str(path)]):
        with open("/dev/full", "w") as output:
            result = subprocess.run([str(BUILD_DIRECTORY / "bin/epochwall"), *arguments], stdout=output,
                                    env=tenant.cluster.get_environment(tenant.api.token), timeout=120)
        assert result.returncode == 3, arguments
