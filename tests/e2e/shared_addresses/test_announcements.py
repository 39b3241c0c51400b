"""A VM's announcement claims a shared address, but not if it has waited and the VM has given up the address."""

import ipaddress
import sys
import time
from collections.abc import Callable

import pytest

from support.attachment import wait_for_ping
from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.packets import Packet, build_icmp, build_ip, insert_checksum
from support.vm import Tenant, Vm
from support.waiting import wait_until

ADDRESS = "fd00::201"
NEIGHBOR_SOLICITATION, NEIGHBOR_ADVERTISEMENT = 135, 136
SOLICITED_FLAG, OVERRIDE_FLAG = 1 << 30, 1 << 29
VRRP = 112


def create_client_and_owners(tenant: Tenant, pair: str) -> list[Vm]:
    group_id = tenant.create_open_security_group()
    return [tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": pair}] if index else [])
            for index in range(3)]


def build_advertisement(destination: str = "ff02::1", flags: int = OVERRIDE_FLAG) -> bytes:
    packet = build_icmp(ADDRESS, destination, NEIGHBOR_ADVERTISEMENT, rest_of_header=flags,
                        payload=ipaddress.ip_address(ADDRESS).packed)
    return packet[:7] + b"\xff" + packet[8:]


def build_vrrp_advertisement() -> bytes:
    """Version 3, with priority 100 and an interval of 1 s."""
    message = insert_checksum(bytes([0x31, 5, 100, 1, 0, 100, 0, 0]) + ipaddress.ip_address(ADDRESS).packed, 6)
    packet = build_ip("fe80::1", "ff02::12", VRRP, message)
    return packet[:7] + b"\xff" + packet[8:]


def receive_probe(vm: Vm) -> Packet:
    probe = vm.receive()
    assert probe and (probe.icmp_type, probe.destination) == (NEIGHBOR_SOLICITATION, ADDRESS)
    return probe


def answer_probe(vm: Vm, probe: Packet) -> None:
    vm.send(build_advertisement(probe.source, SOLICITED_FLAG | OVERRIDE_FLAG))


def get_claim_epoch(tenant: Tenant, port_id: str) -> int:
    return max((claim["epoch"] for claim in tenant.api.get_resource("port", port_id)["address_claims"]), default=0)


def announce_address(tenant: Tenant, vm: Vm) -> None:
    """Announce once, and answer probes until `vm` has a new claim."""
    old_epoch = get_claim_epoch(tenant, vm.id)
    vm.send(build_advertisement())

    def has_new_claim() -> bool:
        if probe := vm.receive(0.05):
            answer_probe(vm, probe)
        return get_claim_epoch(tenant, vm.id) > old_epoch

    wait_until(has_new_claim, f"{vm.id} has a new claim")


def assert_keeps_address(tenant: Tenant, client: Vm, owner: Vm) -> None:
    deadline = time.monotonic() + 2.5  # An address moves at most once a second.
    while time.monotonic() < deadline:
        trace = tenant.api.call("GET", f"/v1/trace?port={client.id}&destination={ADDRESS}&protocol=tcp&dst_port=80")
        assert trace["destination"]["port_id"] == owner.id
        time.sleep(0.05)


def test_one_unsolicited_neighbor_advertisement_claims_an_address_of_a_prefix(tenant: Tenant) -> None:
    client, primary, standby = create_client_and_owners(tenant, "fd00::200/120")
    announce_address(tenant, standby)
    tenant.api.wait_until_enforced(get_claim_epoch(tenant, standby.id))
    standby.receive_all()
    for owner, address in ((standby, ADDRESS), (primary, "fd00::202")):
        connection = Connection(client, owner)
        connection.addresses = client.address6, address
        connection.open()


def test_linux_answers_the_probe_on_a_tun_device(tenant: Tenant, attach_vm: AttachVm) -> None:
    group_id = tenant.create_open_security_group()
    client, *owners = (attach_vm(index, [group_id]) for index in range(3))
    for vm in owners:
        tenant.api.update_resource("port", vm.id, allowed_address_pairs=[{"ip_address": ADDRESS}])
    tenant.api.wait_until_enforced()
    standby = owners[1]
    standby.run("ip", "address", "add", ADDRESS, "dev", standby.device, "nodad")
    standby.run(sys.executable, "-c", "from socket import *\nsocket(AF_PACKET, SOCK_DGRAM)"
                f".sendto({build_advertisement()!r}, ({standby.device!r}, 0x86dd))")
    wait_for_ping(client, ADDRESS)


def test_an_advertisement_from_a_paused_switch_overrides_no_later_one(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, primary, standby = create_client_and_owners(tenant, ADDRESS)
    cluster.run_command("port", "claim", primary.id, ADDRESS, "--wait")
    with cluster.keep_paused("switch-2"):
        standby.send(build_advertisement())
        time.sleep(0.2)
        primary.send(build_advertisement())
        time.sleep(0.2)
    assert_keeps_address(tenant, client, primary)

    # The standby's answer waits too, and the master's announcement voids it.
    standby.receive_all()
    standby.send(build_advertisement())
    probe = receive_probe(standby)
    with cluster.keep_paused("switch-2"):
        answer_probe(standby, probe)
        announce_address(tenant, primary)
        time.sleep(1)
    assert_keeps_address(tenant, client, primary)

    # The master's earlier announcement does not prevent a real failover.
    announce_address(tenant, standby)


@pytest.mark.parametrize("is_still_master", [False, True])
def test_vrrp_from_a_paused_switch_claims_only_if_it_goes_on(start_cluster: Callable[..., Cluster],
                                                             is_still_master: bool) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    client, primary, standby = create_client_and_owners(tenant, ADDRESS)
    cluster.run_command("port", "claim", primary.id, ADDRESS, "--wait")
    with cluster.keep_paused("switch-2"):
        time.sleep(3)  # The standby misses three advertisements.
        standby.send(build_vrrp_advertisement())
        standby.send(build_advertisement())
    standby.send(build_vrrp_advertisement())  # The master's reply to this one would end its mastership.

    def is_claimed() -> bool:
        standby.send(build_vrrp_advertisement())
        return get_claim_epoch(tenant, standby.id) > 0

    if is_still_master:
        wait_until(is_claimed, "the standby has a claim")
    else:
        assert_keeps_address(tenant, client, primary)
