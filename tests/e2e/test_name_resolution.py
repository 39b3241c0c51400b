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
