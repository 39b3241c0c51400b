"""The certificates of removed nodes are refused, also when a new host has the name."""

import http.client
import shutil
import ssl
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded
from support.waiting import wait_until


def list_attachment_statuses(cluster: Cluster, identity_file: Path) -> set[int]:
    """Ask each controller for a port that does not exist."""
    context = ssl.create_default_context(cafile=cluster.manifest["ca_file"])
    context.load_cert_chain(identity_file)
    statuses = set()
    for url in cluster.admin.urls:
        with closing(http.client.HTTPSConnection(url.removeprefix("https://"), context=context)) as client:
            client.request("GET", "/v1/attachment?port=missing")
            statuses.add(client.getresponse().status)
    return statuses


def test_only_the_last_host_of_a_name_is_accepted(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1, "--leaves", 1)
    identity_file = cluster.directory / "nodes/kvm1/identity.pem"
    cluster.run_command("node", "add", "switch", "--host-id", "kvm1")
    removed_file = Path(shutil.copy(identity_file, tmp_path))
    assert list_attachment_statuses(cluster, removed_file) == {404}
    cluster.run_command("node", "remove", "kvm1")
    cluster.run_command("node", "add", "switch", "--host-id", "kvm1")
    cluster.run_command("rotate", "certificates")
    wait_until(lambda: list_attachment_statuses(cluster, removed_file) == {403}, "the removed switch is refused")
    assert list_attachment_statuses(cluster, identity_file) == {404}
    cluster.restart_nodes("kvm1")
    cluster.wait_until_healthy("kvm1")


def test_removed_nodes_outlast_changes_of_the_relays(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, "--leaves", 1)
    cluster.run_command("node", "remove", "leaf-0")
    cluster.run_command("node", "add", "relay")
    cluster.run_command("node", "remove", "relay-0")
    assert cluster.admin.call("GET", "/v1/removed-nodes") == {"removed_nodes": ["leaf-0", "relay-0"]}
    assert cluster.admin.request("POST", "/v1/removed-nodes", {"removed_nodes": ["relay-1"]}).status == 409


def test_a_listed_node_is_not_refused_after_an_interrupted_removal(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    (cluster.directory / "secrets/removed-nodes").write_text("switch-0\nrelay-0\n")
    for command in (["up"], ["rotate", "certificates"], ["up"]):
        cluster.run_command(*command)
        assert cluster.admin.call("GET", "/v1/removed-nodes") == {"removed_nodes": []}


def test_a_disaster_recovery_keeps_the_removed_nodes(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1, "--leaves", 1)
    cluster.run_command("node", "remove", "leaf-0")
    cluster.run_command("backup", tmp_path / "backup")
    members, controllers = cluster.get_node_names("etcd"), cluster.get_node_names("controller")
    cluster.kill_nodes(*members, *controllers)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.wipe_nodes(*members)
    for name in members:
        (cluster.directory / "nodes" / name / "bootstrap").touch()
    cluster.run_command("node", "start", *members)
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start_nodes(*controllers)
    cluster.wait_until_healthy(*controllers)
    assert cluster.admin.call("GET", "/v1/removed-nodes") == {"removed_nodes": ["leaf-0"]}


def remove_switch_before_upgrade(cluster: Cluster, name: str, directory: Path, reuses_name: bool = False) -> Path:
    """Return a copy of its identity."""
    removed_file = Path(shutil.copy(cluster.directory / "nodes" / name / "identity.pem", directory))
    cluster.run_command("node", "remove", name)
    if reuses_name:
        cluster.run_command("node", "add", "switch", "--host-id", name)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart")
    wait_until_upgraded(cluster)
    cluster.start()
    return removed_file


def test_a_switch_that_0_4_0_removed_is_refused(start_cluster: Callable[..., Cluster], release_0_4_0_directory: Path,
                                                tmp_path: Path) -> None:
    cluster = start_cluster(2, build_directory=release_0_4_0_directory)
    removed_file = remove_switch_before_upgrade(cluster, "switch-1", tmp_path)
    wait_until(lambda: list_attachment_statuses(cluster, removed_file) == {403}, "the removed switch is refused")
    cluster.run_command("node", "add", "switch", "--host-id", "kvm1")
    cluster.run_command("node", "remove", "kvm1")
    assert cluster.admin.call("GET", "/v1/removed-nodes") == {"removed_nodes": ["kvm1", "kvm1/1", "switch-1"]}


@known_issue
def test_a_host_whose_name_0_4_0_reused_is_refused(start_cluster: Callable[..., Cluster],
                                                   release_0_4_0_directory: Path, tmp_path: Path) -> None:
    cluster = start_cluster(1, build_directory=release_0_4_0_directory)
    cluster.run_command("node", "add", "switch", "--host-id", "kvm1")
    removed_file = remove_switch_before_upgrade(cluster, "kvm1", tmp_path, reuses_name=True)
    check_promise(403 in list_attachment_statuses(cluster, removed_file), "the removed kvm1 is accepted")
