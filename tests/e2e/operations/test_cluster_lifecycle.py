"""`epochwall up`, `down` and `node start` on a local cluster."""

import json
import os
import shutil
import stat
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import edit_configs
from support.programs import run_epochwall
from support.vm import Tenant


def test_manifest_gives_every_node_its_own_address_and_absolute_paths(cluster: Cluster) -> None:
    nodes = cluster.manifest["nodes"]
    assert [len(cluster.get_nodes(role)) for role in ("etcd", "controller", "relay", "switch", "host")] == [
        3, 3, 3, 4, 4]
    assert len({node["address"] for node in nodes}) == len(nodes)
    for node in nodes:
        assert node["address"].startswith("127.")
        assert Path(node["state_dir"]).is_absolute() and Path(node["state_dir"]).is_dir()
        assert not Path(node["config_file"]).is_relative_to(node["state_dir"])
        assert cluster.is_healthy(node["name"])
    assert {host["host_id"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]} == {
        node["host_id"] for node in cluster.get_nodes("switch")}


def test_only_the_control_plane_raises_its_scheduling_weight(cluster: Cluster) -> None:
    inherited_value = os.getpriority(os.PRIO_PROCESS, 0)
    is_permitted = subprocess.check_output(["nice", "-n", "-10", "nice"], stderr=subprocess.DEVNULL) == b"-10\n"
    for node in cluster.manifest["nodes"]:
        is_raised = is_permitted and inherited_value == 0 and node["role"] in ("etcd", "controller", "relay")
        process_id = cluster.get_process_id(node["name"])
        assert os.getpriority(os.PRIO_PROCESS, process_id) == (-10 if is_raised else inherited_value), node["name"]
        # Without CAP_SYS_ADMIN the kernel limits the rate of these changes.
        if os.geteuid() == 0 and Path("/proc/self/autogroup").exists():
            assert Path(f"/proc/{process_id}/autogroup").read_text().split()[-1] == ("-10" if is_raised else "0")


def test_secrets_are_only_in_private_files(cluster: Cluster) -> None:
    tunnel_key = (cluster.directory / "secrets/tunnel.keys").read_text().split()[1]
    secrets = [text.encode() for text in (cluster.admin.token, tunnel_key, "PRIVATE KEY")]
    files = [path for path in cluster.directory.rglob("*")
             if path.is_file() and not path.is_relative_to(cluster.directory / "state")]
    secret_files = [path for path in files if any(secret in path.read_bytes() for secret in secrets)]
    assert len(secret_files) == len(cluster.manifest["nodes"]) + 5
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_files} == {0o600}


def test_up_on_a_running_cluster_restarts_nothing(cluster: Cluster) -> None:
    names = [node["name"] for node in cluster.manifest["nodes"]]
    process_ids = [cluster.get_process_id(name) for name in names]
    cluster.start("--hosts", 4)
    cluster.start_nodes("switch-0")
    assert [cluster.get_process_id(name) for name in names] == process_ids


def test_up_keeps_a_machine_that_the_operator_has_changed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    cluster.admin.call("PUT", "/v1/hosts/host-0", {"host": {"machine": "rack-1"}})
    cluster.stop()
    cluster.start()
    assert cluster.is_healthy("switch-0")
    assert cluster.admin.call("GET", "/v1/hosts/host-0")["host"]["machine"] == "rack-1"


def test_bad_arguments_are_named(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "ca.pem").write_text("not a cluster's")
    for arguments, message in ((["up", "--hosts", "5"], "--hosts is 5"),
                               (["node", "start", "switch-9"], "switch-9"),
                               (["down", "--state-dir", str(tmp_path)], "holds no cluster"),
                               (["up", "--hosts", "1", "--state-dir", str(tmp_path)], "ca.pem already exists")):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 2 and message in result.stderr


