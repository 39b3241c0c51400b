"""The kernel's own stack in VMs and in the outside, through SNAT, floating IPs and routed IPv6."""

import json
import os
import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from conftest import run_cluster
from support.attachment import attach_port, wait_for_ping
from support.cli import Cli
from support.cluster import Cluster
from support.echo_clients import find_observed_address, start_echo_server
from support.namespace_vm import AttachVm, Namespace, Stream
from support.outside import OUTSIDE_ADDRESS, OUTSIDE_ADDRESS6, Outside
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"), reason="gateways need root and bird")

POOL_PREFIX = "2001:db8:1::/48"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(4, "--gateways", 2) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def outside(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Outside]:
    with closing(Outside(cluster, tmp_path_factory.mktemp("bird"))) as namespace:
        namespace.connect_gateways()
        start_echo_server(namespace)
        yield namespace


def get_snat_address(tenant: Tenant, port_id: str) -> str:
    return str(tenant.api.get_resource("port", port_id)["snat_blocks"][0]["ip_address"])


def test_private_vms_share_their_routers_address(outside: Outside, tenant: Tenant, attach_vm: AttachVm) -> None:
    outside.create_router(tenant, enables_snat=True)
    vms = [attach_vm(index, [tenant.create_open_security_group()]) for index in range(2)]
    for vm in vms:
        assert find_observed_address(vm, vm.address, OUTSIDE_ADDRESS, 500) == get_snat_address(tenant, vms[0].id)
        assert "ttl=" in vm.run("ping", "-n", "-c", 1, "-W", 10, "-s", 3000, OUTSIDE_ADDRESS).stdout
    assert "From 10.0.0.1 " in vms[0].run("ping", "-n", "-c", 1, "-W", 10, "-t", 1, OUTSIDE_ADDRESS, check=False).stdout


def test_snat_ports_grow_with_a_vms_connections(outside: Outside, tenant: Tenant, attach_vm: AttachVm) -> None:
    outside.create_router(tenant, enables_snat=True)
    vm = attach_vm(0, [tenant.create_open_security_group()])
    for _ in range(3):  # A closed connection keeps its port for 30 s.
        find_observed_address(vm, vm.address, OUTSIDE_ADDRESS, 800)
    assert tenant.api.get_resource("port", vm.id)["snat_port_count"] in (4096, 8192)


def test_streams_survive_a_wipe_a_floating_ip_and_a_migration(outside: Outside, cluster: Cluster, tenant: Tenant,
                                                              attach_vm: AttachVm) -> None:
    outside.create_router(tenant, enables_snat=True)
    vm = attach_vm(0, [tenant.create_open_security_group()])
    download = Stream(vm, outside, address=OUTSIDE_ADDRESS)
    download.wait_for_more(5 << 20)
    floating_address = outside.create_floating_ip(tenant, vm.id)["floating_ip_address"]
    upload = Stream(outside, vm, address=floating_address)

    def wait_for_both_streams() -> None:
        for stream in (download, upload):
            stream.wait_for_more(5 << 20)

    wait_for_both_streams()
    cluster.restart_nodes("switch-0", wipe=True)
    wait_for_both_streams()
    cluster.admin.update_resource("port", vm.id, **{"binding:host_id": "host-2"})
    wait_for_both_streams()
    for stream in (download, upload):
        stream.finish_and_verify()
    assert find_observed_address(vm, vm.address, OUTSIDE_ADDRESS) == floating_address


def test_tcp_discovers_a_smaller_mtu_outside(outside: Outside, tenant: Tenant, attach_vm: AttachVm) -> None:
    outside.create_router(tenant)
    vm = attach_vm(0, [tenant.create_open_security_group()])
    floating_address = outside.create_floating_ip(tenant, vm.id)["floating_ip_address"]
    for namespace in outside.gateways.values():
        namespace.run("ip", "link", "set", "uplink", "mtu", 1300)
    try:
        stream = Stream(outside, vm, address=floating_address)
        stream.wait_for_more(5 << 20)
        stream.finish_and_verify()
    finally:
        for namespace in outside.gateways.values():
            namespace.run("ip", "link", "set", "uplink", "mtu", 1500)
    assert "mtu 1300" in vm.run("ip", "route", "get", OUTSIDE_ADDRESS).stdout


