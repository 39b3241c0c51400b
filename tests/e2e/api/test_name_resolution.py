"""An ID is never matched as a name, which any tenant can choose."""

import uuid

from support.cli import Cli
from support.cluster import Cluster


def test_missing_port_id_does_not_select_a_port_of_that_name(cluster: Cluster) -> None:
    project, missing_id = cluster.admin.create_project(), str(uuid.uuid4())
    port = project.create_resource("port", network_id=project.create_resource("network")["id"], name=missing_id)
    cluster.admin.update_resource("port", port["id"], **{"binding:host_id": "host-0"})

    for path in ("/v1/attachment", "/v1/connections"):
        assert cluster.admin.request("GET", f"{path}?port={missing_id}").status == 404
    assert missing_id in Cli(cluster).run_failing(1, "port", "migrate", missing_id, "host-1").stderr
    attachment = cluster.admin.call("GET", f"/v1/attachment?port={port['id']}")["attachment"]
    assert (attachment["port_id"], attachment["project_id"], attachment["host_id"]) == (
        port["id"], project.project_id, "host-0")


def test_repeated_project_deletion_spares_a_project_named_after_the_id(cluster: Cluster) -> None:
    project_id = cluster.admin.create_project().project_id
    other_project = cluster.admin.create_project(project_id)
    Cli(cluster).run("project", "delete", project_id)
    Cli(cluster).run_failing(1, "project", "delete", project_id)
    assert other_project.request("GET", "/v1/projects").status == 200


def test_rule_add_does_not_select_a_group_named_after_a_missing_id(cluster: Cluster) -> None:
    project, missing_id = cluster.admin.create_project(), str(uuid.uuid4())
    group_id = project.create_resource("security_group", name=missing_id, default_rules=False)["id"]
    project.create_resource("address_group", name=missing_id)
    cli = Cli(cluster, project.token)
    assert missing_id in cli.run_failing(1, "rule", "add", missing_id, "--ingress").stderr
    for flag in ("--remote-group", "--remote-address-group"):
        assert missing_id in cli.run_failing(2, "rule", "add", group_id, flag, missing_id).stderr
    assert project.get_resource("security_group", group_id)["security_group_rules"] == []
    cli.run("rule", "add", group_id, "--remote-group", group_id)
