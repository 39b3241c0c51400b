"""Open bugs with Ansible, which takes every rule for an allow rule and compares rules as text."""

import json
from pathlib import Path
from typing import Any

import pytest

from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.programs import CLIENTS_DIRECTORY, run_client
from support.vm import Tenant

PROGRAM = CLIENTS_DIRECTORY / "bin/ansible-playbook"

pytestmark = [known_issue,
              pytest.mark.skipif(not PROGRAM.exists(), reason="Ansible is missing: run tools/install_clients.sh")]


def run_task(tenant: Tenant, directory: Path, module: str, **arguments: Any) -> None:
    play = {"hosts": "localhost", "gather_facts": False, "tasks": [{f"openstack.cloud.{module}": arguments}]}
    (directory / "playbook.yml").write_text(json.dumps([play]))
    run_client(PROGRAM, "playbook.yml", directory=directory,
               environment=tenant.cluster.get_environment(tenant.api.token))


def test_revoking_an_allow_rule_keeps_the_matching_deny_rule(tenant: Tenant, tmp_path: Path) -> None:
    group_id = tenant.create_security_group("web")
    tenant.create_rule(group_id)
    tenant.create_rule(group_id, protocol="udp", action="deny")
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    Connection(client, server, "udp").assert_refused()
    run_task(tenant, tmp_path, "security_group_rule", security_group="web", protocol="udp", state="absent")
    rules = tenant.api.call("GET", "/v2.0/security-group-rules?action=deny")["security_group_rules"]
    check_promise(len(rules) == 1, "the deny rule was deleted")


def test_a_rerun_keeps_a_rule_without_a_prefix_length(tenant: Tenant, tmp_path: Path) -> None:
    rule_ids = []
    for _ in range(2):
        run_task(tenant, tmp_path, "security_group", name="web",
                 security_group_rules=[{"protocol": "udp", "remote_ip_prefix": "10.0.0.9"}])
        rule, = tenant.api.call("GET", "/v2.0/security-group-rules?protocol=udp")["security_group_rules"]
        rule_ids.append(rule["id"])
    check_promise(rule_ids[0] == rule_ids[1], "the rule was replaced")
