"""Claims, which select the active owner of a shared address."""

import ipaddress
import time
from collections.abc import Callable
from typing import Any

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.packets import build_icmp
from support.vm import Tenant, Vm, assert_delivered
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"
NEIGHBOR_ADVERTISEMENT = 136
OVERRIDE_FLAG = 1 << 29
HOP_LIMIT_OFFSET = 7


def create_client_and_owners(tenant: Tenant, pair: str) -> list[Vm]:
    group_id = tenant.create_open_security_group()
    return [tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": pair}] if index else [])
            for index in range(3)]


def open_connection(client: Vm, owner: Vm, protocol: str) -> Connection:
    connection = Connection(client, owner, protocol)
    connection.addresses = client.address, VIRTUAL_ADDRESS
    return connection.open()


def test_a_claim_moves_new_connections_and_udp_flows(tenant: Tenant, cli: Cli) -> None:
    client, primary, standby = create_client_and_owners(tenant, VIRTUAL_ADDRESS)
    connection, *flows = (open_connection(client, primary, protocol) for protocol in ("tcp", "udp", "udp"))
    Connection(client, primary, "udp").open()

    dry_run = cli.run_json("port", "claim", standby.id, VIRTUAL_ADDRESS, "--dry-run")
    assert (dry_run["moved_flow_count"], dry_run["denied_connection_count"]) == (2, 0)
    assert cli.run("port", "addresses", standby.id).split()[-3:] == [VIRTUAL_ADDRESS, "standby", primary.id]
    cli.run("port", "claim", standby.id, VIRTUAL_ADDRESS, "--wait")
    assert cli.run("port", "addresses", standby.id).split()[-3:] == [VIRTUAL_ADDRESS, "active", standby.id]

    open_connection(client, standby, "tcp")
    connection.assert_flowing()
    for flow in flows:
        flow.server = standby
        flow.open()
    assert "10.0.200.2" in cli.run_failing(1, "port", "claim", standby.id, "10.0.200.2").stderr


def test_a_dry_run_counts_a_flow_that_the_new_owner_would_deny(tenant: Tenant, cli: Cli) -> None:
    client, primary, standby = create_client_and_owners(tenant, VIRTUAL_ADDRESS)
    tenant.api.update_resource("port", standby.id, security_groups=[])
    tenant.api.wait_until_enforced()
    open_connection(client, primary, "udp")
    dry_run = cli.run_json("port", "claim", standby.id, VIRTUAL_ADDRESS, "--dry-run")
    assert (dry_run["moved_flow_count"], dry_run["denied_connection_count"]) == (0, 1)


def count_moved_and_denied_flows(cli: Cli, new_owner: Vm) -> tuple[int, int]:
    dry_run = cli.run_json("port", "claim", new_owner.id, VIRTUAL_ADDRESS, "--dry-run")
    return dry_run["moved_flow_count"], dry_run["denied_connection_count"]


def test_a_dry_run_counts_no_pinned_flow_and_each_other_flow_once(tenant: Tenant, cli: Cli) -> None:
    client, primary, standby = create_client_and_owners(tenant, VIRTUAL_ADDRESS)
    unpinned_flow, pinned_flow = (open_connection(client, primary, "udp") for _ in range(2))
    for owner in (standby, primary):  # The standby's open pins the tuple, and the primary's reply takes the pin.
        assert_delivered(owner, client, pinned_flow.build_packet(from_client=False, payload=b"pin"))
    assert count_moved_and_denied_flows(cli, standby) == (1, 0)

    cli.run("port", "claim", standby.id, VIRTUAL_ADDRESS, "--wait")
    pinned_flow.assert_flowing()
    unpinned_flow.server = standby
    unpinned_flow.open()
    assert count_moved_and_denied_flows(cli, primary) == (1, 0)
    assert count_moved_and_denied_flows(cli, standby) == (0, 0)


@pytest.mark.parametrize("change", [{"admin_state_up": False}, {"allowed_address_pairs": []}])
def test_a_dry_run_moves_the_udp_flows_of_an_owner_that_cannot_receive(tenant: Tenant, change: dict[str, Any]) -> None:
    client, primary, standby = create_client_and_owners(tenant, VIRTUAL_ADDRESS)
    _, *flows = (open_connection(client, primary, protocol) for protocol in ("tcp", "udp", "udp"))
    operation = {"method": "PUT", "path": f"/v2.0/ports/{primary.id}", "body": {"port": change}}
    dry_run = tenant.api.call("POST", "/v1/transactions?dry_run=true", {"operations": [operation]})
    assert (dry_run["moved_flow_count"], dry_run["denied_connection_count"]) == (2, 1)

    tenant.api.update_resource("port", primary.id, **change)
    tenant.api.wait_until_enforced()
    for flow in flows:
        flow.server = standby
        flow.open()


def build_advertisement(address: str) -> bytes:
    packet = bytearray(build_icmp("fe80::1", "ff02::1", NEIGHBOR_ADVERTISEMENT, rest_of_header=OVERRIDE_FLAG,
                                  payload=ipaddress.ip_address(address).packed))
    packet[HOP_LIMIT_OFFSET] = 255
    return bytes(packet)


@known_issue
def test_an_advertisement_from_a_paused_switch_overrides_no_later_one(start_cluster: Callable[..., Cluster]) -> None:
    cluster, address = start_cluster(3), "fd00::201"
    tenant = Tenant(cluster)
    client, primary, standby = create_client_and_owners(tenant, address)
    cluster.run_command("port", "claim", primary.id, address, "--wait")
    with cluster.keep_paused("switch-2"):
        standby.send(build_advertisement(address))
        time.sleep(0.2)
        primary.send(build_advertisement(address))
        time.sleep(0.2)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and not tenant.api.get_resource("port", standby.id)["address_claims"]:
        time.sleep(0.05)
    time.sleep(1.5)  # An address moves at most once a second.
    trace = tenant.api.call("GET", f"/v1/trace?port={client.id}&destination={address}&protocol=tcp&dst_port=80")
    check_promise(trace["destination"]["port_id"] != standby.id, "the earlier advertisement has the address")


def test_one_unsolicited_neighbor_advertisement_claims_an_address_of_a_prefix(tenant: Tenant) -> None:
    client, primary, standby = create_client_and_owners(tenant, "fd00::200/120")
    standby.send(build_advertisement("fd00::201"))
    wait_until(lambda: tenant.api.get_resource("port", standby.id)["address_claims"], "the claim is granted")
    tenant.api.wait_until_enforced(tenant.api.get_resource("port", standby.id)["epoch"])
    for owner, address in ((standby, "fd00::201"), (primary, "fd00::202")):
        connection = Connection(client, owner)
        connection.addresses = client.address6, address
        connection.open()


def test_a_port_that_reserves_an_address_does_not_hide_its_owner(tenant: Tenant) -> None:
    client, primary, _ = create_client_and_owners(tenant, "10.0.200.0/24")
    tenant.api.create_resource("port", network_id=tenant.network_id, fixed_ips=[{"ip_address": VIRTUAL_ADDRESS}])
    tenant.api.wait_until_enforced()
    open_connection(client, primary, "tcp")
