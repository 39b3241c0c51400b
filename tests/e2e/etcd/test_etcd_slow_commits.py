"""Every answer of etcd takes longer than the controller waits for a write that may have been dropped."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.control_plane import edit_configs
from support.delaying_proxy import DelayingProxy


@pytest.fixture
def proxy() -> Iterator[DelayingProxy]:
    started = DelayingProxy()
    yield started
    started.close()


def insert_proxy(cluster: Cluster, proxy: DelayingProxy) -> None:
    def replace_addresses(config: Json) -> None:
        for member in config["controller"]["etcd_members"]:
            member["client_address"] = proxy.add_server(member["client_address"])

    edit_configs(cluster, "controller", replace_addresses)


def test_edits_are_acknowledged_while_every_commit_takes_a_second(proxy: DelayingProxy,
                                                                  start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    insert_proxy(cluster, proxy)
    epoch = cluster.admin.create_resource("network")["epoch"]
    proxy.delay_seconds = 1.1
    assert cluster.admin.create_resource("network")["epoch"] > epoch


def test_restore_succeeds_while_every_commit_takes_a_second(proxy: DelayingProxy, start_cluster: Callable[..., Cluster],
                                                            tmp_path: Path) -> None:
    cluster = start_cluster(1)
    insert_proxy(cluster, proxy)
    cluster.run_command("backup", tmp_path / "backup")
    network = cluster.admin.create_resource("network")
    proxy.delay_seconds = 1.1
    cluster.run_command("restore", tmp_path / "backup")
    proxy.delay_seconds = 0
    assert cluster.admin.request("GET", f"/v2.0/networks/{network['id']}").status == 404


def test_slow_commits_are_not_repeated(proxy: DelayingProxy, start_cluster: Callable[..., Cluster]) -> None:
    def count_after_edits() -> tuple[float, float]:
        for _ in range(8):
            cluster.admin.create_resource("network")
        metrics = cluster.fetch_metrics("etcd-0")
        return metrics["etcd_server_proposals_committed_total"], metrics["etcd_debugging_mvcc_current_revision"]

    cluster = start_cluster(1)
    insert_proxy(cluster, proxy)
    proxy.delay_seconds = 0.3
    first_entry_count, first_revision = count_after_edits()
    entry_count, revision = count_after_edits()
    assert entry_count - first_entry_count < 2 * (revision - first_revision), "most Raft entries change nothing"
