"""The limits of a key that the controller generates do not apply to the client."""

from support.cluster import Cluster


def test_a_write_too_large_for_a_key_passes_the_rate_limit_once(cluster: Cluster) -> None:
    project = cluster.admin.create_project()
    network_id = project.create_resource("network", name="network")["id"]
    cluster.admin.call("PUT", f"/v2.0/quotas/{project.project_id}", {"quota": {"edits_per_second": 1}})
    ports = [{"network_id": network_id, "name": "n" * 100, "description": "d" * 255}] * 5000
    assert project.send("POST", "/v2.0/ports", {"ports": ports}).status == 201
    assert project.send("POST", "/v2.0/ports", {"ports": ports[:1]}).status == 429
