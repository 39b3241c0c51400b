"""Routers that the stock clients create, with real TCP through them."""

import os
import shutil
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from support.api import ApiClient
from support.attachment import attach_port
from support.cluster import Cluster
from support.namespace_vm import Namespace
from support.programs import CLIENTS_DIRECTORY
from support.stock_clients import OpenStackCommand, Workspace

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
                                reason="attaching a port needs root and /dev/net/tun")


@contextmanager
def start_guests(cluster: Cluster, project: ApiClient, directory: Path) -> Iterator[Namespace]:
    """Bind the ports vm-0 and vm-1, and return the first. The second serves HTTP, also at 172.17.0.5."""
    with closing(Namespace()) as client, closing(Namespace()) as server:
        for index, namespace in enumerate((client, server)):
            [port] = project.call("GET", f"/v2.0/ports?name=vm-{index}")["ports"]
            cluster.admin.update_resource("port", port["id"], **{"binding:host_id": f"host-{index}"})
            cluster.admin.wait_until_enforced()
            attach_port(cluster, port["id"], namespace)
        server.run("ip", "address", "add", "172.17.0.5/32", "dev", "lo")
        (directory / "page").write_text("routed")
        server.start_server(80, sys.executable, "-m", "http.server", "--bind", "::", "--directory", directory, 80)
        yield client


def fetch_page(client: Namespace, host: str, timeout: float = 30) -> str:
    return client.run("curl", "--noproxy", "*", "--max-time", timeout, f"http://{host}/page", check=False).stdout


def test_openstack_command_routes_between_networks(cluster: Cluster, tmp_path: Path) -> None:
    project = cluster.admin.create_project()
    command = OpenStackCommand(cluster, project.token)
    subnets = [f"{family}-{index}" for index in range(2) for family in ("v4", "v6")]
    *_, router, ports = command.run(
        *(line for index in range(2) for line in (
            f"network create net-{index} -f json",
            f"subnet create v4-{index} --network net-{index} --subnet-range 10.{index}.0.0/24 -f json",
            f"subnet create v6-{index} --network net-{index} --subnet-range fd0{index}::/64 --ip-version 6 -f json",
            f"port create vm-{index} --network net-{index} --fixed-ip ip-address=10.{index}.0.10"
            f" --fixed-ip ip-address=fd0{index}::10 --allowed-address ip-address=172.{16 + index}.0.0/16 -f json")),
        "router create main --tag red -f json", *(f"router add subnet main {subnet}" for subnet in subnets),
        "router add route main --route destination=172.17.0.0/16,gateway=10.1.0.10 -f json",
        "router show main -f json", "port list --router main -f json")
    assert len(router["interfaces_info"]) == 4 and [port["Status"] for port in ports] == ["ACTIVE"] * 4
    with start_guests(cluster, project, tmp_path) as client:
        assert [fetch_page(client, host) for host in ("10.1.0.10", "[fd01::10]", "172.17.0.5")] == ["routed"] * 3
        command.run("router set main --no-route", "router remove subnet main v6-1")
        project.wait_until_enforced(project.get_resource("router", router["id"])["epoch"])
        assert fetch_page(client, "10.1.0.10") == "routed"
        assert fetch_page(client, "[fd01::10]", 0.5) == fetch_page(client, "172.17.0.5", 0.5) == ""
    assert command.run(*(f"router remove subnet main {subnet}" for subnet in subnets[:3]), "router delete main",
                       "router list -f json") == [[]]


@pytest.mark.skipif(not (CLIENTS_DIRECTORY / "bin/tofu").exists(), reason="run tools/install_clients.sh")
def test_terraform_routes_between_networks(cluster: Cluster, tmp_path: Path) -> None:
    project = cluster.admin.create_project()
    shutil.copy(Path(__file__).with_name("routers.tf"), tmp_path)
    workspace = Workspace(tmp_path, **cluster.get_environment(project.token))
    assert "15 added" in workspace.apply_changes()
    with start_guests(cluster, project, tmp_path) as client:
        assert [fetch_page(client, host) for host in ("10.1.0.10", "172.17.0.5")] == ["routed"] * 2
    assert "15 destroyed" in workspace.run("destroy", "-auto-approve", "-parallelism=20")
    assert project.call("GET", "/v2.0/routers")["routers"] == project.call("GET", "/v2.0/ports")["ports"] == []
