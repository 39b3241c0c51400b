"""The destination MAC address selects among the owners of a prefix, and virtual IPs move between guests."""

import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.attachment import wait_for_ping
from support.cli import Cli
from support.cluster import Cluster
from support.ethernet import AttachGuest, EthernetGuest
from support.namespace_vm import Stream
from support.packets import is_ipv6
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")

MEGABYTE = 1 << 20
VIRTUAL_MAC_ADDRESS = "00:00:5e:00:01:05"

StartKeepalived = Callable[..., subprocess.Popen[str]]


@pytest.fixture
def start_keepalived(attach_guest: AttachGuest, tmp_path: Path) -> Iterator[StartKeepalived]:
    """Depends on `attach_guest`, so that each keepalived stops its child process before the namespaces go."""
    processes = []

    def start(guest: EthernetGuest, address: str, priority: int, options: str = "") -> subprocess.Popen[str]:
        path = tmp_path / f"{guest.name}.conf"
        path.write_text(f"vrrp_instance test {{\ninterface {guest.device}\nversion 3\nvirtual_router_id 5\n{options}\n"
                        f"priority {priority}\nadvert_int 0.3\nvirtual_ipaddress {{\n{address}\n}}\n}}\n")
        processes.append(guest.start("keepalived", "--dont-fork", "--log-console", "--no-syslog", "--vrrp",
                                     "--use-file", path, "--pid", f"{path}.pid", "--vrrp_pid", f"{path}.vrrp.pid"))
        return processes[-1]

    if not shutil.which("keepalived"):
        pytest.skip("keepalived is not installed")
    yield start
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def has_address(guest: EthernetGuest, address: str) -> bool:
    return bool(guest.run("ip", "address", "show", "to", address).stdout)


