"""`epochwall backup` and `epochwall restore`."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.etcd import wait_for_switches

GENERATION_SHIFT = 44


def list_network_names(cluster: Cluster) -> list[str]:
    return sorted(network["name"] for network in cluster.admin.call("GET", "/v2.0/networks")["networks"])


def test_restore_into_a_running_cluster_raises_the_generation(start_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = start_cluster(2)
    project = cluster.admin.create_project()
    saved = project.create_resource("network", name="saved")
    cluster.run_command("backup", tmp_path / "backup")
    assert (tmp_path / "backup").stat().st_mode & 0o077 == 0

    for generation in (1, 2):
        project.create_resource("network", name="later")
        cluster.run_command("restore", tmp_path / "backup")
        assert list_network_names(cluster) == ["saved"]
        port = project.create_resource("port", network_id=saved["id"])
        assert port["epoch"] >> GENERATION_SHIFT == generation
        assert port["binding:vif_details"]["port_number"] >> GENERATION_SHIFT == generation
        wait_for_switches(cluster, port["epoch"])


@pytest.mark.parametrize("options, expected_generation", [((), 2), (("--min-generation", 5), 5)])
def test_restore_after_losing_every_etcd_disk(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                              options: tuple[object, ...], expected_generation: int) -> None:
    """Only the relays know that generation 1 has been used."""
    cluster = start_cluster(1)
    cluster.admin.create_resource("network", name="saved")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    cluster.admin.create_resource("network", name="lost")
    members, controllers = cluster.get_node_names("etcd"), cluster.get_node_names("controller")
    cluster.kill_nodes(*members, *controllers)
    cluster.wipe_nodes(*members)
    for name in members:
        (cluster.directory / "nodes" / name / "bootstrap").touch()
    cluster.start_nodes(*members)
    cluster.run_command("restore", tmp_path / "backup", *options)
    cluster.start_nodes(*controllers)
    epoch = cluster.admin.create_resource("network", name="new")["epoch"]
    assert epoch >> GENERATION_SHIFT == expected_generation
    assert list_network_names(cluster) == ["new", "saved"]
    wait_for_switches(cluster, epoch)


def test_damaged_and_foreign_backups_change_nothing(cluster: Cluster, start_cluster: Callable[..., Cluster],
                                                    tmp_path: Path) -> None:
    cluster.admin.create_resource("network", name="kept")
    start_cluster(1).run_command("backup", tmp_path / "foreign")
    (tmp_path / "truncated").write_bytes((tmp_path / "foreign").read_bytes()[:-1])
    for file_name, expected_text in (("foreign", "--other-cluster"), ("truncated", "damaged")):
        result = cluster.run_command("restore", tmp_path / file_name, check=False)
        assert result.returncode != 0 and expected_text in result.stderr
    assert list_network_names(cluster) == ["kept"]
