"""Real applications on the kernel's TCP stack, in namespaces attached with `epochwall port attach`."""

import json
import os
import random
import shutil
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.namespace_vm import STREAM_PORT, AttachVm, NamespaceVm, Stream, list_holder_processes
from support.packets import build_echo
from support.traffic import edit_continuously
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/net/tun").exists(),
                                reason="attaching a port needs root and /dev/net/tun")

OVERLAY_MTU = 1400
ENFORCEMENT_DEADLINE = 2.0
GIGABYTE = 1 << 30

VmPair = tuple[NamespaceVm, NamespaceVm]


def require_program(name: str) -> None:
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")


@pytest.fixture
def vms(tenant: Tenant, attach_vm: AttachVm) -> VmPair:
    """A client on host 0 that accepts no connection, and an open server on host 1."""
    return attach_vm(0, [tenant.create_security_group()]), attach_vm(1, [tenant.create_open_security_group()])


def assert_ping(vm: NamespaceVm, address: str, *options: object) -> None:
    assert " 3 received" in vm.run("ping", "-c", 3, "-i", 0.01, "-W", 10, *options, address).stdout


def test_ping_follows_the_rules_in_both_families(vms: VmPair) -> None:
    client, server = vms
    for server_address, client_address in ((server.address, client.address), (server.address6, client.address6)):
        assert_ping(client, server_address)
        assert server.run("ping", "-c", 1, "-W", 0.3, client_address, check=False).returncode == 1


def test_fragmented_ping(vms: VmPair) -> None:
    client, server = vms
    for address in (server.address, server.address6):
        assert_ping(client, address, "-s", 20000)


def test_vm_with_too_large_an_mtu_learns_the_path_mtu(vms: VmPair) -> None:
    client, server = vms
    assert f"mtu {OVERLAY_MTU}" in client.run("ip", "link", "show", client.device).stdout
    client.run("ip", "link", "set", client.device, "mtu", 9000)
    for address in (server.address, server.address6):
        assert client.run("ping", "-c", 1, "-W", 10, "-M", "do", "-s", 3000, address, check=False).returncode == 1
        assert f"mtu {OVERLAY_MTU}" in client.run("ip", "route", "get", address).stdout
        assert_ping(client, address, "-s", 3000)


def test_curl_downloads_a_file(vms: VmPair, tmp_path: Path) -> None:
    require_program("curl")
    client, server = vms
    contents = random.Random(1).randbytes(20_000_001)
    (tmp_path / "file").write_bytes(contents)
    server.start_server(80, sys.executable, "-m", "http.server", "--bind", "::", "--directory", tmp_path, 80)
    for host in (server.address, f"[{server.address6}]"):
        client.run("curl", "--silent", "--fail", "--noproxy", "*", "--output", tmp_path / "copy", f"http://{host}/file")
        assert (tmp_path / "copy").read_bytes() == contents
    counters = client.run("nstat", "--ignore", "--noupdate", "--zeros", "TcpInCsumErrors").stdout
    assert counters.split()[-2] == "0"


# Each direction has its own processes. With --bidir, both ends of iperf3 3.12 can fill their windows and never read.
@pytest.mark.parametrize("client_options", [[[], ["--reverse"]], [["--udp", "--bitrate", "10M"]]], ids=["tcp", "udp"])
def test_iperf3(vms: VmPair, client_options: list[list[str]]) -> None:
    require_program("iperf3")
    client, server = vms
    for port, _ in enumerate(client_options, 5201):
        server.start_server(port, "iperf3", "--server", "--one-off", "--port", port)
    processes = [client.start("iperf3", "--client", server.address6, "--port", port, "--time", 1, "--json", *options)
                 for port, options in enumerate(client_options, 5201)]
    for process in processes:
        totals = json.loads(process.communicate(timeout=60)[0])["end"]["sum_received"]
        assert totals["bytes"] > 100_000
        assert totals.get("lost_packets", 0) == 0


def test_namespace_talks_to_a_vm_link_port_on_its_own_host(tenant: Tenant, attach_vm: AttachVm) -> None:
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), attach_vm(0, [group])
    client.send(build_echo(client.address, server.address, identifier=1, payload=b"hello"))
    reply = client.receive()
    assert reply and reply.payload == b"hello"


