"""A port's `status` follows its device and its host."""

import functools
import subprocess
from collections.abc import Callable

import pytest

from support.api import ApiClient
from support.attachment import attach_port
from support.cluster import Cluster
from support.namespace_vm import AttachVm
from support.network import PrivateNetwork
from support.packets import build_udp
from support.vm import Tenant, send_until_delivered
from support.waiting import wait_until


def wait_for_status(api: ApiClient, port_id: str, status: str) -> None:
    wait_until(lambda: api.get_resource("port", port_id)["status"] == status, f"port {port_id} is {status}")
    assert {"id": port_id} in api.call("GET", f"/v2.0/ports?status={status}&fields=id")["ports"]


def test_bound_port_without_a_device_is_down(cluster: Cluster, tenant: Tenant) -> None:
    port = cluster.admin.create_resource("port", network_id=tenant.network_id, **{"binding:host_id": "host-0"})
    cluster.admin.wait_until_enforced()
    assert port["status"] == tenant.api.get_resource("port", port["id"])["status"] == "DOWN"


def test_status_follows_a_tun_device(cluster: Cluster, tenant: Tenant, attach_vm: AttachVm) -> None:
    vm = attach_vm(0, [])
    wait_for_status(tenant.api, vm.id, "ACTIVE")
    device = vm.run("ip", "-brief", "link", "show", "type", "tun").stdout.split()[0]
    for arguments, status in [(("set", device, "down"), "DOWN"), (("set", device, "up"), "ACTIVE"),
                              (("delete", device), "DOWN")]:
        vm.run("ip", "link", *arguments)
        wait_for_status(tenant.api, vm.id, status)
    attach_port(cluster, vm.id, vm)
    wait_for_status(tenant.api, vm.id, "ACTIVE")


def test_status_follows_the_socket_and_the_host(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    first, second = tenant.create_vm(0, []), tenant.create_vm(1, [])
    wait_for_status(tenant.api, first.id, "ACTIVE")
    cluster.kill_nodes("switch-0")
    wait_for_status(tenant.api, first.id, "DOWN")
    cluster.start_nodes("switch-0")
    wait_for_status(tenant.api, first.id, "ACTIVE")
    second.socket.close()
    wait_for_status(tenant.api, second.id, "DOWN")

    for name in cluster.get_node_names("controller", "relay"):
        cluster.kill_nodes(name)
        statuses = [port["status"] for port in tenant.api.call("GET", "/v2.0/ports")["ports"]]
        assert statuses[0] != "DOWN" and statuses[1] != "ACTIVE", f"after the loss of {name}"
        cluster.start_nodes(name)
        cluster.wait_until_healthy(name)


@pytest.mark.parametrize("matches_address", [False, True])
def test_a_port_behind_a_nat_rule_for_the_vm_link_is_active(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], matches_address: bool) -> None:
    cluster = start_cluster(1, "--workers", 2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    vm, peer = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.admin.update_resource("port", vm.id, **{"binding:profile": {"udp_address": "127.0.0.9:9"}})
    wait_for_status(cluster.admin, vm.id, "DOWN")
    link_address, link_port = vm.vm_link.split(":")
    match = f"udp sport {link_port}" + (f" ip saddr {link_address}" if matches_address else "")
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "add table ip vm\nadd chain ip vm output { type nat hook output priority 0; }\n"
        f"add rule ip vm output ip daddr 127.0.0.9 {match} dnat to %s:%d\n" % vm.socket.getsockname()))
    send_frame = functools.partial(send_until_delivered, peer, vm, build_udp(peer.address, vm.address, 700, 80))
    if matches_address:
        send_frame()
    wait_for_status(cluster.admin, vm.id, "ACTIVE")
    if matches_address:
        vm.socket.close()
    else:
        send_frame()
        subprocess.run(["nft", "flush chain ip vm output"], check=True)
    wait_for_status(cluster.admin, vm.id, "DOWN")


def test_a_port_behind_nat_is_active(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    vm = Tenant(cluster).create_vm(0, [])
    address, port = vm.socket.getsockname()
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "add table ip vm\nadd chain ip vm output { type nat hook output priority 0; }\n"
        f"add rule ip vm output ip daddr 127.0.0.9 udp dport 9 dnat to {address}:{port}\n"))
    cluster.admin.update_resource("port", vm.id, **{"binding:profile": {"udp_address": "127.0.0.9:9"}})
    cluster.admin.wait_until_enforced()
    assert cluster.admin.get_resource("port", vm.id)["status"] == "ACTIVE"

    # The probes of an address must not keep a later rule from applying to it.
    cluster.admin.update_resource("port", vm.id, **{"binding:profile": {"udp_address": "127.0.0.9:10"}})
    wait_for_status(cluster.admin, vm.id, "DOWN")
    subprocess.run(["nft", f"add rule ip vm output ip daddr 127.0.0.9 udp dport 10 dnat to {address}:{port}"],
                   check=True)
    wait_for_status(cluster.admin, vm.id, "ACTIVE")
    vm.socket.close()
    wait_for_status(cluster.admin, vm.id, "DOWN")