def test_nodes_that_share_a_pod_prefix_reach_each_others_pods(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    nodes = [attach_guest(tenant, index, [group_id], allowed_address_pairs=[{"ip_address": "10.244.0.0/16"}])
             for index in range(3)]
    for index, node in enumerate(nodes):
        node.run("ip", "address", "add", f"10.244.{index}.1/24", "dev", "lo")
        for other_index, other in enumerate(nodes):
            if other is not node:
                node.run("ip", "route", "add", f"10.244.{other_index}.0/24", "via", other.address,
                         "src", f"10.244.{index}.1")
    for index, node in enumerate(nodes):
        address = f"10.244.{(index + 1) % 3}.1"
        wait_for_ping(node, address)
        assert " 2 received" in node.run("ping", "-c", 2, "-i", 0.01, "-W", 10, "-s", 4000, address).stdout
    nodes[2].address = "10.244.2.1"
    stream = Stream(nodes[1], nodes[2])
    stream.wait_for_more(5 * MEGABYTE)
    stream.finish_and_verify()


def test_an_unanswered_flow_follows_the_guests_route(tenant: Tenant, cli: Cli, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    guest = attach_guest(tenant, 0, [group_id])
    owners = [tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": "10.244.0.0/16"}])
              for index in (1, 2)]
    # The first owner is the active one, and its second datagram takes the fast path.
    for owner in (owners[0], owners[0], owners[1], owners[1], owners[0]):
        guest.run("ip", "route", "replace", "10.244.0.0/16", "via", owner.address)
        guest.run(sys.executable, "-c", "from socket import *\nsender = socket(AF_INET, SOCK_DGRAM)\n"
                  "sender.bind(('', 9))\nsender.sendto(b'x', ('10.244.0.1', 9))")
        packet = owner.receive()
        assert packet and packet.destination == "10.244.0.1"
        trace = cli.run_json("trace", guest.id, "10.244.0.1", "--dst-port", 80, "--via", owner.id)
        assert trace["destination"]["port_id"] == owner.id
        assert [host["drop_reason"] for host in trace["hosts"]] == [None, None]
    assert not any(owner.receive_all() for owner in owners)


def test_a_route_through_an_appliance_passes_it_both_ways(tenant: Tenant, attach_guest: AttachGuest) -> None:
    group_id = tenant.create_open_security_group()
    client, server = attach_guest(tenant, 0, [group_id]), attach_guest(tenant, 1, [group_id])
    appliance = attach_guest(tenant, 2, [group_id], allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
    appliance.run("sysctl", "-q", "net.ipv4.ip_forward=1")
    client.run("ip", "route", "add", server.address, "via", appliance.address)
    # The replies follow their connection's pin, although the server has no such route.
    stream = Stream(client, server)
    stream.wait_for_more(5 * MEGABYTE)
    stream.finish_and_verify()
    forwarded_count = appliance.run("nstat", "--ignore", "--noupdate", "--zeros", "IpExtOutOctets").stdout.split()[-2]
    assert int(forwarded_count) > 5 * MEGABYTE


@pytest.mark.parametrize("address, uses_virtual_mac",
                         [("10.0.200.1", False), ("10.0.200.1", True), ("fd00::200", False)])
def test_keepalived_fails_over_with_multicast_advertisements(tenant: Tenant, attach_guest: AttachGuest,
                                                             start_keepalived: StartKeepalived, address: str,
                                                             uses_virtual_mac: bool) -> None:
    client_group, router_group = tenant.create_open_security_group(), tenant.create_security_group()
    ethertype, remote_prefix = ("IPv6", "2001:db8::/64") if is_ipv6(address) else ("IPv4", "192.0.2.0/24")
    remote_address = remote_prefix.split("/")[0][:-1] + (":1" if is_ipv6(address) else "1")
    tenant.create_rule(router_group, ethertype=ethertype, remote_group_id=client_group)
    rule_id = tenant.create_rule(router_group, ethertype=ethertype, protocol="vrrp")
    mac_field = {"mac_address": VIRTUAL_MAC_ADDRESS} if uses_virtual_mac else {}
    pairs = [{"ip_address": address, **mac_field}, {"ip_address": remote_prefix}]
    client = attach_guest(tenant, 0, [client_group])
    standby, primary = (attach_guest(tenant, index, [router_group], allowed_address_pairs=pairs) for index in (1, 2))
    # Only the virtual IP's owner answers, and only a gratuitous ARP or advertisement can move the client's next hop.
    client.run("ip", "route", "add", remote_prefix, "via", address)
    options = "use_vmac" if uses_virtual_mac else ""

    def assert_becomes_master(master: EthernetGuest, backup: EthernetGuest) -> None:
        backup.run("ip", "address", "flush", "dev", "lo", "to", remote_address)
        master.run("ip", "address", "replace", remote_address, "dev", "lo")
        wait_until(lambda: has_address(master, address) and not has_address(backup, address),
                   f"only {master.id} has {address}")
        wait_for_ping(client, address)
        # Sooner than the client's cache entry could expire.
        wait_until(lambda: client.can_ping(remote_address), "the route leads to the master", timeout=12)

    primary_process = start_keepalived(primary, address, 150, options)
    start_keepalived(standby, address, 100, options)
    assert_becomes_master(primary, standby)
    primary_process.terminate()
    assert_becomes_master(standby, primary)
    primary_process.wait()
    start_keepalived(primary, address, 150, options)
    assert_becomes_master(primary, standby)

    # The advertisements are under the rules. Without them the backup announces the address, and later steps down.
    tenant.delete_rule(rule_id)
    wait_until(lambda: has_address(standby, address), "the backup misses the advertisements")
    tenant.create_rule(router_group, ethertype=ethertype, protocol="vrrp")
    assert_becomes_master(primary, standby)


@pytest.mark.parametrize("address", ["10.0.200.1", "fd00::200"])
def test_an_announcement_alone_moves_an_address_although_the_clients_switch_is_down(
        start_cluster: Callable[..., Cluster], attach_guest: AttachGuest, address: str) -> None:
    tenant = Tenant(start_cluster(4))
    group_id = tenant.create_open_security_group()
    client = attach_guest(tenant, 0, [group_id])
    first, second = (attach_guest(tenant, index, [group_id], allowed_address_pairs=[{"ip_address": address}])
                     for index in (1, 2))
    first.run("ip", "address", "add", address, "dev", first.device)
    wait_for_ping(client, address)
    assert client.get_neighbor(address) == first.mac_address

    tenant.cluster.kill_nodes("switch-0")
    first.run("ip", "address", "flush", "dev", first.device, "to", address)
    if is_ipv6(address):  # The kernel advertises an address when its duplicate address detection ends.
        second.run("sysctl", "-q", f"net.ipv6.conf.{second.device}.ndisc_notify=1")
    second.run("ip", "address", "add", address, "dev", second.device)
    if not is_ipv6(address):
        second.run("busybox", "arping", "-U", "-c", 1, "-w", 1, "-I", second.device, address, check=False)
    wait_until(lambda: tenant.api.get_resource("port", second.id)["address_claims"], "the address is claimed")
    tenant.cluster.start_nodes("switch-0")
    wait_until(lambda: client.get_neighbor(address) == second.mac_address, "the client's cache is updated")
    wait_for_ping(client, address)