def test_two_tenants_reach_each_other_by_public_addresses(outside: Outside, cluster: Cluster, tenant: Tenant,
                                                          attach_vm: AttachVm) -> None:
    other = Tenant(cluster)
    outside.create_router(tenant, enables_snat=True)
    outside.create_router(other)
    client = attach_vm(0, [tenant.create_open_security_group()], "10.0.0.5")
    port = cluster.admin.create_resource("port", **{
        "project_id": other.api.project_id, "network_id": other.network_id, "binding:host_id": "host-0",
        "security_groups": [other.create_open_security_group()], "fixed_ips": [{"ip_address": "10.0.0.5"}]})
    floating_address = outside.create_floating_ip(other, port["id"])["floating_ip_address"]
    with closing(Namespace()) as server:
        attach_port(cluster, port["id"], server)
        start_echo_server(server)
        assert find_observed_address(client, client.address, floating_address) == get_snat_address(tenant, client.id)


def test_floating_ip_follows_a_virtual_ip(outside: Outside, tenant: Tenant, attach_vm: AttachVm) -> None:
    virtual_address = "10.0.200.1"
    outside.create_router(tenant)
    reservation = tenant.api.create_resource("port", network_id=tenant.network_id,
                                             fixed_ips=[{"ip_address": virtual_address}])
    floating_address = outside.create_floating_ip(tenant, reservation["id"])["floating_ip_address"]
    for index in range(2):
        vm = attach_vm(index, [tenant.create_open_security_group()])
        tenant.api.update_resource("port", vm.id, allowed_address_pairs=[{"ip_address": virtual_address}])
        tenant.api.call("PUT", f"/v2.0/ports/{vm.id}/claim_addresses", {"addresses": [virtual_address]})
        tenant.api.wait_until_enforced()
        vm.run("ip", "address", "add", virtual_address, "dev", vm.device)
        server = start_echo_server(vm)
        assert find_observed_address(outside, OUTSIDE_ADDRESS, floating_address) == OUTSIDE_ADDRESS
        assert find_observed_address(vm, virtual_address, OUTSIDE_ADDRESS) == floating_address
        server.kill()
        for destination in (floating_address, virtual_address, reservation["id"], vm.id):
            trace = tenant.api.call("GET", f"/v1/trace?source={OUTSIDE_ADDRESS}&destination={destination}&dst_port=80")
            assert (trace["destination"]["port_id"], trace["hosts"][0]["drop_reason"]) == (vm.id, None)


def test_trace_follows_a_packet_to_a_public_address_of_the_cluster(outside: Outside, cluster: Cluster, tenant: Tenant,
                                                                   cli: Cli, attach_vm: AttachVm) -> None:
    outside.create_router(tenant, enables_snat=True)
    group_id = tenant.create_security_group()
    tenant.create_rule(group_id, protocol="icmp")
    client, server = (attach_vm(index, [group_id]) for index in range(2))
    floating_address = outside.create_floating_ip(tenant, server.id)["floating_ip_address"]
    wait_for_ping(client, floating_address)
    for arguments, drop_reason in ((("--protocol", "icmp"), None), (("--dst-port", 443), "policy_denied")):
        trace = cli.run_json("trace", client.id, floating_address, *arguments)
        assert [(host["host_id"], host["drop_reason"]) for host in trace["hosts"]] == [
            ("host-0", None), ("host-1", drop_reason)]
        assert (trace["destination"]["port_id"], trace["untraced_reason"]) == (server.id, None)
    assert cli.run_json("trace", client.id, OUTSIDE_ADDRESS, "--dst-port", 443)["untraced_reason"] is None

    other = Tenant(cluster)
    outside.create_router(other)
    other_address = outside.create_floating_ip(other, other.create_vm(2, []).id)["floating_ip_address"]
    for address in (other_address, get_snat_address(tenant, client.id)):
        output = cli.run("trace", client.id, address, "--dst-port", 443)
        assert "was not traced" in output and "host-2" not in output
    cli.run_failing(1, "trace", OUTSIDE_ADDRESS, other_address, "--dst-port", 443)


