"""A machine whose packets are late and often lost."""

import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.slow_network import slow_down_machine
from support.traffic import BackgroundTask, Traffic
from support.vm import Tenant
from support.waiting import wait_until

ROUND_TRIP_SECONDS = 0.8
LOSS_SHARE = 0.2


@pytest.mark.parametrize("leaf_count", [0, 1])
def test_a_slow_machine_keeps_its_lease_and_enforces_a_revocation(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], leaf_count: int) -> None:
    cluster = start_cluster(2, "--leaves", leaf_count)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()
    connection = Connection(client, server).open()
    initial_metrics = cluster.fetch_metrics("switch-0")

    def get_increase(name: str) -> float:
        return cluster.fetch_metrics("switch-0")[f"epochwall_{name}"] - initial_metrics[f"epochwall_{name}"]

    def rename_port() -> None:
        tenant.api.update_resource("port", server.id, name=str(time.time()))

    slow_names = ["switch-0", *cluster.get_node_names("leaf")]
    with slow_down_machine(cluster, slow_names, ROUND_TRIP_SECONDS, LOSS_SHARE), BackgroundTask(rename_port, 0.02):
        for _ in range(80):
            connection.assert_flowing()
            time.sleep(0.1)
        wait_until(lambda: "is slow: renewing" in cluster.run_command("status", check=False).stdout,
                   "status names the slow host")
        tenant.api.update_resource("port", server.id, security_groups=[])
        time.sleep(2)
        connection.assert_blocked()
        assert get_increase("switch_lease_lapses_total") == 0
        assert get_increase('switch_drops_total{reason="lease_expired"}') == 0
        assert cluster.fetch_metrics(slow_names[-1])["epochwall_link_repeated_messages_total"] > 0
    cluster.wait_until_healthy("switch-0")


def test_a_switch_that_restarts_on_a_slow_machine_gets_a_lease(private_network: PrivateNetwork,
                                                               start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with slow_down_machine(cluster, ["switch-0"], ROUND_TRIP_SECONDS, LOSS_SHARE):
        cluster.restart_nodes("switch-0")
        wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_subscriptions_total"], "it has a lease",
                   timeout=60)


def test_a_slow_holder_is_not_chosen_again(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(6)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    cluster.wait_until_switches_recovered()

    def list_holders() -> list[str]:
        return next(host["holders"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]
                    if host["host_id"] == "host-0")

    def open_and_check_listing() -> bool:
        connection = Connection(client, server).open()
        time.sleep(0.3)
        connection.reverse().open()  # Only this waits for every holder.
        return slow_host_id in list_holders()

    slow_host_id = list_holders()[0]
    with slow_down_machine(cluster, [slow_host_id.replace("host", "switch")], ROUND_TRIP_SECONDS, LOSS_SHARE):
        wait_until(lambda: not open_and_check_listing(), "the slow holder is delisted")
        for _ in range(60):
            time.sleep(0.1)
            assert slow_host_id not in list_holders()
    wait_until(lambda: slow_host_id in list_holders(), "it is chosen again once it is fast")


def test_a_handover_on_a_slow_machine_loses_no_packet(private_network: PrivateNetwork,
                                                      start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(cluster := start_cluster(1))
    group_id = tenant.create_open_security_group()
    client, server = (tenant.create_vm(0, [group_id]) for _ in range(2))
    connection = Connection(client, server).open()
    with slow_down_machine(cluster, ["switch-0"], ROUND_TRIP_SECONDS, loss_share=0):
        time.sleep(3)  # The leases from before the delay end.
        with Traffic([connection], interval=0.05) as traffic:
            cluster.run_command("node", "restart", "switch-0")
            time.sleep(3)
        lost_count = traffic.count_lost_packets()
    assert lost_count == 0, f"{lost_count} of {traffic.sent_count} packets were lost"
