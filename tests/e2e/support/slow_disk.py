"""Delays a node's disk syncs."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from support.cluster import Cluster


@contextmanager
def delay_syncs(cluster: Cluster, name: str, milliseconds: int = 600) -> Iterator[None]:
    with subprocess.Popen(["strace", "--follow-forks", f"--attach={cluster.get_process_id(name)}", "--output=/dev/null",
                           "--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_enter={milliseconds}ms"],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr
            if "attached" not in (message := tracer.stderr.readline()):
                pytest.skip(message)
            yield
        finally:
            tracer.terminate()
