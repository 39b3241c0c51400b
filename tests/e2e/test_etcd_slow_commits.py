"""Every answer of etcd takes longer than the controller waits for a write that may have been dropped."""

import asyncio
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.control_plane import edit_configs


class DelayingProxy:
    """Forwards TCP connections, and delays what the servers send."""

    def __init__(self) -> None:
        self.delay_seconds = 0.0
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def add_server(self, address: str) -> str:
        """Return the address to use in place of `address`."""
        host, port = address.split(":")

        async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            server_reader, server_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(self._copy_stream(reader, server_writer, False),
                                 self._copy_stream(server_reader, writer, True))

        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(forward, host, 0), self._loop).result()
        self._servers.append(server)
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    def close(self) -> None:
        """The clients must have exited."""
        async def finish_connections() -> None:
            for server in self._servers:
                server.close()
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(finish_connections(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_delayed: bool) -> None:
        with suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                self._loop.call_later(self.delay_seconds if is_delayed else 0, writer.write, data)
        writer.close()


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
