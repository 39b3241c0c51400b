"""Claims, which select the active owner of a shared address."""

from typing import Any

import pytest

from support.cli import Cli
from support.connection import Connection
from support.vm import Tenant, Vm, assert_delivered

VIRTUAL_ADDRESS = "10.0.200.1"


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


def test_a_port_that_reserves_an_address_does_not_hide_its_owner(tenant: Tenant) -> None:
    client, primary, _ = create_client_and_owners(tenant, "10.0.200.0/24")
    tenant.api.create_resource("port", network_id=tenant.network_id, fixed_ips=[{"ip_address": VIRTUAL_ADDRESS}])
    tenant.api.wait_until_enforced()
    open_connection(client, primary, "tcp")
