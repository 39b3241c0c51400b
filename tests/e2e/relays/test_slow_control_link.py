"""Large policy transfers to a switch whose control link is slow."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.network import PrivateNetwork
from support.preload import build_addresses, is_loaded_from_lagging_relays, limit_control_link, run_tc
from support.vm import Tenant
from support.waiting import wait_until


def start_slow_preload(cluster: Cluster, address_count: int, htb_parameters: str) -> Connection:
    """Migrate the returned connection's server to switch-1, which must load its tenant. Needs a PrivateNetwork."""
    tenant = Tenant(cluster)
    tenant.api.create_resource("address_group", name="large", addresses=build_addresses(address_count))
    connection = open_replicated_connection(tenant, server_host_index=0)
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    limit_control_link(cluster, "switch-1", htb_parameters=htb_parameters)
    cluster.admin.update_resource("port", connection.server.id, **{"binding:host_id": "host-1"})
    connection.server.vm_link = cluster.get_node("switch-1")["vm_link"]
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= cluster.admin.last_epoch,
               "switch-0 has applied the migration")
    return connection


def is_lease_kept(cluster: Cluster) -> bool:
    """Return whether switch-1 keeps its lease for the next 10 s."""
    metric = "epochwall_switch_lease_lapses_total"
    initial_count = cluster.fetch_metrics("switch-1")[metric]
    for _ in range(50):
        time.sleep(0.2)
        if cluster.fetch_metrics("switch-1")[metric] != initial_count:
            return False
    return True


@pytest.mark.parametrize("address_count, htb_parameters", [
    pytest.param(30_000, "rate 300kbit", id="slow"),
    pytest.param(200_000, "rate 1mbit burst 900k cburst 900k", id="slowing")])
def test_a_preload_on_a_slow_link_lets_no_lease_lapse(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], address_count: int,
        htb_parameters: str) -> None:
    cluster = start_cluster(2)
    start_slow_preload(cluster, address_count, htb_parameters)
    assert is_lease_kept(cluster), "the lease of switch-1 lapsed"


def test_a_preload_finishes_at_200_kilobits(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    connection = start_slow_preload(start_cluster(2), 20_000, "rate 200kbit")
    assert any(connection.try_send(from_client=True, timeout=0.5) for _ in range(30)), \
        "the tenant was not loaded within 15 s, although the link carries its 140 kB in 6 s"


def test_a_switch_loads_a_tenant_from_relays_that_lack_its_large_edit(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    assert is_loaded_from_lagging_relays(start_cluster(2), private_network, edit_address_count=3000), \
        "the migrated port's connection stalled until the partition ended"


def test_a_rule_with_a_large_shared_group_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    group_id, neighbour_group_id = tenant.create_security_group(), neighbour.create_security_group()
    tenant.create_vm(0, [group_id])
    neighbour.create_vm(0, [neighbour_group_id])
    addresses = build_addresses(200_000)
    shared_group = cluster.admin.create_resource("address_group", name="list", shared=True, addresses=addresses)
    limit_control_link(cluster, "switch-0")
    tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                               remote_address_group_id=shared_group["id"])
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    assert not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s"


def test_a_shared_group_denies_a_connection_before_all_of_it_has_arrived(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    denied, allowed = (Connection(tenant.create_vm(0, [group_id]), server).open() for _ in range(2))
    shared_group = cluster.admin.create_resource("address_group", name="list", shared=True,
                                                 addresses=[*build_addresses(150_000), denied.client.address])
    limit_control_link(cluster, "switch-0")
    tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress", action="deny",
                               priority=1, remote_address_group_id=shared_group["id"])
    assert not tenant.api.wait_until_enforced()["fenced_hosts"]
    for restarts_switch in False, True:
        if restarts_switch:
            cluster.restart_nodes("switch-0")
        assert allowed.try_send(from_client=True, timeout=3)
        assert not denied.try_send(from_client=True, timeout=0.5)


@pytest.mark.parametrize("changes_large_tenant", [
    pytest.param(False, id="unchanged"), pytest.param(True, id="changed", marks=known_issue)])
def test_a_restore_puts_no_large_tenant_into_an_update(
        start_cluster: Callable[..., Cluster], tmp_path: Path, changes_large_tenant: bool) -> None:
    """All tenants of a host wait for an update, which takes 11 s for this tenant at 1 Mbit/s."""
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    tenant.api.create_resource("address_group", addresses=build_addresses(200_000))
    group_id, neighbour_group_id = tenant.create_security_group(), neighbour.create_open_security_group()
    open_group_id = tenant.create_open_security_group()
    allowed = Connection(tenant.create_vm(0, [open_group_id]), tenant.create_vm(0, [open_group_id])).open()
    closed_group_id = neighbour.create_security_group()
    client, server = (neighbour.create_vm(0, [each]) for each in (neighbour_group_id, closed_group_id))
    cluster.run_command("backup", tmp_path / "backup")
    neighbour.create_rule(closed_group_id)
    denied = Connection(client, server).open()
    if changes_large_tenant:
        tenant.create_rule(group_id)

    def count_update_bytes() -> float:
        return sum(cluster.fetch_metrics(name)["epochwall_relay_update_bytes_total"]
                   for name in cluster.get_node_names("relay"))

    initial_count = count_update_bytes()
    cluster.run_command("restore", tmp_path / "backup")
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= 1 << 44,
               "switch-0 has applied the restore")
    wait_until(lambda: allowed.try_send(from_client=True, timeout=0.5), "the large tenant's connection flows")
    assert not denied.try_send(from_client=True, timeout=0.5)
    byte_count = count_update_bytes() - initial_count
    check_promise(byte_count < 500_000, f"the updates had {byte_count:.0f} bytes")


@intermittent_known_issue
def test_a_preload_at_50_kilobits_lets_no_lease_lapse(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    start_slow_preload(cluster, 30_000, "rate 50kbit")
    # The link's queue can exceed the timeout of a request for the metrics, so those bypass it.
    monitoring_port = cluster.get_node("switch-1")["monitoring_address"].rpartition(":")[2]
    run_tc(f"filter add dev lo parent 1: prio 1 protocol ip u32 match ip dport {monitoring_port} 0xffff flowid 1:")
    check_promise(is_lease_kept(cluster), "the lease of switch-1 lapsed")
