"""A planned restart that meets a fault either succeeds or leaves the node running."""

import fcntl
import json
import os
import resource
import select
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.traffic import BackgroundTask, Traffic
from support.vm import Tenant
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(2, "--workers", 1)


@pytest.fixture
def connection(cluster: Cluster, tenant: Tenant) -> Connection:
    cluster.wait_until_switches_recovered()
    groups = [tenant.create_open_security_group()]
    return Connection(tenant.create_vm(0, groups), tenant.create_vm(1, groups)).open()


def get_cache_path(cluster: Cluster) -> Path:
    return Path(cluster.get_node("switch-0")["state_dir"], "policy")


def build_restart_command(cluster: Cluster) -> list[str | Path]:
    return [cluster.build_directory / "bin/epochwall", "node", "restart", "switch-0", "--state-dir", cluster.directory]


def trigger_cache_compaction(tenant: Tenant) -> None:
    addresses = [f"20.{index >> 14}.{index >> 6 & 255}.{(index & 63) * 4}/32" for index in range(30_000)]
    tenant.api.call("POST", "/v2.0/address-groups?fields=id", {"address_group": {"addresses": addresses}})
    tenant.api.wait_until_enforced()


@contextmanager
def block_replacement(path: Path) -> Iterator[None]:
    """Make atomic writes of `path` block as on a stalled disk, by locking their temporary file."""
    with open(path.with_name(f".{path.name}.epochwall.tmp"), "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@contextmanager
def exhaust_descriptors(process_id: int) -> Iterator[None]:
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)


@contextmanager
def fill_file_system(directory: Path) -> Iterator[None]:
    """Move the files of `directory` to a file system on which a growing log takes every free block."""
    def run_and_keep_files(*command: str) -> None:
        contents = {path: path.read_bytes() for path in directory.iterdir()}
        if subprocess.run([*command, directory], capture_output=True).returncode:
            pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
        for path, data in contents.items():
            path.write_bytes(data)

    def grow_log() -> None:
        with suppress(OSError), open(directory / "other.log", "ab", buffering=0) as log:
            log.write(bytes(1 << 20))

    run_and_keep_files("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs")
    try:
        grow_log()
        with BackgroundTask(grow_log, 0.0002):
            yield
    finally:
        run_and_keep_files("umount", "--lazy")


def test_successor_without_enough_descriptors_loses_no_packet(cluster: Cluster, connection: Connection) -> None:
    process_id = cluster.get_process_id("switch-0")
    descriptor_count = len(os.listdir(f"/proc/{process_id}/fd"))
    with Traffic([connection]) as traffic:
        for limit in (descriptor_count - 8, descriptor_count - 5):
            result = subprocess.run(["prlimit", f"--nofile={limit}", *build_restart_command(cluster)],
                                    capture_output=True, text=True)
            assert result.returncode == 1 and "still running" in result.stderr
    assert cluster.get_process_id("switch-0") == process_id and traffic.count_lost_packets() == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_switch_returns_if_its_successor_fails_after_the_token(cluster: Cluster, connection: Connection,
                                                               signal_number: int) -> None:
    node, process_id = cluster.get_node("switch-0"), cluster.get_process_id("switch-0")
    with block_replacement(Path(node["pid_file"])), subprocess.Popen(
            [cluster.build_directory / "bin/epochwall-switch", "--config", node["config_file"], "--take-over",
             "--pid-file", node["pid_file"]]) as successor:
        try:
            record_file = Path(node["pid_file"]).with_suffix(".process")
            wait_until(lambda: record_file.read_text().startswith(f"{successor.pid} "), "the successor has the token")
            successor.send_signal(signal_number)
            successor.wait(30)
        finally:
            successor.kill()
    connection.wait_until_flowing()
    cluster.run_command("node", "reload", "switch-0")
    assert cluster.get_process_id("switch-0") == process_id
    assert cluster.fetch_metrics("switch-0")["epochwall_switch_restored_connections_total"] == 0


def get_record_path(cluster: Cluster) -> Path:
    return Path(cluster.get_node("switch-0")["pid_file"]).with_suffix(".process")


