"""Multi-machine deployment. Each "machine" is one loopback address and a copy of its directory."""

import json
import os
import re
import shutil
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.deployment import Deployment
from support.namespace_vm import NamespaceVm
from support.programs import run_epochwall
from support.traffic import Traffic
from support.vm import Tenant


@pytest.fixture
def subnet() -> int:
    """Differs between test runs that share a machine."""
    return os.getpid() % 250


@pytest.fixture
def deployment(tmp_path: Path, subnet: int, adopt_cluster: Callable[[Path], Cluster]) -> Deployment:
    return Deployment(tmp_path, subnet, adopt_cluster)


def test_each_machine_gets_only_its_own_secrets(deployment: Deployment, subnet: int) -> None:
    def list_files(machine: int) -> set[str]:
        directory = deployment.operator.directory / "machines" / f"127.5.{subnet}.{machine}"
        return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()}

    assert list_files(2) == {"cluster.json", "switches.json", "ca.pem", "secrets/admin.token", "nodes/etcd-1/bootstrap",
                             *(f"nodes/{role}-1/identity.pem" for role in ("etcd", "controller", "relay"))}
    assert list_files(11) == {"cluster.json", "ca.pem", "secrets/tunnel.keys",
                              *(f"nodes/{role}-{i}/identity.pem" for role in ("switch", "host") for i in (2, 3))}


def test_deployment_runs_grows_and_shrinks(deployment: Deployment, subnet: int) -> None:
    deployment.start()
    operator, machine = deployment.operator, deployment.machines[f"127.5.{subnet}.11"]
    tenant = Tenant(operator)
    group = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group])
    connections = [Connection(client, tenant.create_vm(index, [group])).open() for index in (1, 2)]
    assert any((deployment.root / "data" / f"127.5.{subnet}.11" / "switch-2").iterdir())
    assert not list(operator.directory.rglob("bootstrap"))

    machine.restart_nodes("switch-2")
    connections[1].wait_until_flowing()
    assert "runs on machine" in operator.run_command("node", "start", "switch-2", check=False).stderr

    operator.run_command("node", "add", "switch", "--machine", f"127.5.{subnet}.12")
    assert "directories of the controllers' machines" in operator.run_command("node", "remove", "switch-3").stdout
    deployment.start()
    Connection(client, tenant.create_vm(4, [group])).open()
    assert sorted(path.stem for path in machine.directory.glob("run/*.pid")) == ["host-2", "switch-2"]


def test_tunnel_key_is_rotated_one_step_at_a_time(deployment: Deployment) -> None:
    deployment.start()
    tenant = Tenant(deployment.operator)
    group = tenant.create_open_security_group()
    with Traffic([Connection(tenant.create_vm(0, [group]), tenant.create_vm(2, [group])).open()]) as traffic:
        for expected_message in ("next step", "next step", "completes the rotation"):
            assert expected_message in deployment.operator.run_command("rotate", "tunnel-key").stdout
            deployment.copy_directories()
            deployment.run_on_machines("node", "reload")
    assert traffic.count_lost_packets() == 0
    assert deployment.operator.fetch_metrics("switch-2")["epochwall_reloads_total"] == 3
    assert deployment.operator.run_command("node", "reload", check=False).returncode == 2


def list_key_problems(operator: Cluster) -> set[str]:
    output = run_epochwall("status", "--json", "--state-dir", operator.directory, check=False).stdout
    return {problem["node"] for problem in json.loads(output)["problems"] if problem["kind"] == "keys"}


@pytest.mark.parametrize("secret, machine_number, expected_nodes", [
    ("tunnel-key", 11, {"switch-2", "switch-3"}), ("operator-token", 2, {"controller-1"}),
    ("ca", 2, {"etcd-1", "controller-1", "relay-1"})])
def test_machine_that_misses_a_step_stops_the_rotation(deployment: Deployment, subnet: int, secret: str,
                                                       machine_number: int, expected_nodes: set[str]) -> None:
    def update_machine(name: str) -> None:
        shutil.copytree(operator.directory / "machines" / name, deployment.root / name, dirs_exist_ok=True)
        run_epochwall("node", "reload", "--state-dir", deployment.root / name)
        if secret == "ca":
            assert name != late_machine or list_key_problems(operator) <= {"etcd-1"}
            run_epochwall("node", "restart", "--role", "etcd", "--state-dir", deployment.root / name)

    def read_secrets() -> list[bytes]:
        return [path.read_bytes() for path in (operator.directory / "ca.pem", *operator.directory.glob("secrets/*"))]

    deployment.start()
    operator, late_machine = deployment.operator, f"127.5.{subnet}.{machine_number}"
    for _ in range(3):
        run_epochwall("rotate", secret, "--state-dir", operator.directory)
        for name in deployment.machines.keys() - {late_machine}:
            update_machine(name)
        assert list_key_problems(operator) == expected_nodes
        secrets = read_secrets()
        result = run_epochwall("rotate", secret, "--state-dir", operator.directory, check=False)
        assert result.returncode == 3 and set(re.findall(r"^  (\S+):", result.stderr, re.MULTILINE)) == expected_nodes
        assert read_secrets() == secrets
        update_machine(late_machine)
        assert not list_key_problems(operator)


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(), reason="needs root and /dev/net/tun")
def test_machine_attaches_only_its_own_ports_without_a_token(deployment: Deployment, subnet: int) -> None:
    deployment.start()
    tenant = Tenant(deployment.operator)
    group = tenant.create_open_security_group()
    with closing(NamespaceVm(tenant, 0, [group])) as client, closing(NamespaceVm(tenant, 3, [group])) as server:
        for vm, machine_number, is_own in ((client, 11, False), (client, 10, True), (server, 11, True)):
            result = run_epochwall("port", "attach", vm.id, "--netns", vm.name, "--state-dir",
                                   deployment.root / f"127.5.{subnet}.{machine_number}", check=is_own)
            assert is_own or (result.returncode == 1 and "no port" in result.stderr)
        client.run("ping", "-c", 1, "-w", 30, server.address)
