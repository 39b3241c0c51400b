"""The background process of `port attach`: how it starts, and which users it trusts."""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest

from support.attachment import attach_port, kill_holder, send_datagrams, wait_for_ping
from support.cluster import Cluster
from support.namespace_vm import AttachVm, NamespaceVm, list_holder_processes
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until

NOBODY_USER_ID = 65534
# Listens at the abstract address argv[1] as another user, and prints how many descriptors its first client sends.
MOCK_SWITCH = f"""
import os, socket, sys
os.setuid({NOBODY_USER_ID})
listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
listener.bind("\\0" + sys.argv[1])
listener.listen()
listener.settimeout(30)
print("ready", flush=True)
print(len(listener.accept()[0].recvmsg(1024, 1024)[1]))
"""


@pytest.fixture
def cluster(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(2)


@pytest.fixture
def peer(tenant: Tenant, attach_vm: AttachVm) -> NamespaceVm:
    return attach_vm(1, [tenant.create_open_security_group()])


@pytest.fixture
def vm(tenant: Tenant, peer: NamespaceVm) -> Iterator[NamespaceVm]:
    """Not attached."""
    with closing(NamespaceVm(tenant, 0, peer.port["security_groups"])) as unattached_vm:
        yield unattached_vm


def build_attach_command(cluster: Cluster, vm: NamespaceVm) -> list[str]:
    return [str(cluster.build_directory / "bin/epochwall"), "port", "attach", vm.id, "--netns", vm.name,
            "--state-dir", str(cluster.directory)]


def test_holder_outlives_the_terminal_session(cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    # On one core, the real-time command then exits before its child runs, unless it waits for it.
    scheduling = ["taskset", "-c", str(min(os.sched_getaffinity(0))), "chrt", "--reset-on-fork", "--fifo", "1"]
    if subprocess.run([*scheduling, "true"]).returncode != 0:
        pytest.skip("real-time scheduling is not permitted")
    master, terminal = os.openpty()
    with open(master, "rb"), open(terminal, "rb"):
        subprocess.run([*scheduling, "setsid", "--ctty", "--wait", *build_attach_command(cluster, vm)],
                       stdin=terminal, check=True)
    wait_for_ping(vm, peer.address)
    assert list_holder_processes(vm)


def test_switch_restarts_while_a_holder_is_stopped(cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    attach_port(cluster, vm.id, vm)
    wait_for_ping(vm, peer.address)
    [holder] = list_holder_processes(vm)
    os.kill(holder, signal.SIGSTOP)
    try:
        cluster.run_command("node", "restart", "switch-0")
        wait_for_ping(vm, peer.address)
        cluster.restart_nodes("switch-0")
        cluster.run_command("node", "restart", "switch-0")
    finally:
        os.kill(holder, signal.SIGCONT)
    wait_for_ping(vm, peer.address)


def test_holder_keeps_no_descriptor_of_its_caller(cluster: Cluster, vm: NamespaceVm, tmp_path: Path) -> None:
    with open(tmp_path / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        subprocess.run(build_attach_command(cluster, vm), pass_fds=[lock.fileno()], check=True)
    assert subprocess.run(["flock", "--nonblock", tmp_path / "lock", "true"]).returncode == 0


def test_command_works_without_standard_streams(cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    subprocess.run(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *build_attach_command(cluster, vm)], check=True)
    cluster.restart_nodes("switch-0")
    wait_for_ping(vm, peer.address)


def test_second_holder_reports_only_new_overflows(cluster: Cluster, tenant: Tenant, vm: NamespaceVm) -> None:
    def fetch_overflow_count() -> int:
        return tenant.api.call("GET", "/v1/drops")["counts"].get("receive_overflow", 0)

    for _ in range(2):
        attach_port(cluster, vm.id, vm)
        with cluster.keep_paused("switch-0"):
            send_datagrams(vm, 5000)
        expected_count = int(vm.run("cat", f"/sys/class/net/{vm.device}/statistics/tx_dropped").stdout)
        wait_until(lambda: fetch_overflow_count() >= expected_count, "the device's drops are reported")
        assert fetch_overflow_count() == expected_count > 0
        kill_holder(vm)


def test_device_is_not_offered_to_another_user(cluster: Cluster, vm: NamespaceVm) -> None:
    cluster.run_command("node", "stop", "switch-0")
    wait_until(lambda: not cluster.find_keeper_process_id("switch-0"), "the switch's sockets are closed")
    name = f"epochwall/attach/{cluster.get_node('switch-0')['address']}:6081"
    with subprocess.Popen([sys.executable, "-c", MOCK_SWITCH, name], stdout=subprocess.PIPE, text=True) as mock:
        assert mock.stdout and mock.stdout.readline() == "ready\n"
        result = attach_port(cluster, vm.id, vm, check=False)
        assert mock.stdout.readline() == "0\n"
    assert result.returncode == 1 and "owner of --state-dir" in result.stderr


def test_devices_work_after_the_directory_gets_another_owner(
        cluster: Cluster, vm: NamespaceVm, peer: NamespaceVm) -> None:
    attach_port(cluster, vm.id, vm)
    cluster.destroy()
    subprocess.run(["chown", "-R", str(NOBODY_USER_ID), cluster.directory], check=True)
    with tempfile.TemporaryDirectory() as program_directory:  # The user may be unable to read the build directory.
        os.chmod(program_directory, 0o755)
        for suffix in ("", "-etcd", "-controller", "-relay", "-switch", "-keeper", "-host"):
            shutil.copy(cluster.build_directory / f"bin/epochwall{suffix}", program_directory)

        def run_as_owner(*arguments: str) -> None:
            subprocess.run([f"{program_directory}/epochwall", *arguments, "--state-dir", cluster.directory],
                           user=NOBODY_USER_ID, group=NOBODY_USER_ID, extra_groups=[], cwd="/", check=True)

        try:
            run_as_owner("up")
            wait_for_ping(vm, peer.address)
        finally:
            run_as_owner("down", "--drop-connections")