@contextmanager
def start_successor(cluster: Cluster) -> Iterator[subprocess.Popen[bytes]]:
    """Yield a successor of switch-0 once it has taken over and is recording itself."""
    node = cluster.get_node("switch-0")
    with subprocess.Popen([cluster.build_directory / "bin/epochwall-switch", "--config", node["config_file"],
                           "--take-over", "--pid-file", node["pid_file"]]) as successor:
        try:
            list_files = ["ls", "-l", f"/proc/{successor.pid}/fd"]
            wait_until(lambda: b"/run/.switch-0." in subprocess.run(list_files, capture_output=True).stdout,
                       "the successor writes its record or pid file")
            yield successor
        finally:
            successor.kill()


@pytest.fixture
def predecessor(cluster: Cluster) -> Iterator[int]:
    """A pidfd of switch-0, which its pid file may no longer name at the end."""
    descriptor = os.pidfd_open(cluster.get_process_id("switch-0"))
    yield descriptor
    with suppress(ProcessLookupError):
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    os.close(descriptor)


def test_stop_late_in_a_handover_ends_both_processes(cluster: Cluster, predecessor: int) -> None:
    with block_replacement(Path(cluster.get_node("switch-0")["pid_file"])), start_successor(cluster) as successor:
        wait_until(lambda: get_record_path(cluster).read_text().startswith(f"{successor.pid} "), "it is recorded")
        cluster.run_command("node", "stop", "switch-0")
        assert successor.poll() is not None
        assert select.select([predecessor], [], [], 0)[0], "the predecessor is still running"


def test_stop_before_the_successor_is_recorded_ends_both_processes(cluster: Cluster, predecessor: int) -> None:
    with ExitStack() as stack:
        with block_replacement(get_record_path(cluster)):
            successor = stack.enter_context(start_successor(cluster))
            stop = stack.enter_context(ThreadPoolExecutor()).submit(cluster.run_command, "node", "stop", "switch-0")
            time.sleep(1)  # The command signals the predecessor, which shows no effect yet.
        stop.result()
        assert successor.poll() is not None
        assert select.select([predecessor], [], [], 0)[0], "the predecessor is still running"


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("successor_fails", [False, True])
def test_stop_signal_to_a_waiting_predecessor_ends_both_processes(
        cluster: Cluster, predecessor: int, stop_signal: signal.Signals, successor_fails: bool) -> None:
    with ExitStack() as stack:
        with block_replacement(Path(cluster.get_node("switch-0")["pid_file"])):
            successor = stack.enter_context(start_successor(cluster))
            signal.pidfd_send_signal(predecessor, stop_signal)
            if successor_fails:
                successor.kill()
        assert select.select([predecessor], [], [], 10)[0], "the predecessor is still running"
        assert successor.wait(10) == (-signal.SIGKILL if successor_fails else 0)


def test_paused_successor_does_not_keep_a_killed_switch_down(cluster: Cluster, tenant: Tenant,
                                                             connection: Connection) -> None:
    with block_replacement(get_cache_path(cluster)):
        trigger_cache_compaction(tenant)
        command = subprocess.Popen(build_restart_command(cluster))
        threads = Path(f"/proc/{command.pid}/task")
        successor_id = int(wait_until(lambda: subprocess.run(["cat", os.devnull, *threads.glob("*/children")],
                                                             capture_output=True).stdout, "the successor runs"))
        wait_until(lambda: "/dev/shm/" in Path(f"/proc/{successor_id}/maps").read_text(), "it has mapped the table")
        os.kill(successor_id, signal.SIGSTOP)
        result = cluster.run_command("node", "start", "switch-0", "--timeout", 1, check=False)
        assert result.returncode == 3 and "another command" in result.stderr
        cluster.kill_nodes("switch-0")
    assert command.wait(60) == 0
    connection.wait_until_flowing()


def test_restart_on_a_stalled_disk_leaves_the_switch_forwarding(cluster: Cluster, tenant: Tenant,
                                                                connection: Connection) -> None:
    with block_replacement(get_cache_path(cluster)), Traffic([connection], 0.05) as traffic:
        trigger_cache_compaction(tenant)
        result = cluster.run_command("node", "restart", "switch-0", check=False)
        assert result.returncode == 1 and "still running" in result.stderr
        assert "policy cache" in cluster.run_command("status", check=False).stdout
    assert traffic.count_lost_packets() == 0
    cluster.wait_until_healthy("switch-0")


