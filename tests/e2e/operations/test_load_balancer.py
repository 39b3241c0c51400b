"""The packaged load balancer, and the health checks, beside a controller that has partly failed."""

import http.client
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.cluster import Cluster
from support.control_plane import find_active_controller
from support.load_balancer import run_load_balancer
from support.network import PrivateNetwork
from support.waiting import wait_until

REQUEST_COUNT = 9
PREFERRED_CONTROLLER = "controller-0"  # The first in haproxy.cfg.


def find_standby(cluster: Cluster) -> str:
    active = find_active_controller(cluster)
    return next(name for name in cluster.get_node_names("controller") if name != active)


def demote_preferred_controller(cluster: Cluster) -> list[str]:
    """Return the other controllers and the etcd members."""
    while find_active_controller(cluster) == PREFERRED_CONTROLLER:
        cluster.restart_nodes(PREFERRED_CONTROLLER)
    time.sleep(1)  # In which the periodic check finds it ready again.
    return [name for name in cluster.get_node_names("controller", "etcd") if name != PREFERRED_CONTROLLER]


def send_requests(cluster: Cluster, url: str) -> set[int]:
    """Return the statuses, with 0 for a closed connection. Raise TimeoutError if a request is left hanging."""
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)

    def send_request(_: int) -> int:
        with closing(http.client.HTTPSConnection(url.removeprefix("https://"), timeout=20, context=context)) as client:
            try:
                client.request("GET", "/v2.0/networks", headers={"X-Auth-Token": cluster.admin.token})
                return client.getresponse().status
            except (ConnectionError, ssl.SSLError):
                return 0

    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        return set(pool.map(send_request, range(REQUEST_COUNT)))


def test_a_paused_standby_leaves_no_client_hanging(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        wait_until(lambda: send_requests(cluster, url) == {200}, "the load balancer serves requests")
        with cluster.keep_paused(find_standby(cluster)):
            wait_until(lambda: send_requests(cluster, url) == {200}, "the other controllers get every request")


def test_the_load_balancer_loses_no_request_when_a_controller_pauses(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        wait_until(lambda: send_requests(cluster, url) == {200}, "the load balancer serves requests")
        with cluster.keep_paused(PREFERRED_CONTROLLER):
            assert send_requests(cluster, url) == {200}


def test_the_load_balancer_loses_no_request_when_a_standby_is_cut_off(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        others = demote_preferred_controller(cluster)
        with private_network.partition(cluster, [PREFERRED_CONTROLLER], others):
            assert send_requests(cluster, url) == {200}


@pytest.mark.parametrize("unreachable_roles", [["controller"], ["controller", "etcd", "relay"]])
def test_a_cut_off_standby_reports_it_and_gets_no_requests(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], unreachable_roles: list[str]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        standby = find_standby(cluster)
        with private_network.partition(cluster, [standby], cluster.get_node_names(*unreachable_roles)):
            wait_until(lambda: not cluster.is_healthy(standby), "the standby reports a problem")
            wait_until(lambda: send_requests(cluster, url) == {200}, "the other controllers get every request")


def test_a_kept_connection_leaves_a_cut_off_standby(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        others = demote_preferred_controller(cluster)
        assert cluster.admin.send("GET", "/v2.0/networks", url=url).status == 200
        with private_network.partition(cluster, [PREFERRED_CONTROLLER], others):
            cluster.admin.send("GET", "/v2.0/networks", url=url)
            assert cluster.admin.send("GET", "/v2.0/networks", url=url).status == 200


def test_an_idle_connection_to_a_cut_off_standby_gets_no_503(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    def fetch_status() -> int:
        try:
            return cluster.admin.send("GET", "/v2.0/networks", url=url).status
        except (ConnectionError, ssl.SSLError):  # Clients replace an idle connection that was closed.
            return 0

    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        others = demote_preferred_controller(cluster)
        wait_until(lambda: fetch_status() == 200, "the load balancer serves requests")
        with private_network.partition(cluster, [PREFERRED_CONTROLLER], others):
            time.sleep(4)  # In which the standby and the periodic check detect the partition.
            idle_status = fetch_status()
            new_statuses = send_requests(cluster, url)
    assert idle_status != 503 or 200 not in new_statuses, "the idle connection got 503, but a new one got 200"


def test_requests_are_answered_while_no_controller_is_ready(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        wait_until(lambda: send_requests(cluster, url) == {200}, "the load balancer serves requests")
        with cluster.keep_paused("etcd-0", "etcd-1"):
            assert send_requests(cluster, url) == {503}


def test_a_stopping_controller_answers_the_next_request_of_a_busy_connection(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    controller = find_active_controller(cluster)
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    with (closing(http.client.HTTPSConnection(cluster.get_node(controller)["service_address"], context=context,
                                              timeout=20)) as client, ThreadPoolExecutor() as pool):
        stop = None
        while stop is None or client.sock is not None:  # Until a response has `Connection: close`.
            client.request("GET", "/v2.0/networks", headers={"X-Auth-Token": cluster.admin.token})
            response = client.getresponse()
            assert response.status == 200, response.read()
            response.read()
            stop = stop or pool.submit(cluster.run_command, "node", "stop", controller)
            time.sleep(0.05)  # As if the next request were on its way.
        stop.result()


def test_the_load_balancer_survives_a_rotation_of_the_authority(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster) as url:
        cluster.run_command("rotate", "ca")
        time.sleep(4)  # In which failing checks would mark every controller as down.
        assert send_requests(cluster, url) == {200}
