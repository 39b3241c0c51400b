"""The installed units under a running systemd, as docs/deployment.md describes them."""

import fcntl
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.packets import ACK, SYN
from support.programs import BUILD_DIRECTORY, run_epochwall
from support.systemd import Systemd, boot_systemd
from support.traffic import Traffic
from support.vm import Tenant
from support.waiting import wait_until

MACHINE = "127.5.255.1"
TOPOLOGY = f"machines: [{{addresses: {MACHINE}, roles: [etcd, controller, relay], hosts: 2}}]\nsimulated_hosts: false"
NODES = ("etcd-0", "controller-0", "relay-0", "switch-0", "switch-1")
UNITS = [f"epochwall@{name}.service" for name in NODES]


@pytest.fixture
def systemd(private_network: PrivateNetwork, tmp_path: Path) -> Iterator[Systemd]:
    root = tmp_path / "root"
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", root / "local"], check=True, capture_output=True)
    with boot_systemd(root) as instance:
        yield instance
        print(instance.run("journalctl", "--no-pager", "--lines=40"))
    shutil.rmtree(root)


@pytest.fixture
def operator(systemd: Systemd, tmp_path: Path) -> Cluster:
    operator = Cluster(tmp_path / "operator")
    (tmp_path / "topology.yaml").write_text(TOPOLOGY)
    run_epochwall("deploy", tmp_path / "topology.yaml", "--state-dir", operator.directory)
    shutil.copytree(operator.directory / "machines" / MACHINE, tmp_path / "root/var/lib/epochwall")
    systemd.run("systemd-sysusers", "epochwall.conf")
    systemd.run("chown", "-R", "epochwall:", "/var/lib/epochwall")
    assert systemd.run("systemd-analyze", "verify", "--man=no", "epochwall.target", UNITS[0]) == ""
    systemd.run("systemctl", "enable", "--now", "epochwall.target", *UNITS)
    operator.start()
    return operator


def test_units_start_restart_reload_and_stop_the_nodes(systemd: Systemd, operator: Cluster, tmp_path: Path) -> None:
    tenant = Tenant(operator)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    assert [systemd.get_property(unit, "NRestarts") for unit in UNITS] == ["0"] * len(UNITS)
    assert "started, version" in systemd.run("journalctl", "--no-pager", "--unit", UNITS[-1])
    # ProtectSystem=strict must leave /dev/shm writable.
    assert "token" in systemd.run("ls", "/var/lib/epochwall/state/switch-0")

    systemd.run("systemctl", "reload", *UNITS)
    assert [operator.fetch_metrics(name)["epochwall_reloads_total"] for name in NODES[1:]] == [1] * len(NODES[1:])

    # A package manager replaces the file, and the reload then hands over to the new one.
    program, switch_unit = tmp_path / "root/local/bin/epochwall-switch", UNITS[-1]
    shutil.copy(program, program.with_suffix(".new")).replace(program)
    old_process_id = systemd.get_property(switch_unit, "MainPID")
    with Traffic([connection]) as traffic:
        systemd.run("systemctl", "reload", switch_unit)
        new_process_id = systemd.run("cat", "/var/lib/epochwall/run/switch-1.pid").strip()
        assert systemd.get_property(switch_unit, "MainPID") == new_process_id != old_process_id
        assert systemd.get_property(switch_unit, "NRestarts") == "0"
        systemd.run("systemctl", "restart", switch_unit)
        operator.wait_until_healthy(*NODES)
    assert traffic.count_lost_packets() == 0
    journal = systemd.run("journalctl", "--no-pager", "--unit", switch_unit)
    assert "took over" in journal and "not our child" not in journal and "SIGKILL" not in journal

    systemd.run("systemctl", "kill", "--signal=KILL", "--kill-whom=main", *UNITS)
    wait_until(lambda: all(systemd.get_property(unit, "NRestarts") == "1" for unit in UNITS), "the units restart")
    operator.wait_until_healthy(*NODES)
    connection.wait_until_flowing()

    systemd.run("systemctl", "stop", "epochwall.target")
    wait_until(lambda: all(systemd.get_property(unit, "ActiveState") == "inactive" for unit in UNITS),
               "the units stop without a failure")
    systemd.run("systemctl", "start", "epochwall.target")
    operator.wait_until_healthy(*NODES)
    connection.wait_until_flowing()
    tenant.create_open_security_group()


