"""Gateways and floating IPs that the stock clients create, with real TCP through them."""

import os
import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from conftest import run_cluster
from support.api import ApiClient
from support.attachment import attach_port
from support.echo_clients import find_observed_address, start_echo_server
from support.namespace_vm import Namespace
from support.outside import OUTSIDE_ADDRESS, Outside
from support.programs import CLIENTS_DIRECTORY
from support.stock_clients import OpenStackCommand, Workspace

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"), reason="gateways need root and bird")


@pytest.fixture(scope="module")
def outside(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Outside]:
    with run_cluster(3, "--gateways", 1) as cluster, \
            closing(Outside(cluster, tmp_path_factory.mktemp("bird"))) as namespace:
        namespace.connect_gateways()
        start_echo_server(namespace)
        yield namespace


def check_connections(outside: Outside, project: ApiClient) -> None:
    """The port `bastion` is 10.0.0.10 and has the floating IP. `node-1` is 10.0.0.11."""
    cluster = outside.cluster
    [floating_ip] = project.call("GET", "/v2.0/floatingips")["floatingips"]
    [router] = project.call("GET", "/v2.0/routers")["routers"]
    [router_ip] = router["external_gateway_info"]["external_fixed_ips"]
    with closing(Namespace()) as bastion, closing(Namespace()) as node:
        for index, (name, namespace) in enumerate((("bastion", bastion), ("node-1", node))):
            [port] = project.call("GET", f"/v2.0/ports?name={name}")["ports"]
            cluster.admin.update_resource("port", port["id"], **{"binding:host_id": f"host-{index}"})
            cluster.admin.wait_until_enforced()
            attach_port(cluster, port["id"], namespace)
            start_echo_server(namespace)
        for client, source, destination, expected_source in (
                (outside, OUTSIDE_ADDRESS, floating_ip["floating_ip_address"], OUTSIDE_ADDRESS),
                (bastion, "10.0.0.10", "10.0.0.11", "10.0.0.10"),
                (bastion, "10.0.0.10", OUTSIDE_ADDRESS, floating_ip["floating_ip_address"]),
                (node, "10.0.0.11", OUTSIDE_ADDRESS, router_ip["ip_address"])):
            assert find_observed_address(client, source, destination) == expected_source


def test_openstack_command_connects_a_bastion(outside: Outside) -> None:
    OpenStackCommand(outside.cluster, None).run(
        "subnet pool create public --share --default --pool-prefix 2001:db8:1::/48 --default-prefix-length 64 -f json")
    project = outside.cluster.admin.create_project()
    command = OpenStackCommand(outside.cluster, project.token)
    *_, subnet6, floating_ip = command.run(
        "network create private -f json", "subnet create v4 --network private --subnet-range 10.0.0.0/24 -f json",
        "router create main --external-gateway public -f json", "router add subnet main v4",
        "security group rule create default --protocol tcp --remote-ip 198.51.100.0/24 -f json",
        *(f"port create {name} --network private --fixed-ip ip-address=10.0.0.{10 + index} -f json"
          for index, name in enumerate(("bastion", "node-1"))),
        "subnet create v6 --network private --ip-version 6 --use-default-subnet-pool -f json",
        "floating ip create public -f json")
    assert subnet6["cidr"] == "2001:db8:1::/64"
    address = floating_ip["floating_ip_address"]
    [[listed]] = command.run(f"floating ip set --port bastion {address}", "floating ip list -f json")
    assert listed["Fixed IP Address"] == "10.0.0.10"
    check_connections(outside, project)
    [router] = command.run(f"floating ip unset --port {address}", f"floating ip delete {address}",
                           "router set main --external-gateway public --disable-snat", "router show main -f json")
    assert router["external_gateway_info"]["enable_snat"] is False
    assert command.run("router unset main --external-gateway", "router remove subnet main v4", "router delete main",
                       "router list -f json") == [[]]


@pytest.mark.skipif(not (CLIENTS_DIRECTORY / "bin/tofu").exists(), reason="run tools/install_clients.sh")
def test_terraform_connects_a_bastion(outside: Outside, tmp_path: Path) -> None:
    project = outside.cluster.admin.create_project()
    shutil.copy(Path(__file__).with_name("bastion.tf"), tmp_path)
    workspace = Workspace(tmp_path, **outside.cluster.get_environment(project.token))
    assert "13 added" in workspace.apply_changes()
    check_connections(outside, project)
    assert "13 destroyed" in workspace.run("destroy", "-auto-approve", "-parallelism=20")
    for kind in ("routers", "ports", "floatingips"):
        assert project.call("GET", f"/v2.0/{kind}")[kind] == []
