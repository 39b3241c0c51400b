"""Ansible's openstack.cloud collection with a current openstacksdk, which tools/install_clients.sh installs."""

import json
import re
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import CLIENTS_DIRECTORY, run_client

PROGRAM = CLIENTS_DIRECTORY / "bin/ansible-playbook"
PLAYBOOK = Path(__file__).parent / "clients/playbook.yml"


@pytest.mark.skipif(not PROGRAM.exists(), reason="Ansible is missing: run tools/install_clients.sh")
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