def test_restart_keeps_held_packets(systemd: Systemd, operator: Cluster) -> None:
    tenant = Tenant(operator)
    groups = [tenant.create_open_security_group()]
    established = Connection(tenant.create_vm(0, groups), tenant.create_vm(0, groups)).open()
    handshake = Connection(established.client, established.server)
    operator.wait_until_replicated()
    systemd.run("systemctl", "kill", "--signal=STOP", "--kill-whom=main", "epochwall@switch-1")
    handshake.assert_delivered(True, SYN)
    held_packet = handshake.build_packet(False, SYN | ACK)  # It waits for the paused holder.
    handshake.server.send(held_packet)
    systemd.run("systemctl", "restart", "epochwall@switch-0")
    systemd.run("systemctl", "kill", "--signal=CONT", "--kill-whom=main", "epochwall@switch-1")
    operator.wait_until_healthy("switch-0")
    assert handshake.client.is_received(held_packet)


def test_nodes_read_new_files_that_root_has_copied(systemd: Systemd, operator: Cluster, tmp_path: Path) -> None:
    operator.run_command("rotate", "operator-token")
    for action in ("reload", "restart"):
        subprocess.run(["cp", "-rT", "--preserve=mode", "--remove-destination",
                        operator.directory / "machines" / MACHINE, tmp_path / "root/var/lib/epochwall"], check=True)
        systemd.run("systemctl", action, "epochwall@controller-0")
        operator.wait_until_healthy("controller-0")


def test_units_restart_on_a_full_file_system(systemd: Systemd, operator: Cluster) -> None:
    systemd.run("mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", "/var/lib/epochwall/run")
    systemd.run("fallocate", "--length=4k", "/var/lib/epochwall/run/other.log")
    systemd.run("systemctl", "restart", *UNITS[1:])
    operator.wait_until_healthy(*NODES)


def test_restart_during_an_upgrading_reload_does_not_time_out(systemd: Systemd, operator: Cluster,
                                                              tmp_path: Path) -> None:
    program, switch_unit = tmp_path / "root/local/bin/epochwall-switch", UNITS[-1]
    pid_file = tmp_path / "root/var/lib/epochwall/run/switch-1.pid"
    program.rename(program.with_suffix(".real"))
    program.write_text('#!/bin/sh\nsleep 0.5\nexec "$0.real" "$@"\n')  # The successor starts after the lock below.
    program.chmod(0o755)
    write_time = pid_file.stat().st_mtime_ns
    systemd.run("systemctl", "reload", "--no-block", switch_unit)
    wait_until(lambda: pid_file.stat().st_mtime_ns != write_time, "the reload has checked that pid_file is writable")
    with open(pid_file.with_name(".switch-1.pid.epochwall.tmp"), "a") as temporary_file:
        os.fchmod(temporary_file.fileno(), 0o666)
        fcntl.flock(temporary_file, fcntl.LOCK_EX)  # Blocks the successor's write, which prolongs the handover.
        time.sleep(1.5)
        systemd.run("systemctl", "restart", "--no-block", switch_unit)
        time.sleep(0.2)
    wait_until(lambda: "No jobs" in systemd.run("systemctl", "list-jobs"), "the restart has ended")
    journal = systemd.run("journalctl", "--no-pager", "--unit", switch_unit)
    assert "timed out" not in journal, "the successor got no signal until TimeoutStopSec"
