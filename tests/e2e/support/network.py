"""A private network namespace, and partitions inside it."""

import ctypes
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from .cluster import Cluster

CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class PrivateNetwork:
    """Holds the calling thread, and the threads and processes that it starts, in a new network namespace.

    Raises PermissionError without CAP_SYS_ADMIN.
    """

    def __init__(self) -> None:
        self._original_namespace = open("/proc/thread-self/ns/net")
        _check_result(_libc.unshare(CLONE_NEWNET))
        self._namespace_name = os.readlink("/proc/thread-self/ns/net")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self._run_nft("add table ip partition\nadd chain ip partition input { type filter hook input priority 0; }")

    def close(self) -> None:
        _check_result(_libc.setns(self._original_namespace.fileno(), CLONE_NEWNET))
        self._original_namespace.close()

    def cut_links(self, cluster: Cluster, sources: Sequence[str], destinations: Sequence[str],
                  one_way: bool = False) -> None:
        """Drop packets between two lists of node names. With `one_way`, only those from `sources`."""
        sides = [", ".join(cluster.get_node(name)["address"] for name in names) for names in (sources, destinations)]
        for source, destination in [sides] if one_way else [sides, sides[::-1]]:
            self._run_nft(f"add rule ip partition input ip saddr {{ {source} }} ip daddr {{ {destination} }} drop")

    def isolate_nodes(self, cluster: Cluster, *names: str) -> None:
        """Cut `names` off from every other node. The test itself still reaches them."""
        self.cut_links(cluster, names, [node["name"] for node in cluster.manifest["nodes"]
                                        if node["name"] not in names and node["role"] != "host"])

    def heal(self) -> None:
        self._run_nft("flush chain ip partition input")

    @contextmanager
    def partition(self, cluster: Cluster, sources: Sequence[str], destinations: Sequence[str],
                  one_way: bool = False) -> Iterator[None]:
        """As `cut_links`, for the duration of a `with` block."""
        self.cut_links(cluster, sources, destinations, one_way)
        try:
            yield
        finally:
            self.heal()

    def _run_nft(self, script: str) -> None:
        assert os.readlink("/proc/thread-self/ns/net") == self._namespace_name, "not in the private network namespace"
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