def test_transfer_survives_edits_kills_wipes_and_migration(cluster: Cluster, tenant: Tenant, vms: VmPair) -> None:
    client, server = vms
    faults: list[Callable[[], object]] = [
        lambda: cluster.restart_nodes("switch-0"),
        lambda: cluster.restart_nodes("switch-1"),
        lambda: cluster.restart_nodes("switch-0", "switch-1"),
        lambda: cluster.restart_nodes("switch-0", wipe=True),
        lambda: cluster.restart_nodes("switch-1", wipe=True),
        lambda: cluster.restart_nodes("switch-0", "switch-1", wipe=True),
        lambda: cluster.admin.update_resource("port", server.id, **{"binding:host_id": "host-2"}),
        lambda: cluster.admin.update_resource("port", client.id, **{"binding:host_id": "host-2"}),
    ]
    stream = Stream(client, server)
    with ExitStack() as stack:
        for vm in vms:
            stack.enter_context(edit_continuously(tenant, vm.port["security_groups"][0], interval=0.001))
        for inject_fault in faults:
            stream.wait_for_more(GIGABYTE // 4)
            cluster.wait_until_switches_recovered()
            inject_fault()
        stream.wait_for_more(GIGABYTE // 4)
    stream.finish_and_verify()


def test_revoked_stream_stops_while_only_the_server_sends_and_resumes(tenant: Tenant, attach_vm: AttachVm) -> None:
    server_group = tenant.create_security_group()
    rule = tenant.create_rule(server_group, protocol="tcp", dst_port=STREAM_PORT)
    stream = Stream(attach_vm(0, [tenant.create_open_security_group()]), attach_vm(1, [server_group]))
    stream.wait_for_more(10_000_000)

    tenant.api.delete_resource("security_group_rule", rule)
    deadline = time.monotonic() + ENFORCEMENT_DEADLINE
    time.sleep(ENFORCEMENT_DEADLINE + 1)
    assert stream.get_progress()[0] < deadline

    tenant.create_rule(server_group, protocol="tcp", dst_port=STREAM_PORT)
    stream.wait_for_more(10_000_000)
    stream.finish_and_verify()


def test_deleting_the_namespace_or_the_device_ends_the_holder(cluster: Cluster, vms: VmPair) -> None:
    client, server = vms
    assert len(list_holder_processes(server)) == 1
    server.run("ip", "link", "delete", server.device)
    wait_until(lambda: not list_holder_processes(server), "the holder exits")
    cluster.run_command("port", "attach", server.id, "--netns", server.name)
    assert_ping(client, server.address)

    client.close()
    wait_until(lambda: not list_holder_processes(client), "the holder exits")


def test_unusable_arguments_are_refused_with_a_reason(cluster: Cluster, tenant: Tenant, vms: VmPair) -> None:
    client, _ = vms
    unbound_port = tenant.api.create_resource("port", network_id=tenant.network_id)
    for port_id, namespace, token, reason in [
            (client.id, client.name, None, "already attached"),
            (client.id, "no-such-namespace", None, "ip netns add"),
            (client.id, client.name, tenant.api.token, "operator"),
            (unbound_port["id"], client.name, None, "binding:host_id"),
            (tenant.create_vm(0, []).id, client.name, None, "udp_address")]:
        result = cluster.run_command("port", "attach", port_id, "--netns", namespace, token=token, check=False)
        assert result.returncode != 0 and reason in result.stderr


def test_device_follows_its_port_between_hosts(cluster: Cluster, vms: VmPair) -> None:
    client, server = vms
    for host_id in ("host-2", "host-0", "host-3"):
        cluster.admin.update_resource("port", server.id, **{"binding:host_id": host_id})
        wait_until(lambda: client.run("ping", "-c", 1, "-W", 0.2, server.address, check=False).returncode == 0,
                   f"the server answers on {host_id}")
        cluster.admin.wait_until_enforced()
        assert_ping(client, server.address)


def test_planned_restarts_cost_attached_vms_no_packet(cluster: Cluster, vms: VmPair) -> None:
    client, server = vms
    stream = Stream(client, server)
    for _ in range(3):
        stream.wait_for_more(GIGABYTE // 64)
        cluster.run_command("node", "restart", "switch-0", "switch-1")
    stream.finish_and_verify()
    # A lost segment would have left later ones out of order.
    assert client.count_out_of_order_segments() == 0


def test_packets_for_an_attached_vm_wait_for_a_killed_switch(tenant: Tenant, vms: VmPair) -> None:
    server, sender = vms[1], tenant.create_vm(0, [tenant.create_security_group()])
    tenant.cluster.kill_nodes("switch-1")
    for sequence in range(20):
        sender.send(build_echo(sender.address, server.address, 1, sequence))
    tenant.cluster.start_nodes("switch-1")
    assert all(sender.receive() for _ in range(20))


def test_packets_of_a_long_outage_are_discarded_and_counted(tenant: Tenant, vms: VmPair) -> None:
    client, receiver = vms[0], tenant.create_vm(1, [tenant.create_open_security_group()])
    tenant.cluster.kill_nodes("switch-0")
    client.run("ping", "-c", 5, "-i", 0.01, "-W", 3, receiver.address, check=False)
    tenant.cluster.start_nodes("switch-0")
    wait_until(lambda: tenant.api.call("GET", "/v1/drops")["counts"].get("receive_overflow", 0) >= 5,
               "the discarded packets are counted")
    assert not receiver.receive_all()