def test_restart_needs_no_free_space_for_pid_files(cluster: Cluster, connection: Connection) -> None:
    old_process_ids = {name: cluster.get_process_id(name) for name in ("relay-0", "switch-0")}
    with fill_file_system(cluster.directory / "run"), Traffic([connection]) as traffic:
        cluster.run_command("node", "restart", *old_process_ids, "--timeout", 30)
        assert all(cluster.get_process_id(name) != process_id for name, process_id in old_process_ids.items())
        assert "stopped" not in cluster.run_command("node", "list").stdout
    assert traffic.count_lost_packets() == 0


def test_restart_is_refused_while_the_cache_cannot_be_written(cluster: Cluster, connection: Connection) -> None:
    wait_until(get_cache_path(cluster).exists, "the cache exists")
    get_cache_path(cluster).unlink()
    get_cache_path(cluster).mkdir()
    with Traffic([connection]) as traffic:
        result = cluster.run_command("node", "restart", "switch-0", "--timeout", 30, check=False)
        assert result.returncode == 1 and "still running" in result.stderr
        get_cache_path(cluster).rmdir()
        cluster.wait_until_healthy("switch-0")
        cluster.run_command("node", "restart", "switch-0")
    assert traffic.count_lost_packets() == 0 and "took over" in cluster.read_log("switch-0")


def test_switch_without_descriptors_does_not_spin_on_a_successor(cluster: Cluster) -> None:
    def read_cpu_seconds() -> float:
        fields = Path(f"/proc/{process_id}/task/{process_id}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def read_sleep_count() -> int:
        return int(Path(f"/proc/{process_id}/status").read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])

    process_id = cluster.get_process_id("switch-0")
    with exhaust_descriptors(process_id), socket.socket(socket.AF_UNIX) as successor:
        successor.connect(f"\0epochwall/handover/{cluster.get_node('switch-0')['tunnel_address']}")
        cpu_seconds, sleep_count = read_cpu_seconds(), read_sleep_count()
        time.sleep(1)
        assert read_cpu_seconds() - cpu_seconds < 0.5, "the loop spins on the listener"
        # On a loaded machine, even a spinning loop gets less than half of a core.
        wait_until(lambda: read_sleep_count() > sleep_count + 50, "the event loop sleeps between its events")
    cluster.run_command("node", "restart", "switch-0")
    assert "took over" in cluster.read_log("switch-0")


def test_cache_is_rebuilt_after_a_failed_read(cluster: Cluster, tenant: Tenant, connection: Connection) -> None:
    wait_until(get_cache_path(cluster).exists, "the cache exists")
    get_cache_path(cluster).unlink()
    trigger_cache_compaction(tenant)
    wait_until(get_cache_path(cluster).exists, "the cache has been rebuilt")
    with Traffic([connection]) as traffic:
        cluster.run_command("node", "restart", "switch-0")
    assert traffic.count_lost_packets() == 0 and "took over" in cluster.read_log("switch-0")
    Connection(connection.client, connection.server).open()


def test_cache_is_rebuilt_after_a_failed_append(cluster: Cluster, tenant: Tenant, connection: Connection) -> None:
    cluster.run_command("node", "restart", "switch-0")  # The successor has not opened the file for writing.
    get_cache_path(cluster).unlink()
    tenant.create_open_security_group()
    tenant.api.wait_until_enforced()
    with Traffic([connection]) as traffic:
        cluster.run_command("node", "restart", "switch-0")
    assert traffic.count_lost_packets() == 0 and get_cache_path(cluster).exists()


def test_failed_reload_is_reported_before_the_timeout(cluster: Cluster) -> None:
    (cluster.directory / "secrets/tunnel.keys").write_text("")
    result = cluster.run_command("node", "reload", "switch-0", "relay-0", "--timeout", 30, check=False)
    assert result.returncode == 3 and "switch-0 cannot use a key or certificate file" in result.stderr
    assert cluster.fetch_metrics("relay-0")["epochwall_reloads_total"] == 1


def test_restart_frees_the_sockets_after_an_edit_of_the_tunnel_port(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    node = cluster.get_node("switch-0")
    config = json.loads(Path(node["config_file"]).read_text())
    config["switch"]["tunnel_address"] = f"{node['address']}:7997"
    Path(node["config_file"]).write_text(json.dumps(config))
    result = cluster.run_command("node", "restart", "switch-0", check=False)
    assert result.returncode == 0, result.stderr
