"""The controllers: forwarding, failover, checkpoints and their own endpoints."""

import itertools
import json
import signal
import ssl
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from support.cluster import Cluster
from support.control_plane import EditStream, edit_configs, fetch_health, find_active_controller
from support.network import PrivateNetwork
from support.waiting import DEFAULT_TIMEOUT, wait_until


def test_every_controller_reads_what_another_wrote(cluster: Cluster) -> None:
    project = cluster.admin.create_project()
    for write_url, read_url in zip(project.urls, project.urls[1:] + project.urls[:1]):
        created = project.send("POST", "/v2.0/networks", {"network": {}}, url=write_url)
        assert created.status == 201
        assert project.send("GET", f"/v2.0/networks/{created.body['network']['id']}", url=read_url).body == created.body


def test_hosts_are_listed_for_the_operator_only(cluster: Cluster) -> None:
    hosts = cluster.admin.call("GET", "/v1/hosts")["hosts"]
    assert [host["host_id"] for host in hosts] == [node["host_id"] for node in cluster.get_nodes("switch")]
    assert all(host["reachable"] for host in hosts)
    project = cluster.admin.create_project()
    assert project.request("GET", "/v1/hosts").status == 403
    assert project.request("GET", "/v1/health").status == 401


@pytest.mark.parametrize("target, expected_status, expected_text", [
    ("/v1/epochs/999999999", 404, "999999999"), ("/v1/epochs/x", 400, "'x'"), ("/v1/epochs/1?wait=soon", 400, "soon")])
def test_bad_epoch_requests_are_refused(cluster: Cluster, target: str, expected_status: int,
                                        expected_text: str) -> None:
    response = cluster.admin.request("GET", target)
    assert response.status == expected_status
    assert expected_text in response.body["NeutronError"]["message"]


def test_a_project_cannot_see_another_projects_epoch(cluster: Cluster) -> None:
    owner, other = cluster.admin.create_project(), cluster.admin.create_project()
    owner.create_resource("network")
    assert owner.wait_until_enforced()["fenced_hosts"] == []
    assert other.request("GET", f"/v1/epochs/{owner.last_epoch}").status == 404


