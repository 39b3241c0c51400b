"""A TUN device serves only the port ID to which it was attached."""

import os
import subprocess
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.namespace_vm import NamespaceVm, list_holder_processes
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
                                reason="attaching a port needs root and /dev/net/tun")


@pytest.mark.parametrize("wipes_switch", [False, True])
def test_device_is_refused_when_another_port_gets_its_number(
        start_cluster: Callable[..., Cluster], release_0_2_0_directory: Path, tmp_path: Path,
        previous_build_directory: Path, wipes_switch: bool) -> None:
    """Only the `restore` of version 0.2.0 reuses a port's number."""
    other_cluster = start_cluster(1, build_directory=release_0_2_0_directory)
    with closing(NamespaceVm(Tenant(other_cluster), 0, [])) as other_vm:
        other_cluster.run_command("backup", tmp_path / "backup")
    # The relays of an upgraded cluster refuse that `restore`.
    cluster = start_cluster(1, build_directory=previous_build_directory)
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", "switch-0")
    with closing(NamespaceVm(Tenant(cluster), 0, [])) as vm:
        assert vm.device == other_vm.device
        cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        cluster.admin.delete_resource("port", vm.id)
        cluster.admin.wait_until_enforced()
        cluster.kill_nodes(*cluster.get_node_names("controller"))
        if wipes_switch:
            cluster.kill_nodes("switch-0")
            cluster.wipe_nodes("switch-0")
        subprocess.run([release_0_2_0_directory / "bin/epochwall-backup", "restore", tmp_path / "backup",
                        "--other-cluster", "--config", cluster.get_node("controller-0")["config_file"]], check=True)
        cluster.start()
        wait_until(lambda: not list_holder_processes(vm), "the switch has refused the device")
        # An exiting process loses its command line before it closes its descriptors.
        wait_until(lambda: "NO-CARRIER" in vm.run("ip", "link", "show", vm.device).stdout, "every queue is closed")
