"""Runs one check against a local cluster in a private network namespace."""

import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.network import PrivateNetwork

IS_CONTROL = "--control" in sys.argv


def run_repro(check: Callable[[Cluster, PrivateNetwork], tuple[bool, str]], *up_options: object) -> None:
    """`check` returns whether the promise is broken, and the last line. Exits with 1, 0, or 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="repro-"))
    cluster = Cluster(directory / "c")
    try:
        network = PrivateNetwork()
        try:
            cluster.start(*up_options)
            is_broken, summary = check(cluster, network)
        finally:
            cluster.destroy()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(f"{'BUG' if is_broken else 'OK'}: {summary}")
    sys.exit(1 if is_broken else 0)
