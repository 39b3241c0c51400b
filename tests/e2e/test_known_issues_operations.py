"""Known issues of `restore` and of the load balancer."""

import http.client
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.api import ApiClient
from support.cluster import Cluster
from support.known_issues import check_promise, intermittent_known_issue
from support.load_balancer import run_load_balancer
from support.waiting import wait_until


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
