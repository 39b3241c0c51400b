"""Gateways as nodes of a cluster: their registration, their commands and their external device."""

import os
import subprocess
from collections.abc import Callable
from contextlib import closing

import pytest
from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.namespace_vm import Namespace
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until


def list_gateways(cluster: Cluster) -> dict[str, bool]:
    return {item["host_id"]: item["reachable"] for item in cluster.admin.call("GET", "/v1/gateways")["gateways"]}


def test_a_gateway_is_neither_a_host_for_ports_nor_a_holder(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2, "--gateways", 1)
    assert list_gateways(cluster) == {"gateway-0": True}
    cluster.wait_until_switches_recovered()
    hosts = cluster.admin.call("GET", "/v1/hosts")["hosts"]
    assert {host["host_id"]: host["holders"] for host in hosts} == {"host-0": ["host-1"], "host-1": ["host-0"]}
    tenant = Tenant(cluster)
    port = {"project_id": tenant.api.project_id, "network_id": tenant.network_id, "binding:host_id": "gateway-0"}
    assert cluster.admin.request("POST", "/v2.0/ports", {"port": port}).status == 400
    assert tenant.api.request("GET", "/v1/gateways").status == 403
    assert "OK: no problems" in cluster.run_command("status").stdout

    cluster.run_command("node", "add", "gateway")
    cluster.run_command("gateway", "drain", "gateway-0")
    assert "up,draining" in cluster.run_command("gateway", "list").stdout
    assert cluster.run_command("gateway", "drain", "host-0", check=False).returncode == 2
    cluster.run_command("node", "remove", "gateway-0")
    cluster.stop()
    cluster.start()
    assert list_gateways(cluster) == {"gateway-1": True}


@pytest.mark.skipif(os.geteuid() != 0, reason="attaching a gateway needs root")
def test_the_external_device_returns_to_a_restarted_gateway(start_cluster: Callable[..., Cluster]) -> None:
    def has_device() -> bool:
        return cluster.fetch_metrics("gateway-0")["epochwall_gateway_has_device"] == 1

    def attach(node: str, namespace_name: str) -> subprocess.CompletedProcess[str]:
        return cluster.run_command("gateway", "attach", node, "--netns", namespace_name, check=False)

    cluster = start_cluster(1, "--gateways", 1)
    namespace, own_namespace_name = Namespace(), f"epochwall-test-own-{os.getpid()}"
    try:
        subprocess.run(["ip", "netns", "attach", own_namespace_name, str(os.getpid())], check=True)
        assert "own namespace" in attach("gateway-0", own_namespace_name).stderr
        assert "not gateway" in attach("switch-0", namespace.name).stderr
        assert not has_device()
        assert attach("gateway-0", namespace.name).returncode == 0
        assert has_device()
        assert "already attached" in attach("gateway-0", namespace.name).stderr
        cluster.restart_nodes("gateway-0", wipe=True)
        wait_until(has_device, "the restarted gateway has its device")
        cluster.run_command("node", "restart", "gateway-0")
        assert has_device()
    finally:
        subprocess.run(["ip", "netns", "delete", own_namespace_name])
        namespace.close()
    wait_until(lambda: not has_device(), "the gateway has lost the deleted device")


@known_issue
def test_a_namespace_with_a_route_to_the_underlay_is_refused(private_network: PrivateNetwork,
                                                             start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, "--gateways", 1)
    with closing(Namespace()) as namespace:
        subprocess.run(["ip", "link", "add", "outside", "up", "type", "veth", "peer", "name", "underlay", "netns",
                        namespace.name], check=True)
        namespace.run("ip", "link", "set", "underlay", "up")
        namespace.run("ip", "route", "add", cluster.get_node("switch-0")["address"], "dev", "underlay")
        result = cluster.run_command("gateway", "attach", "gateway-0", "--netns", namespace.name, check=False)
        assert result.returncode == 0 or "underlay" in result.stderr
        check_promise(result.returncode != 0, "the namespace is accepted")


@pytest.mark.skipif(os.geteuid() != 0, reason="attaching a gateway needs root")
def test_a_removed_gateway_leaves_neither_its_device_nor_its_routes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, "--gateways", 1)
    network = cluster.admin.create_resource("network", **{"router:external": True})
    cluster.admin.create_resource("subnet", network_id=network["id"], ip_version=4, cidr="203.0.113.0/24")
    with closing(Namespace()) as namespace:
        cluster.run_command("gateway", "attach", "gateway-0", "--netns", namespace.name)
        wait_until(lambda: "blackhole" in namespace.run("ip", "route").stdout, "the prefix has its routes")
        cluster.run_command("node", "remove", "gateway-0")
        wait_until(lambda: "ew-" not in namespace.run("ip", "link").stdout, "the device is deleted")
        assert namespace.run("ip", "route").stdout == ""


@pytest.mark.skipif(os.geteuid() != 0, reason="attaching a gateway needs root")
@pytest.mark.parametrize("underlay_mtu, expected_mtu", [(1450, 1350), (9000, 1400)])
def test_the_external_device_fits_the_underlay(start_cluster: Callable[..., Cluster], underlay_mtu: int,
                                               expected_mtu: int) -> None:
    cluster = start_cluster(1, "--gateways", 1, "--underlay-mtu", underlay_mtu)
    with closing(Namespace()) as namespace:
        cluster.run_command("gateway", "attach", "gateway-0", "--netns", namespace.name)
        assert f" mtu {expected_mtu} " in namespace.run("ip", "link", "show", "ew-gateway-0").stdout
