"""Stock Linux guests under QEMU, with virtio-net on TAP devices."""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.api import Json
from support.cluster import Cluster
from support.ethernet import create_bound_port, get_tap_name, run_ip, wait_for_status
from support.qemu import GUEST_DIRECTORY, TIMEOUT, QemuGuest, create_tap_device
from support.traffic import edit_continuously
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = [pytest.mark.usefixtures("module_network"),
              pytest.mark.skipif(not shutil.which("qemu-system-x86_64") or not (GUEST_DIRECTORY / "initramfs").exists(),
                                 reason="QEMU is missing, or tools/build_guest.sh has not run")]

ENFORCEMENT_DEADLINE = 2.0

StartQemu = Callable[..., QemuGuest]


@pytest.fixture
def start_qemu(tmp_path: Path) -> Iterator[StartQemu]:
    def start(cluster: Cluster, port: Json, device: str, destination_host: str | None = None) -> QemuGuest:
        create_tap_device(device)
        stack.callback(run_ip, "link", "delete", device)
        cluster.run_command("port", "attach", port["id"], "--device", device,
                            *(["--host", destination_host] if destination_host else []))
        guest = QemuGuest(device, port["mac_address"], tmp_path, is_incoming=destination_host is not None)
        stack.callback(guest.close)
        return guest

    with ExitStack() as stack:
        yield start


def count_received_segments(guest: QemuGuest) -> int:
    return int(guest.run("awk '/^Tcp: [0-9]/ { print $11 }' /proc/net/snmp"))


def wait_for_segments(guest: QemuGuest) -> None:
    start_count = count_received_segments(guest)
    wait_until(lambda: count_received_segments(guest) > start_count + 20, "the transfer advances", TIMEOUT, 0.1)


def test_guests_keep_a_transfer_through_an_edit_a_kill_and_live_migrations(start_cluster: Callable[..., Cluster],
                                                                           start_qemu: StartQemu) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    subnet = tenant.api.create_resource("subnet", network_id=tenant.network_id, cidr="fd00:1::/64", ip_version=6,
                                        ipv6_address_mode="slaac", ipv6_ra_mode="slaac")
    server_group = tenant.create_security_group()
    tenant.create_rule(server_group, ethertype="IPv6", protocol="ipv6-icmp")
    rule_id = tenant.create_rule(server_group, protocol="tcp", dst_port=7001)
    fixed_ips = [{"subnet_id": tenant.subnet_id}, {"subnet_id": subnet["id"]}]
    client_port = create_bound_port(tenant, 0, [tenant.create_security_group()], fixed_ips=fixed_ips)
    server_port = create_bound_port(tenant, 1, [server_group], fixed_ips=fixed_ips)
    client, server = (start_qemu(cluster, port, get_tap_name(port)) for port in (client_port, server_port))
    for guest, port in ((client, client_port), (server, server_port)):
        guest.wait_until_booted()
        wait_for_status(tenant, port["id"], "ACTIVE")
        for fixed_ip in port["fixed_ips"]:
            wait_until(lambda: f" {fixed_ip['ip_address']}/" in guest.run("ip address | grep -v tentative"),
                       f"the guest has {fixed_ip}", TIMEOUT, 0.1)
    address, address6 = sorted((each["ip_address"] for each in server_port["fixed_ips"]), key=lambda text: ":" in text)
    assert "1 packets received" in client.run(f"ping -c 1 -W 60 {address6}")

    server.run("mkfifo /tmp/copy; head -c 200000 /bin/busybox > /tmp/block; (md5sum < /tmp/copy > /tmp/digest &)")
    server.run("(while [ ! -e /tmp/stop ]; do cat /tmp/block; usleep 20000; done | tee /tmp/copy | nc -l -p 7001 &)")
    wait_until(lambda: ":7001 " in server.run("netstat -ltn"), "the server listens", TIMEOUT, 0.1)
    client.run(f"(sleep 9999 | nc {address} 7001 | md5sum > /tmp/digest &)")
    with edit_continuously(tenant, server_group):
        wait_for_segments(client)
    cluster.restart_nodes("switch-0", "switch-1")
    wait_for_segments(client)

    # As Nova does it, but no client activates the binding: QEMU's announcement does.
    cluster.admin.call("POST", f"/v2.0/ports/{server_port['id']}/bindings", {"binding": {"host": "host-2"}})
    new_server = start_qemu(cluster, server_port, "server-on-2", "host-2")
    cluster.admin.update_resource("port", client_port["id"], **{"binding:profile": {"migrating_to": "host-3"}})
    new_client = start_qemu(cluster, client_port, "client-on-3", "host-3")
    wait_for_segments(client)
    server.migrate_to(new_server)
    wait_for_segments(client)
    client.migrate_to(new_client)
    client, server = new_client, new_server
    wait_for_segments(client)
    assert [cluster.admin.get_resource("port", port["id"])["binding:host_id"]
            for port in (server_port, client_port)] == ["host-2", "host-3"]

    tenant.api.delete_resource("security_group_rule", rule_id)
    time.sleep(ENFORCEMENT_DEADLINE)
    segment_counts = [count_received_segments(guest) for guest in (client, server)]
    time.sleep(1)
    assert [count_received_segments(guest) for guest in (client, server)] == segment_counts

    tenant.create_rule(server_group, protocol="tcp", dst_port=7001)
    server.run("touch /tmp/stop")
    digests = [wait_until(lambda: guest.run("cat /tmp/digest"), "the transfer ends", TIMEOUT, 0.1)
               for guest in (server, client)]
    assert digests[0] == digests[1]
