"""What holds when `restore`, and the `up` after a disaster recovery, have returned."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.etcd import replace_every_etcd_disk
from support.programs import BUILD_DIRECTORY


def test_restore_waits_until_the_relays_have_the_policy(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    command = [str(BUILD_DIRECTORY / "bin/epochwall"), "restore", str(tmp_path / "backup"),
               "--state-dir", str(cluster.directory)]
    with cluster.keep_paused(*cluster.get_node_names("controller")):
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert process.stdout and any(line.startswith("Restored") for line in process.stdout)
        time.sleep(1)
        assert process.poll() is None
    assert process.communicate(timeout=120)[0] == "" and process.returncode == 0


def test_restore_says_that_it_is_not_enforced_without_a_controller(start_cluster: Callable[..., Cluster],
                                                                   tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    assert "switches enforce the previous policy" in cluster.run_command("restore", tmp_path / "backup").stdout


@pytest.mark.parametrize("arguments", [("gateway",), ("switch", "--host-id", "kvm1")])
def test_up_unregisters_a_removed_node_after_a_recovery(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                        arguments: tuple[str, ...]) -> None:
    def list_host_ids() -> list[str]:
        return [host["host_id"] for kind in ("hosts", "gateways")
                for host in cluster.admin.call("GET", f"/v1/{kind}")[kind]]

    cluster = start_cluster(1)
    cluster.run_command("node", "add", *arguments)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("node", "remove", "kvm1" if "kvm1" in arguments else "gateway-0")
    replace_every_etcd_disk(cluster)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start()
    assert list_host_ids() == ["host-0"]
