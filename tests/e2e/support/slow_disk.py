"""Delays a node's disk syncs."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.cluster import Cluster


@contextmanager
def delay_syncs(cluster: Cluster, name: str, milliseconds: int = 600,
                includes_children: bool = False) -> Iterator[None]:
    process_id = cluster.get_process_id(name)
    child_ids = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split() if includes_children else []
    process_ids = ",".join([str(process_id), *child_ids])
    with subprocess.Popen(["strace", "--follow-forks", f"--attach={process_ids}", "--output=/dev/null",
                           "--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_enter={milliseconds}ms"],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr
            for _ in range(1 + len(child_ids)):
                if "attached" not in (message := tracer.stderr.readline()):
                    pytest.skip(message)
            yield
        finally:
            tracer.kill()  # On SIGTERM, strace waits for ever for a process that is exiting.
