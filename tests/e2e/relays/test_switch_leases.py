"""What a switch admits and delivers while parts of the control plane are down or out of reach."""

import time
from collections.abc import Callable
from dataclasses import dataclass

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.traffic import Traffic
from support.vm import Tenant, Vm

ENFORCEMENT_DEADLINE = 2.0


@dataclass
class Scenario:
    """A client on host 0, with a connection to a server on its own host and one to a server on host 1."""

    cluster: Cluster
    tenant: Tenant
    rule_id: str
    client: Vm
    remote: Connection
    local: Connection

    def make_connection(self, existing: Connection) -> Connection:
        return Connection(existing.client, existing.server)

    def assert_no_loss_beyond_a_lease(self, *connections: Connection) -> None:
        with Traffic(connections) as traffic:
            time.sleep(ENFORCEMENT_DEADLINE + 0.5)
        assert traffic.count_lost_packets() == 0

    def assert_fully_working(self) -> None:
        self.assert_no_loss_beyond_a_lease(self.remote, self.local)
        self.make_connection(self.remote).open()
        self.make_connection(self.local).open()

    def assert_stalled_and_refusing(self, *connections: Connection) -> None:
        for connection in connections:
            connection.assert_blocked()
            self.make_connection(connection).assert_refused()

    def assert_resumed(self) -> None:
        self.remote.wait_until_flowing()
        self.local.wait_until_flowing()
        self.cluster.wait_until_healthy("switch-0", "switch-1")
        self.make_connection(self.remote).open()


@pytest.fixture
def scenario(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> Scenario:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group = tenant.create_security_group()
    rule_id = tenant.create_rule(group, protocol="tcp", dst_port=80)
    client, local_server, remote_server = (tenant.create_vm(index, [group]) for index in (0, 0, 1))
    return Scenario(cluster, tenant, rule_id, client, Connection(client, remote_server).open(),
                    Connection(client, local_server).open())


def cut_off_from_relays(network: PrivateNetwork, cluster: Cluster, *names: str) -> None:
    network.cut_links(cluster, names, cluster.get_node_names("relay"))


def test_without_controllers_and_etcd_everything_works(scenario: Scenario) -> None:
    scenario.cluster.kill_nodes(*scenario.cluster.get_node_names("controller", "etcd"))
    scenario.assert_fully_working()


def test_without_a_relay_majority_everything_works(scenario: Scenario) -> None:
    scenario.cluster.kill_nodes("relay-0", "relay-1")
    scenario.assert_fully_working()


@pytest.mark.parametrize("name", ["switch-0", "switch-1"])
def test_one_end_cut_off_refuses_new_connections_and_obeys_a_deny(
        scenario: Scenario, private_network: PrivateNetwork, name: str) -> None:
    cut_off_from_relays(private_network, scenario.cluster, name)
    scenario.tenant.create_vm(2, [])  # The cut-off switch falls behind.
    scenario.assert_no_loss_beyond_a_lease(scenario.remote)
    scenario.make_connection(scenario.remote).assert_refused()

    scenario.tenant.delete_rule(scenario.rule_id)
    scenario.remote.assert_blocked()
    scenario.local.assert_blocked()


def test_switch_restarted_while_cut_off_serves_established_connections(
        scenario: Scenario, private_network: PrivateNetwork) -> None:
    cut_off_from_relays(private_network, scenario.cluster, "switch-1")
    scenario.tenant.create_vm(2, [])
    scenario.cluster.restart_nodes("switch-1")
    scenario.remote.wait_until_flowing()
    scenario.assert_no_loss_beyond_a_lease(scenario.remote)
    scenario.make_connection(scenario.remote).assert_refused()


def test_both_ends_cut_off_stall_and_resume(scenario: Scenario, private_network: PrivateNetwork) -> None:
    cut_off_from_relays(private_network, scenario.cluster, "switch-0", "switch-1")
    # Until something commits, another switch's lease still proves that their policy is current.
    scenario.tenant.create_vm(2, [])
    time.sleep(ENFORCEMENT_DEADLINE)
    scenario.assert_stalled_and_refusing(scenario.remote, scenario.local)
    private_network.heal()
    scenario.assert_resumed()


def test_without_any_root_connections_stall_and_resume(scenario: Scenario) -> None:
    names = ["relay-0", "relay-1", *scenario.cluster.get_node_names("etcd")]
    scenario.cluster.pause_nodes(*names)
    time.sleep(ENFORCEMENT_DEADLINE)
    scenario.assert_stalled_and_refusing(scenario.remote, scenario.local)
    scenario.cluster.resume_nodes(*names)
    scenario.assert_resumed()