def test_only_a_subnet_of_the_pool_is_routed(outside: Outside, cluster: Cluster, tenant: Tenant,
                                             attach_vm: AttachVm) -> None:
    pool = cluster.admin.create_resource("subnetpool", name="public", prefixes=[POOL_PREFIX], shared=True)
    outside.wait_for_next_hops(*outside.gateways, prefix=POOL_PREFIX)
    group_id = tenant.create_open_security_group()
    private_vm = attach_vm(0, [group_id])
    tenant.subnet6_id = tenant.api.create_resource("subnet", network_id=tenant.network_id, ip_version=6,
                                                   subnetpool_id=pool["id"])["id"]
    outside.create_router(tenant)
    vm = attach_vm(1, [group_id])
    start_echo_server(vm)
    assert find_observed_address(vm, vm.address6, OUTSIDE_ADDRESS6) == vm.address6
    assert find_observed_address(outside, OUTSIDE_ADDRESS6, vm.address6) == OUTSIDE_ADDRESS6
    # The first reply's fragments are too big for the gateway.
    assert "ttl=" in vm.run("ping", "-n", "-c", 1, "-w", 10, "-i", 0.2, "-s", 3000, OUTSIDE_ADDRESS6).stdout
    assert private_vm.run("ping", "-n", "-c", 1, "-W", 0.3, OUTSIDE_ADDRESS6, check=False).returncode != 0


def test_inspection_shows_and_ends_connections_with_the_outside(outside: Outside, tenant: Tenant, cli: Cli,
                                                                attach_vm: AttachVm) -> None:
    outside.create_router(tenant, enables_snat=True)
    group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(group_id, protocol="tcp", remote_ip_prefix=OUTSIDE_ADDRESS)
    vm = attach_vm(1, [group_id])
    wait_for_ping(vm, OUTSIDE_ADDRESS)
    download = Stream(vm, outside, 7002, OUTSIDE_ADDRESS)
    download.wait_for_more(1)
    assert cli.run_json("trace", OUTSIDE_ADDRESS, vm.id, "--dst-port", 22)["hosts"][0]["drop_reason"] == "no_assignment"
    floating_ip = outside.create_floating_ip(tenant, vm.id)
    upload = Stream(outside, vm, 7002, floating_ip["floating_ip_address"])
    upload.wait_for_more(1)

    connections = cli.run_json("connections", "--protocol", "tcp")["connections"]
    inbound, outbound = sorted(connections, key=lambda each: each["source"]["port_id"] or "")
    assert (inbound["source"]["port_id"], inbound["public"]) == (None, {"address": floating_ip["floating_ip_address"]})
    assert outbound["public"]["address"] == get_snat_address(tenant, vm.id) and outbound["public"]["l4_port"] >= 1024
    assert f" as {outbound['public']['address']}:" in cli.run("connections")
    for arguments in (("--address", inbound["public"]["address"]),
                      ("--address", outbound["public"]["address"], "--l4-port", outbound["public"]["l4_port"])):
        assert cli.run_json("connections", "--protocol", "tcp", *arguments)["count"] == 1
    for source, drop_reason in ((OUTSIDE_ADDRESS, None), ("198.51.100.2", "policy_denied")):
        assert cli.run_json("trace", source, vm.id, "--dst-port", 22)["hosts"][0]["drop_reason"] == drop_reason
    assert floating_ip["floating_ip_address"] in cli.run("trace", vm.id, OUTSIDE_ADDRESS, "--dst-port", 80)
    for path in (f"security-group-rules/{rule_id}", f"floatingips/{floating_ip['id']}"):
        result = tenant.api.call("POST", "/v1/transactions?dry_run=true",
                                 {"operations": [{"method": "DELETE", "path": f"/v2.0/{path}"}]})
        assert (result["denied_connection_count"], result["host_count"]) == (1, 1), json.dumps(result)

    result = cli.run_json("delete-connections", "--protocol", "tcp")
    assert (result["initiator_count"], result["responder_count"]) == (1, 1)
    wait_until(lambda: "no_connection" in cli.run_json("drops")["counts"], "the streams' packets are dropped")


def test_restore_keeps_the_connections_of_unchanged_assignments(outside: Outside, cluster: Cluster, tenant: Tenant,
                                                                attach_vm: AttachVm, tmp_path: Path) -> None:
    """The last test, because no address can be allocated afterwards."""
    outside.create_router(tenant, enables_snat=True)
    vm = attach_vm(0, [tenant.create_open_security_group()])
    download = Stream(vm, outside, 7003, OUTSIDE_ADDRESS)
    download.wait_for_more(1)
    floating_ip = outside.create_floating_ip(tenant, vm.id)
    cluster.run_command("backup", tmp_path / "backup")
    tenant.api.delete_resource("floatingip", floating_ip["id"])
    assert "no public address is allocated" in cluster.run_command("restore", tmp_path / "backup").stdout
    wait_until(lambda: "no public address is allocated" in cluster.run_command("status", check=False).stdout,
               "status reports the quarantine")
    download.wait_for_more(5 << 20)
    download.finish_and_verify()
    assert tenant.api.get_resource("floatingip", floating_ip["id"])["status"] == "DOWN"