def test_stopped_and_moved_cluster_resumes_with_its_connections(
        adopt_cluster: Callable[[Path], Cluster], tmp_path: Path) -> None:
    cluster = adopt_cluster(tmp_path / "first")
    cluster.start("--hosts", 2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    cluster.stop()
    assert not any(cluster.is_healthy(node["name"]) for node in cluster.manifest["nodes"])

    moved = adopt_cluster(cluster.directory.rename(tmp_path / "it's moved"))
    moved.start()
    assert moved.admin.get_resource("security_group", group)["name"] == "open"
    connection.wait_until_flowing()
    sourced = subprocess.run(["sh", "-c", '. "$0"; printenv OS_TOKEN', moved.directory / "openrc"],
                             capture_output=True, text=True, check=True)
    assert sourced.stdout.strip() == moved.admin.token


def test_clusters_created_at_once_do_not_collide(adopt_cluster: Callable[[Path], Cluster], tmp_path: Path) -> None:
    clusters = [adopt_cluster(tmp_path / name) for name in ("first", "second")]
    with ThreadPoolExecutor() as executor:
        # Two of the commands race for one directory.
        list(executor.map(lambda cluster: cluster.start("--hosts", 1), [*clusters, clusters[0]]))
    assert clusters[0].admin.urls != clusters[1].admin.urls
    clusters[0].stop()
    assert all(clusters[1].is_healthy(node["name"]) for node in clusters[1].manifest["nodes"])


def test_reused_process_id_is_not_signalled(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    old_process_id = cluster.get_process_id("host-0")
    cluster.kill_nodes("host-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        for path in cluster.directory.glob("run/host-0.*"):
            path.write_text(path.read_text().replace(str(old_process_id), str(unrelated_process.pid), 1))
        cluster.stop()
        assert unrelated_process.poll() is None


def test_daemon_that_fails_to_start_is_reported_with_its_log(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    cluster.kill_nodes("relay-0")
    Path(cluster.get_node("relay-0")["config_file"]).write_text('{"unknown_setting": 1}')
    result = cluster.run_command("node", "start", "relay-0", check=False)
    assert result.returncode == 1
    assert "relay-0 is not running" in result.stderr and "unknown_setting" in result.stderr

    result = cluster.run_command("up", check=False)
    assert result.returncode == 2 and "unknown_setting" in result.stderr
    Path(cluster.get_node("relay-0")["config_file"]).unlink()
    shutil.rmtree(cluster.get_node("relay-0")["state_dir"])
    cluster.start()
    assert cluster.is_healthy("relay-0")


def test_failed_first_start_leaves_no_process(adopt_cluster: Callable[[Path], Cluster], tmp_path: Path) -> None:
    cluster = adopt_cluster(tmp_path)
    result = run_epochwall("up", "--hosts", 1, "--state-dir", tmp_path, "--timeout", 0, check=False)
    assert result.returncode == 3 and "not ready" in result.stderr
    assert cluster.run_command("node", "list").stdout.count("stopped") == len(cluster.manifest["nodes"])


def test_switches_coalesce_if_they_outnumber_the_allowed_cores(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    config_file = Path(cluster.get_node("switch-0")["config_file"])
    cores = os.sched_getaffinity(0)
    assert ("coalescing_microseconds" in config_file.read_text()) == (len(cores) < 2)
    os.sched_setaffinity(0, {min(cores)})
    try:
        cluster.start()
    finally:
        os.sched_setaffinity(0, cores)
    assert json.loads(config_file.read_text())["switch"]["coalescing_microseconds"] > 0


def test_edited_settings_survive_restart_and_up(start_cluster: Callable[..., Cluster]) -> None:
    def read_config(name: str) -> Json:
        return json.loads(Path(cluster.get_node(name)["config_file"]).read_text())

    cluster = start_cluster(2)
    edit_configs(cluster, "switch", lambda config: config["switch"].update(coalescing_microseconds=0))
    edit_configs(cluster, "relay", lambda config: config.update(log_level="debug"))
    (cluster.directory / "nodes/switch-1/config.generated.json").unlink()  # As in a directory of version 0.1.0.
    cluster.run_command("node", "restart", "--role", "switch")
    cluster.start()
    assert read_config("relay-0")["log_level"] == "debug"
    assert "replaces the edited log_level" in cluster.run_command(
        "up", "--max-connections", 5000, "--log-level", "error").stderr
    for config in map(read_config, ("switch-0", "switch-1")):
        assert (config["switch"]["coalescing_microseconds"], config["switch"]["max_connections"]) == (0, 5000)
        assert config["log_level"] == "error"
    assert read_config("relay-0")["log_level"] == "error"

    config_file = Path(cluster.get_node("switch-0")["config_file"])
    config_file.write_text(config_file.read_text().replace("coalescing_microseconds", "coalescing"))
    result = cluster.run_command("node", "restart", "switch-0", check=False)
    assert result.returncode == 2 and "coalescing" in result.stderr and cluster.is_healthy("switch-0")
