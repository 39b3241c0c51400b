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
