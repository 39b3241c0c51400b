"""Known issues of `restore` and of the load balancer."""

import http.client
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.api import ApiClient
from support.cluster import Cluster
from support.etcd import replace_every_etcd_disk
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.load_balancer import run_load_balancer
from support.waiting import wait_until


@known_issue
def test_a_token_stays_revoked_after_the_loss_of_etcd(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    project = cluster.admin.create_project()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.admin.call("POST", f"/v1/projects/{project.project_id}/tokens/revoke-others")
    assert project.request("GET", "/v2.0/networks").status == 401
    replace_every_etcd_disk(cluster)
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start_nodes(*cluster.get_node_names("controller"))
    check_promise(project.request("GET", "/v2.0/networks").status != 200, "the revoked token is valid again")


@intermittent_known_issue
def test_the_load_balancer_loses_no_request_when_a_controller_pauses(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)

    def try_request(url: str) -> bool:
        client = ApiClient([url], cluster.admin.ca_file, cluster.admin.token)
        try:
            client.send("GET", "/v2.0/networks")
        except (OSError, http.client.HTTPException):
            return False
        return True

    with run_load_balancer(cluster) as url, ThreadPoolExecutor(3) as pool:
        wait_until(lambda: all(pool.map(try_request, [url] * 3)), "the load balancer serves requests")
        with cluster.keep_paused("controller-0"):
            check_promise(all(pool.map(try_request, [url] * 3)), "a request got no response")
