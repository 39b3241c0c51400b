"""Adding the first gateway to a cluster of the previous release."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded


def test_a_refused_node_leaves_nothing_that_blocks_the_upgrade(start_cluster: Callable[..., Cluster],
                                                               previous_build_directory: Path) -> None:
    cluster = start_cluster(1, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    nodes = cluster.manifest["nodes"]
    for roles in (["etcd", "relay", "controller"], ["switch"]):
        for arguments in (["gateway"], ["switch", "--zone", "east"]):
            assert "finished upgrade" in cluster.run_command("node", "add", *arguments, check=False).stderr
        assert cluster.manifest["nodes"] == nodes
        for role in roles:
            cluster.run_command("node", "restart", "--role", role)
    wait_until_upgraded(cluster)
    assert "gateway-0" in cluster.run_command("node", "add", "gateway").stdout
