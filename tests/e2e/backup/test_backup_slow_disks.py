"""`backup` and `restore` while every etcd member's disk is slow."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import edit_configs
from support.etcd import MEMBERS
from support.slow_disk import delay_syncs


def test_restore_succeeds_while_every_sync_takes_a_second(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(1)
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(election_timeout_milliseconds=3000))
    cluster.admin.create_resource("network")
    cluster.run_command("backup", tmp_path / "backup")
    with ExitStack() as stack:
        for name in MEMBERS:
            stack.enter_context(delay_syncs(cluster, name, 1000))
        time.sleep(8)  # Writes must queue behind the slow syncs.
        for action in ("backup", "restore", "restore"):
            result = cluster.run_command(action, tmp_path / "backup", check=False)
            assert result.returncode == 0, result.stderr
