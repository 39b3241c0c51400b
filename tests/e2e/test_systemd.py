"""The installed units under a running systemd, as docs/deployment.md describes them."""

import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.programs import BUILD_DIRECTORY, run_epochwall
from support.systemd import Systemd, boot_systemd
from support.traffic import Traffic
from support.vm import Tenant
from support.waiting import wait_until

MACHINE = "127.5.255.1"
TOPOLOGY = f"machines: [{{addresses: {MACHINE}, roles: [etcd, controller, relay], hosts: 2}}]\nsimulated_hosts: false"
NODES = ("etcd-0", "controller-0", "relay-0", "switch-0", "switch-1")


@pytest.fixture
def systemd(private_network: PrivateNetwork, tmp_path: Path) -> Iterator[Systemd]:
    root = tmp_path / "root"
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", root / "local"], check=True, capture_output=True)
    with boot_systemd(root) as instance:
        yield instance
        print(instance.run("journalctl", "--no-pager", "--lines=40"))
    shutil.rmtree(root)


def test_units_start_restart_reload_and_stop_the_nodes(systemd: Systemd, tmp_path: Path) -> None:
    operator = Cluster(tmp_path / "operator")
    (tmp_path / "topology.yaml").write_text(TOPOLOGY)
    run_epochwall("deploy", tmp_path / "topology.yaml", "--state-dir", operator.directory)
    shutil.copytree(operator.directory / "machines" / MACHINE, tmp_path / "root/var/lib/epochwall")
    units = [f"epochwall@{name}.service" for name in NODES]
    systemd.run("systemd-sysusers", "epochwall.conf")
    systemd.run("chown", "-R", "epochwall:", "/var/lib/epochwall")
    assert systemd.run("systemd-analyze", "verify", "--man=no", "epochwall.target", units[0]) == ""
    systemd.run("systemctl", "enable", "--now", "epochwall.target", *units)
    operator.start()
    tenant = Tenant(operator)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    assert [systemd.get_property(unit, "NRestarts") for unit in units] == ["0"] * len(units)
    assert "started, version" in systemd.run("journalctl", "--no-pager", "--unit", units[-1])
    # ProtectSystem=strict must leave /dev/shm writable.
    assert "token" in systemd.run("ls", "/var/lib/epochwall/state/switch-0")

    systemd.run("systemctl", "reload", *units)
    assert [operator.fetch_metrics(name)["epochwall_reloads_total"] for name in NODES[1:]] == [1] * len(NODES[1:])

    # A package manager replaces the file, and the reload then hands over to the new one.
    program, switch_unit = tmp_path / "root/local/bin/epochwall-switch", units[-1]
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
    assert "took over" in systemd.run("journalctl", "--no-pager", "--unit", switch_unit)

    systemd.run("systemctl", "kill", "--signal=KILL", "--kill-whom=main", *units)
    wait_until(lambda: all(systemd.get_property(unit, "NRestarts") == "1" for unit in units), "the units restart")
    operator.wait_until_healthy(*NODES)
    connection.wait_until_flowing()

    systemd.run("systemctl", "stop", "epochwall.target")
    wait_until(lambda: all(systemd.get_property(unit, "ActiveState") == "inactive" for unit in units),
               "the units stop without a failure")
    systemd.run("systemctl", "start", "epochwall.target")
    operator.wait_until_healthy(*NODES)
    connection.wait_until_flowing()
    tenant.create_open_security_group()
