"""OpenTofu with the OpenStack provider, which tools/install_clients.sh installs."""

import json
import shutil
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import CLIENTS_DIRECTORY
from support.stock_clients import Workspace

pytestmark = pytest.mark.skipif(not (CLIENTS_DIRECTORY / "bin/tofu").exists(),
                                reason="OpenTofu is missing: run tools/install_clients.sh, which needs micromamba")


def test_project_applies_changes_and_destroys(cluster: Cluster, tmp_path: Path) -> None:
    project = cluster.admin.create_project()
    token, = project.call("GET", f"/v1/projects/{project.project_id}/tokens")["tokens"]
    shutil.copy(Path(__file__).with_name("main.tf"), tmp_path)
    workspace = Workspace(tmp_path, OS_AUTH_URL=project.urls[-1] + "/v3", OS_CACERT=project.ca_file,
                          OS_APPLICATION_CREDENTIAL_ID=token["id"], OS_APPLICATION_CREDENTIAL_SECRET=project.token)

    def list_service_ports() -> list[int]:
        rules = project.call("GET", "/v2.0/security-group-rules?protocol=tcp")["security_group_rules"]
        return [rule["port_range_min"] for rule in rules]

    assert "18 added" in workspace.apply_changes()
    assert list_service_ports() == [443] * 8
    output = workspace.apply_changes("-var=service_port=8443", '-var=nameservers=["10.0.0.55"]')
    assert "8 added, 1 changed, 8 destroyed" in output
    assert list_service_ports() == [8443] * 8
    assert "18 destroyed" in workspace.run("destroy", "-auto-approve", "-parallelism=20")
    assert list_service_ports() == project.call("GET", "/v2.0/networks")["networks"] == []


def test_second_plan_keeps_rules_that_neutron_spells_differently(cluster: Cluster, tmp_path: Path) -> None:
    rules: dict[str, dict[str, object]] = {
        "address": {"remote_ip_prefix": "10.0.0.1"},
        "prefix": {"ethertype": "IPv6", "remote_ip_prefix": "FD00:0:0::/48"},
        "ports": {"protocol": "tcp", "port_range_min": 1, "port_range_max": 65535},
        "icmp": {"ethertype": "IPv6", "protocol": "icmp"}}
    project = cluster.admin.create_project()
    defaults = {"security_group_id": project.create_resource("security_group")["id"], "direction": "ingress",
                "ethertype": "IPv4"}
    (tmp_path / "main.tf.json").write_text(json.dumps({"resource": {
        "openstack_networking_secgroup_rule_v2": {name: defaults | fields for name, fields in rules.items()}}}))
    assert "4 added" in Workspace(tmp_path, **cluster.get_environment(project.token)).apply_changes()


def test_operator_creates_a_project_with_the_clouds_file(cluster: Cluster, tmp_path: Path) -> None:
    resources = {
        "openstack_identity_project_v3": {"shop": {"name": "shop"}},
        "openstack_networking_quota_v2": {
            "shop": {"project_id": "${openstack_identity_project_v3.shop.id}", "network": 7}},
    }
    (tmp_path / "main.tf.json").write_text(json.dumps({"resource": resources}))
    workspace = Workspace(tmp_path, OS_CLOUD="epochwall", OS_CLIENT_CONFIG_FILE=cluster.directory / "clouds.yaml")
    workspace.apply_changes()
    project, = cluster.admin.call("GET", "/v1/projects?name=shop")["projects"]
    assert project["quota_overrides"]["network"] == 7
    workspace.run("destroy", "-auto-approve")
    assert cluster.admin.call("GET", "/v1/projects?name=shop")["projects"] == []


@pytest.mark.parametrize("method", ["openrc", "password"])
def test_provider_logs_in_as_the_project(cluster: Cluster, tmp_path: Path, method: str) -> None:
    project = cluster.admin.create_project(method)
    environment = cluster.get_environment(project.token)
    if method == "password":
        environment.update(OS_USERNAME=method, OS_USER_DOMAIN_ID="default", OS_PASSWORD=environment.pop("OS_TOKEN"))
    (tmp_path / "main.tf.json").write_text(json.dumps({
        "data": {"openstack_networking_secgroup_v2": {"default": {"name": "default"}}},
        "output": {"owner": {"value": "${data.openstack_networking_secgroup_v2.default.tenant_id}"}}}))
    assert f'owner = "{project.project_id}"' in Workspace(tmp_path, **environment).run("apply", "-auto-approve")
