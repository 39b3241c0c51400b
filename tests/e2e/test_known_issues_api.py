"""Known issues of the API. Tags make each resource about 13 KB, so that few reach a limit."""

from collections.abc import Callable

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue

TAGS = [f"{index:x>255}" for index in range(50)]


@known_issue
def test_a_large_network_can_be_disabled(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project = cluster.admin.create_project()
    network_id = project.create_resource("network")["id"]
    for _ in range(4):
        cluster.admin.call("POST", "/v2.0/ports?fields=id", {"ports": [{"network_id": network_id, "tags": TAGS}] * 175})
    response = project.request("PUT", f"/v2.0/networks/{network_id}", {"network": {"admin_state_up": False}})
    check_promise(response.status != 413, "the update was too large for one epoch")
    assert response.status == 200


@known_issue
def test_another_projects_epoch_stays_hidden_after_history_has_expired(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project, neighbour = cluster.admin.create_project(), cluster.admin.create_project()
    neighbour.create_resource("network")
    path = f"/v1/epochs/{neighbour.last_epoch}"
    assert project.request("GET", path).status == 404
    networks = project.call("POST", "/v2.0/networks?fields=id", {"networks": [{"tags": TAGS}] * 175})["networks"]
    for index in range(6):
        cluster.admin.run_transaction(*[
            ("PUT", f"/v2.0/networks/{network['id']}?fields=id", {"network": {"name": str(index)}})
            for network in networks])
    check_promise(project.request("GET", path).status == 404, "the epoch's hosts were counted")


@known_issue
def test_another_projects_use_of_a_deleted_id_blocks_no_rollback(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project, neighbour = cluster.admin.create_project(), cluster.admin.create_project()
    group = project.create_resource("address_group")
    project.delete_resource("address_group", group["id"])
    neighbour.request("POST", "/v2.0/address-groups", {"address_group": {"id": group["id"]}})

    response = project.request("POST", "/v1/rollback", {"epoch": group["epoch"]})
    check_promise(response.status != 409, "the rollback conflicts with the neighbour's group")
    assert response.status == 200
