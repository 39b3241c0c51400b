"""Frames reach whichever socket the kernel selects for a port's udp_address."""

import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.control_plane import edit_configs
from support.network import PrivateNetwork
from support.packets import build_udp
from support.vm import Tenant, Vm, assert_delivered, send_until_delivered
from support.waiting import wait_until


def test_socket_that_is_bound_to_the_loopback_device_receives(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
    assert trace_delivery(tenant, client, server) == "passes"
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    assert not tenant.api.call("GET", "/v1/drops")["counts"]


def trace_delivery(tenant: Tenant, client: Vm, server: Vm) -> str:
    """Returns the drop reason, "unknown" or "passes"."""
    query = f"port={client.id}&destination={server.address}&protocol=udp&src_port=1000&dst_port=53"
    source_host, host = tenant.api.call("GET", f"/v1/trace?{query}")["hosts"]
    assert source_host["drop_reason"] is None
    return host["drop_reason"] or ("unknown" if host["destination_device_unknown"] else "passes")


def create_vms_with_nat(tenant: Tenant, source_match: str = "") -> tuple[Vm, Vm]:
    """`source_match` may name the VM link's {address} and {port}."""
    group = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group])
    server = tenant.create_vm(1, [group], None, **{"binding:profile": {"udp_address": "127.0.0.1:7000"}})
    rule = "ip daddr 127.0.0.1 udp dport 7000 dnat to %s:%d" % server.socket.getsockname()
    address, port = server.vm_link.split(":")
    rule = f"{source_match.format(address=address, port=port)} {rule}"
    subprocess.run(["nft", f"table ip vm {{ chain output {{ type nat hook output priority -100; {rule}; }}; }}"],
                   check=True)
    return client, server


def test_a_frame_that_a_nat_rule_delivers_is_no_drop(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    client, server = create_vms_with_nat(tenant)
    assert trace_delivery(tenant, client, server) == "unknown"
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    time.sleep(2)  # A worker reports its counts after it has sent.
    assert "no_device" not in tenant.api.call("GET", "/v1/drops")["counts"]
    assert not server.receive_all(), "a probe reached the hypervisor"

    server.socket.close()
    assert trace_delivery(tenant, client, server) == "unknown"
    client.send(build_udp(client.address, server.address, 1000, 53))
    wait_until(lambda: tenant.api.call("GET", "/v1/drops")["counts"].get("no_device") == 1, "the frame is counted")


def test_a_frame_that_a_source_port_nat_rule_delivers_is_no_drop(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    client, server = create_vms_with_nat(tenant, "udp sport {port}")
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    assert trace_delivery(tenant, client, server) == "unknown"
    time.sleep(2)  # A worker reports its counts after it has sent.
    assert "no_device" not in tenant.api.call("GET", "/v1/drops")["counts"]


@pytest.mark.parametrize("source_match", ["", "udp sport 7100"])
def test_a_frame_that_nat_delivers_from_a_wildcard_link_is_no_drop(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], source_match: str) -> None:
    def set_wildcard_address(config: Json) -> None:
        if config["switch"]["host_id"] == "host-1":
            config["switch"]["vm_link_address"] = "0.0.0.0:7100"

    cluster = start_cluster(2)
    edit_configs(cluster, "switch", set_wildcard_address)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    client, server = create_vms_with_nat(tenant, source_match)
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    time.sleep(2)  # A worker reports its counts after it has sent.
    assert "no_device" not in tenant.api.call("GET", "/v1/drops")["counts"]


def test_a_nat_rule_that_is_added_after_a_trace_delivers(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    client, server = create_vms_with_nat(tenant, "udp sport 1")  # Only turns on connection tracking.
    assert trace_delivery(tenant, client, server) == "unknown"
    rule = "ip daddr 127.0.0.1 udp dport 7000 dnat to %s:%d" % server.socket.getsockname()
    subprocess.run(["nft", f"add rule ip vm output {rule}"], check=True)
    assert trace_delivery(tenant, client, server) == "unknown"
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))


def test_trace_reports_no_drop_with_a_nat_rule_for_the_source_address_and_port(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(2))
    client, server = create_vms_with_nat(tenant, "ip saddr {address} udp sport {port}")
    assert trace_delivery(tenant, client, server) == "unknown"
    assert_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    time.sleep(2)  # A worker reports its counts after it has sent.
    assert "no_device" not in tenant.api.call("GET", "/v1/drops")["counts"]
    assert server.id not in str(tenant.cluster.admin.call("GET", "/v1/status")["problems"])


def test_a_nat_frame_is_no_drop_without_timestamp_data(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    sysctl_path = Path("/proc/sys/net/core/tstamp_allow_data")
    if not sysctl_path.exists():
        pytest.skip("this kernel has no net.core.tstamp_allow_data for each network namespace")
    sysctl_path.write_text("0")
    cluster = start_cluster(2)
    cluster.kill_nodes("switch-1")
    subprocess.run(["setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw",
                    cluster.build_directory / "bin/epochwall", "node", "start", "switch-1",
                    "--state-dir", cluster.directory], check=True)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    client, server = create_vms_with_nat(tenant)
    send_until_delivered(client, server, build_udp(client.address, server.address, 1000, 53))
    for _ in range(50):  # A worker reports its counts after it has sent.
        time.sleep(0.2)
        assert "no_device" not in tenant.api.call("GET", "/v1/drops")["counts"]