def test_a_record_of_several_megabytes_reaches_the_standbys(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    addresses = [f"2001:db8:{index >> 16:x}:{index & 0xffff:x}::/65" for index in range(90_000)]
    group = cluster.admin.create_resource("address_group", addresses=addresses)
    cluster.kill_nodes(find_active_controller(cluster))
    assert len(cluster.admin.get_resource("address_group", group["id"])["addresses"]) == len(addresses)


def test_edits_survive_killed_and_paused_controllers(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        killed = find_active_controller(cluster)
        cluster.kill_nodes(killed)
        edits.wait_for_progress()
        cluster.start_nodes(killed)
        cluster.wait_until_healthy(killed)
        paused = find_active_controller(cluster)
        cluster.pause_nodes(paused)
        edits.wait_for_progress()
        cluster.resume_nodes(paused)
        edits.wait_for_progress()


@pytest.mark.parametrize("roles", [("etcd", "relay", "controller"), ("etcd",), ("relay",)], ids="+".join)
def test_edits_survive_a_controller_cut_off(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
                                            roles: tuple[str, ...]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        active = find_active_controller(cluster)
        with private_network.partition(cluster, [active], sorted(set(cluster.get_node_names(*roles)) - {active})):
            edits.wait_for_progress()
            other = next(name for name in cluster.get_node_names("controller") if name != active)
            assert fetch_health(cluster, other)["active_controller"] != active
        cluster.wait_until_healthy(active)
        edits.wait_for_progress()


def count_takeovers(cluster: Cluster, cause: str, *names: str) -> float:
    return sum(cluster.fetch_metrics(name)[f'epochwall_controller_takeovers_total{{cause="{cause}"}}']
               for name in names)


def cut_off_active_controller(private_network: PrivateNetwork, cluster: Cluster, standby_count: int) -> list[str]:
    """Return the standbys. The first `standby_count` of them cannot reach the active controller."""
    active = find_active_controller(cluster)
    standbys = sorted(set(cluster.get_node_names("controller")) - {active})
    private_network.cut_links(cluster, [active], standbys[:standby_count])
    return standbys


def test_a_controller_that_no_standby_reaches_is_replaced_once(private_network: PrivateNetwork,
                                                               start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    names = cluster.get_node_names("controller")
    standbys = cut_off_active_controller(private_network, cluster, 2)
    for name in standbys:
        url = cluster.admin.urls[names.index(name)]
        wait_until(lambda: cluster.admin.send("POST", "/v2.0/networks", {"network": {}}, url=url).status == 201,
                   f"{name} commits an edit")
    (former_active,) = set(names) - set(standbys)
    wait_until(lambda: "cannot reach the active" in fetch_health(cluster, former_active)["problem"], "it is a standby")
    time.sleep(1)
    assert count_takeovers(cluster, "isolation", former_active) == 0


def test_a_busy_controller_that_no_standby_reaches_pauses_for_their_takeover(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    names, active = cluster.get_node_names("controller"), find_active_controller(cluster)
    network_id = cluster.admin.create_resource("network")["id"]
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    headers = {"X-Auth-Token": cluster.admin.token, "Content-Type": "application/json"}
    commit_times: list[float] = []
    is_stopped = threading.Event()

    def rename_network(writer_index: int) -> None:
        address = cluster.admin.urls[names.index(active)].removeprefix("https://")
        with closing(HTTPSConnection(address, context=context, timeout=DEFAULT_TIMEOUT)) as connection:
            while not is_stopped.is_set():
                body = json.dumps({"network": {"name": f"{writer_index}-{len(commit_times)}"}})
                connection.request("PUT", f"/v2.0/networks/{network_id}", body, headers)
                with connection.getresponse() as response:
                    response.read()
                    if response.status == 200:
                        commit_times.append(time.monotonic())

    def is_replaced() -> bool:
        return any(cluster.fetch_metrics(name)["epochwall_controller_active"] for name in names if name != active)

    def has_paused_and_resumed() -> bool:
        return any(end - start > 0.25 for start, end in itertools.pairwise(commit_times[:]))

    with ThreadPoolExecutor(8) as executor:
        for writer_index in range(8):
            executor.submit(rename_network, writer_index)
        try:
            wait_until(lambda: commit_times, "a write is committed")
            # Without the relays, no standby takes over.
            private_network.cut_links(cluster, sorted(set(names) - {active}), cluster.get_node_names("relay"))
            standbys = cut_off_active_controller(private_network, cluster, 2)
            commit_times.clear()
            wait_until(lambda: has_paused_and_resumed() or is_replaced(), "the writes have paused")
            private_network.heal()
            private_network.cut_links(cluster, [active], standbys)
            wait_until(is_replaced, "a standby is active")
        finally:
            is_stopped.set()


@pytest.mark.parametrize("reason", ["one_standby_reaches_it", "no_standby_reaches_the_relays"])
def test_an_unreachable_controller_stays_unless_a_standby_would_do_better(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], reason: str) -> None:
    cluster = start_cluster(1)
    names = cluster.get_node_names("controller")
    if reason == "one_standby_reaches_it":
        standbys = cut_off_active_controller(private_network, cluster, 1)
    else:
        standbys = sorted(set(names) - {find_active_controller(cluster)})
        private_network.cut_links(cluster, standbys, cluster.get_node_names("relay"))
        cut_off_active_controller(private_network, cluster, 2)
    wait_until(lambda: any("cannot reach the active" in fetch_health(cluster, name)["problem"] for name in names),
               "a standby has noticed")
    time.sleep(1)
    assert count_takeovers(cluster, "isolation", *standbys) == 0


def test_a_killed_controller_is_replaced_without_a_timeout(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with EditStream(cluster) as edits:
        active = find_active_controller(cluster)
        cluster.kill_nodes(active)
        edits.wait_for_progress()
    assert count_takeovers(cluster, "exit", *set(cluster.get_node_names("controller")) - {active}) == 1


def test_a_planned_restart_fails_no_write_that_lacks_a_key(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    active = find_active_controller(cluster)
    standby_url = cluster.admin.urls[cluster.get_node_names("controller").index(active) - 1]

    def create_groups(restart: Future[object]) -> list[int]:
        statuses = []
        while not restart.done():
            response = cluster.admin.send("POST", "/v2.0/address-groups", {"address_group": {}}, url=standby_url)
            statuses.append(response.status)
        restart.result()
        return statuses

    with ThreadPoolExecutor(5) as pool:
        restart: Future[object] = pool.submit(cluster.run_command, "node", "restart", active)
        statuses = list(itertools.chain(*pool.map(create_groups, [restart] * 4)))
    assert set(statuses) == {201}
    assert cluster.admin.send("GET", "/v1/health", url=standby_url).body["active_controller"] != active


def test_a_stopping_controller_answers_a_request_that_it_has_begun_to_read(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    active = find_active_controller(cluster)
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    body = b'{"network": {}}'
    with closing(HTTPSConnection(cluster.get_node(active)["service_address"], context=context)) as connection:
        connection.request("POST", "/v2.0/networks", body[:1],
                           {"X-Auth-Token": cluster.admin.token, "Content-Length": str(len(body))})
        cluster.signal_nodes(signal.SIGTERM, active)
        wait_until(lambda: "stopping" in cluster.read_log(active), "the controller is stopping")
        connection.send(body[1:])
        response = connection.getresponse()
        assert (response.status, response.will_close) == (201, True)


def test_the_command_line_client_leaves_a_silent_controller(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with cluster.keep_paused("controller-0", "controller-1"):
        cluster.run_command("project", "create", "hedged")
    assert len(cluster.admin.call("GET", "/v1/projects?name=hedged")["projects"]) == 1


def test_killing_everything_during_checkpoints_loses_no_edit(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    edit_configs(cluster, "controller", lambda config: config["controller"].update(checkpoint_log_bytes=4096))
    with EditStream(cluster) as edits:
        wait_until(lambda: cluster.fetch_metrics("controller-0")["epochwall_controller_checkpoint_epoch"],
                   "a checkpoint exists")
        for _ in range(2):
            cluster.restart_nodes(*cluster.get_node_names("etcd", "controller", "relay"))
            edits.wait_for_progress()
