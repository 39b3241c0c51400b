"""Helpers for tests that inject faults into etcd and the controllers."""

import itertools
import json
import threading
from collections.abc import Callable
from pathlib import Path
from types import TracebackType

from .api import Json
from .cluster import Cluster
from .waiting import wait_until


def fetch_health(cluster: Cluster, controller_name: str) -> Json:
    url = cluster.admin.urls[cluster.get_node_names("controller").index(controller_name)]
    return cluster.admin.send("GET", "/v1/health", url=url).body


def find_active_controller(cluster: Cluster) -> str:
    """All controllers must be running."""
    return wait_until(lambda: next((name for name in cluster.get_node_names("controller")
                                    if cluster.fetch_metrics(name)["epochwall_controller_active"]), ""),
                      "a controller is active")


def find_etcd_leader(cluster: Cluster) -> str:
    """All members must be running."""
    return wait_until(lambda: next((name for name in cluster.get_node_names("etcd")
                                    if cluster.fetch_metrics(name)["etcd_server_is_leader"]), ""), "etcd has a leader")


def edit_configs(cluster: Cluster, role: str, edit: Callable[[Json], None]) -> None:
    """Apply `edit` to the configuration of each node of `role`, and restart those nodes."""
    for node in cluster.get_nodes(role):
        config = json.loads(Path(node["config_file"]).read_text())
        edit(config)
        Path(node["config_file"]).write_text(json.dumps(config))
    cluster.restart_nodes(*cluster.get_node_names(role))


class EditStream:
    """Creates address groups from several threads and, on exit, checks the store against the acknowledgements."""

    THREAD_COUNT = 4
    INTERVAL_SECONDS = 0.02

    def __init__(self, cluster: Cluster) -> None:
        self._client = cluster.admin
        self._numbers = itertools.count()
        self._epochs_by_name: dict[str, int] = {}
        self._errors: list[BaseException] = []
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._create_groups) for _ in range(self.THREAD_COUNT)]

    def __enter__(self) -> "EditStream":
        for thread in self._threads:
            thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, error_type: type | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()
        if error is None:
            assert not self._errors
            stored = self._client.call("GET", "/v2.0/address-groups?fields=name&fields=epoch")["address_groups"]
            assert sorted((group["name"], group["epoch"]) for group in stored) == sorted(self._epochs_by_name.items())
            assert len(set(self._epochs_by_name.values())) == len(self._epochs_by_name), "an epoch was issued twice"

    def wait_for_progress(self, edit_count: int = 20) -> None:
        expected_count = len(self._epochs_by_name) + edit_count
        wait_until(lambda: self._errors or len(self._epochs_by_name) >= expected_count, "edits are acknowledged")
        assert not self._errors

    def _create_groups(self) -> None:
        try:
            while not self._stop.wait(self.INTERVAL_SECONDS):
                name = f"group-{next(self._numbers)}"
                response = self._client.request("POST", "/v2.0/address-groups", {"address_group": {"name": name}},
                                                attempt_timeout=0.5)
                assert response.status == 201, response.body
                self._epochs_by_name[name] = response.epoch
        except BaseException as error:
            self._errors.append(error)
