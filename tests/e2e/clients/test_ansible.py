"""Ansible's openstack.cloud collection with a current openstacksdk, which tools/install_clients.sh installs."""

import json
import re
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.programs import CLIENTS_DIRECTORY, run_client
from support.vm import Tenant

PROGRAM = CLIENTS_DIRECTORY / "bin/ansible-playbook"
PLAYBOOK = Path(__file__).with_name("playbook.yml")

pytestmark = pytest.mark.skipif(not PROGRAM.exists(), reason="Ansible is missing: run tools/install_clients.sh")


def run_task(tenant: Tenant, directory: Path, module: str, **arguments: Any) -> None:
    play = {"hosts": "localhost", "gather_facts": False, "tasks": [{f"openstack.cloud.{module}": arguments}]}
    (directory / "playbook.yml").write_text(json.dumps([play]))
    run_client(PROGRAM, "playbook.yml", directory=directory,
               environment=tenant.cluster.get_environment(tenant.api.token))


def test_playbook_creates_updates_and_deletes(cluster: Cluster, tmp_path: Path) -> None:
    project = cluster.admin.create_project("shop")
    (tmp_path / "clouds.yaml").write_text(json.dumps({"clouds": {
        name: {"auth": {"auth_url": client.urls[-1] + "/v3", "username": name, "password": client.token,
                        "user_domain_id": "default"}, "cacert": str(client.ca_file)}
        for name, client in (("shop", project), ("operator", cluster.admin))}}))
    environment = {"OS_CLOUD": "shop", "OS_CLIENT_CONFIG_FILE": tmp_path / "clouds.yaml", "ANSIBLE_PIPELINING": True}
    variables = {"network_quota": 7, "is_network_up": True, "address": "10.0.0.20", "service_port": 443}

    def run_playbook(state: str) -> int:
        """Return the number of tasks that changed something."""
        output = run_client(PROGRAM, PLAYBOOK, "--extra-vars", json.dumps({"state": state, **variables}),
                            directory=tmp_path, environment=environment)
        changed_count, = re.findall(r"changed=(\d+)", output)
        return int(changed_count)

    def get_network_quota() -> int:
        return int(project.call("GET", f"/v2.0/quotas/{project.project_id}")["quota"]["network"])

    assert run_playbook("present") == 9
    assert run_playbook("present") == 0
    variables.update(network_quota=8, is_network_up=False, address="10.0.0.21", service_port=8443)
    assert run_playbook("present") == 7
    assert run_playbook("listed") == 0
    port, = project.call("GET", "/v2.0/ports")["ports"]
    assert (port["fixed_ips"][0]["ip_address"], get_network_quota()) == ("10.0.0.21", 8)

    assert run_playbook("absent") == 7
    assert (project.call("GET", "/v2.0/networks")["networks"], get_network_quota()) == ([], 1000)
    assert [group["name"] for group in project.call("GET", "/v2.0/security-groups")["security_groups"]] == ["default"]


def test_revoking_an_allow_rule_keeps_the_matching_deny_rule(tenant: Tenant, tmp_path: Path) -> None:
    def list_actions() -> list[str]:
        rules = tenant.api.call("GET", "/v2.0/security-group-rules?protocol=udp")["security_group_rules"]
        return [rule["action"] for rule in rules]

    group_id = tenant.create_security_group("web")
    tenant.create_rule(group_id)
    tenant.create_rule(group_id, protocol="udp", action="deny")
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    Connection(client, server, "udp").assert_refused()
    run_task(tenant, tmp_path, "security_group_rule", security_group="web", protocol="udp", state="absent")
    assert list_actions() == ["deny"]
    run_task(tenant, tmp_path, "security_group", name="web", security_group_rules=[{"protocol": "udp"}])
    assert list_actions() == ["deny", "allow"]
    run_task(tenant, tmp_path, "security_group_rule", security_group="web", protocol="udp", state="absent")
    assert list_actions() == ["deny"]


def test_a_rule_is_revoked_in_neutrons_spelling(tenant: Tenant, tmp_path: Path) -> None:
    tenant.create_security_group("web")
    tasks = [("present", "UDP", "10.0.0.9", 1), ("absent", "udp", "10.0.0.9/32", 0)]
    for state, protocol, prefix, expected_count in tasks:
        run_task(tenant, tmp_path, "security_group_rule", security_group="web", protocol=protocol,
                 remote_ip_prefix=prefix, state=state)
        rules = tenant.api.call("GET", "/v2.0/security-group-rules?protocol=udp")["security_group_rules"]
        assert len(rules) == expected_count


def check_rerun_keeps_rule(tenant: Tenant, directory: Path, **fields: Any) -> None:
    rule_ids = []
    for _ in range(2):
        run_task(tenant, directory, "security_group", name="web", security_group_rules=[{"protocol": "tcp", **fields}])
        rule, = tenant.api.call("GET", "/v2.0/security-group-rules?protocol=tcp")["security_group_rules"]
        rule_ids.append(rule["id"])
    check_promise(rule_ids[0] == rule_ids[1], "the rule was replaced")


def test_a_rerun_keeps_a_rule_with_the_full_port_range(tenant: Tenant, tmp_path: Path) -> None:
    check_rerun_keeps_rule(tenant, tmp_path, port_range_min=1, port_range_max=65535)


@known_issue
def test_a_rerun_keeps_a_rule_without_a_prefix_length(tenant: Tenant, tmp_path: Path) -> None:
    check_rerun_keeps_rule(tenant, tmp_path, remote_ip_prefix="10.0.0.9")


@known_issue
def test_a_rerun_keeps_a_rule_whose_ports_end_at_65535(tenant: Tenant, tmp_path: Path) -> None:
    check_rerun_keeps_rule(tenant, tmp_path, port_range_min=1024, port_range_max=65535)
