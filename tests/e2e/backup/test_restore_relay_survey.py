"""What `restore` learns from the relays."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.etcd import replace_every_etcd_disk


def test_slow_restore_counts_the_relays_votes(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """Only a relay's first message has its vote. The next one follows within 100 ms, and is read together with it."""
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    replace_every_etcd_disk(cluster)
    preview = subprocess.check_output(
        ["strace", "--follow-forks", "--seccomp-bpf", "--output=/dev/null", "--trace=/epoll_p?wait",
         "--inject=/epoll_p?wait:delay_exit=120ms:when=1..10",  # Counted per thread, so etcd answers a retry in time.
         cluster.build_directory / "bin/epochwall", "restore", tmp_path / "backup", "--dry-run"],
        env=os.environ | cluster.get_environment() | {"LSAN_OPTIONS": "detect_leaks=0"},  # LSan fails under ptrace.
        text=True, timeout=180)
    assert "stay as relay" in preview and "may be outdated" not in preview
