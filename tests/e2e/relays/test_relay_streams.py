"""The path from the relays to the switches."""

from collections.abc import Callable, Iterator
from contextlib import closing

import pytest

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import EditStream
from support.delaying_proxy import DelayingProxy
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.packets import SYN
from support.preload import build_addresses, limit_control_link
from support.vm import Tenant, send_until_delivered
from support.waiting import wait_until


def test_a_large_edit_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    group_id, neighbour_group_id = tenant.create_open_security_group(), neighbour.create_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    neighbour_client, neighbour_server = (neighbour.create_vm(0, [neighbour_group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()
    connection = Connection(client, server).open()
    limit_control_link(cluster, "switch-0")
    tenant.api.create_resource("address_group", name="list", addresses=build_addresses(200_000))
    rule = tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress",
                                      action="deny", priority=1)
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    assert not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s"

    # The denial waits behind the large edit, and keeps its deadline also across a restart.
    assert tenant.api.wait_until_enforced(rule["epoch"])["fenced_hosts"] == ["host-0"]
    for restarts in (False, True):
        if restarts:
            cluster.restart_nodes("switch-0")
        send_until_delivered(neighbour_client, neighbour_server,
                             Connection(neighbour_client, neighbour_server).build_packet(True, SYN))
        assert not connection.try_send(from_client=True)
        Connection(client, server).assert_refused()


# A port that may own every member needs the whole group at once.
@pytest.mark.parametrize("address_pairs", [
    pytest.param([], id="plain-port"), pytest.param([{"ip_address": "0.0.0.0/0"}], id="wide-port", marks=known_issue)])
def test_a_large_shared_edit_delays_no_neighbour_on_a_slow_link(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], address_pairs: list[Json]) -> None:
    cluster = start_cluster(2)
    tenant, neighbour = Tenant(cluster), Tenant(cluster)
    group_id, neighbour_group_id = tenant.create_security_group(), neighbour.create_security_group()
    shared_id = cluster.admin.create_resource("address_group", shared=True, addresses=["192.0.2.1/32"])["id"]
    tenant.create_vm(0, [group_id], allowed_address_pairs=address_pairs)
    tenant.create_rule(group_id, remote_address_group_id=shared_id)
    neighbour.create_vm(0, [neighbour_group_id])
    limit_control_link(cluster, "switch-0")
    cluster.admin.call("PUT", f"/v2.0/address-groups/{shared_id}/add_addresses",
                       {"addresses": build_addresses(199_000)})
    neighbour.api.create_resource("security_group_rule", security_group_id=neighbour_group_id, direction="ingress")
    check_promise(not neighbour.api.wait_until_enforced()["fenced_hosts"], "the neighbour's edit took over 2 s")


@pytest.fixture
def proxy(private_network: PrivateNetwork) -> Iterator[DelayingProxy]:
    with closing(DelayingProxy(delays_clients=True)) as started:
        yield started


def test_a_deletion_passes_a_relay_with_a_slow_controller_link(
        private_network: PrivateNetwork, proxy: DelayingProxy, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    relay_name: str = wait_until(lambda: cluster.admin.call("GET", "/v1/hosts")["hosts"][0]["relay"],
                                 "host-0 has a relay")
    endpoint = next(relay["address"] for relay in cluster.admin.call("GET", "/v1/relays")["relays"]
                    if relay["name"] == relay_name)
    address, port = endpoint.split(":")
    proxy_address, proxy_port = proxy.add_server(endpoint).split(":")
    private_network.redirect_connections(address, int(port), proxy_address, int(proxy_port),
                                         [node["address"] for node in cluster.get_nodes("controller")])
    cluster.restart_nodes(*cluster.get_node_names("controller"))  # Their new links use the proxy.
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(0, [group_id])).open()
    proxy.delay_seconds = 0.3
    with EditStream(cluster):
        wait_until(lambda: tenant.api.call("GET", "/v1/connections")["count"] == 1, "host-0 answers other queries")
        result = tenant.api.call("DELETE", "/v1/connections?all=true")
    assert result["initiator_count"] == 1, f"the deletion did not reach host-0: {result}"
