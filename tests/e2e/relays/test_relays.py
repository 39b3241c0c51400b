"""Relays and leaves fail, and are added and removed, under traffic and edits."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import find_active_controller
from support.network import PrivateNetwork
from support.preload import is_loaded_from_lagging_relays
from support.traffic import BackgroundTask, Traffic, edit_continuously
from support.vm import Tenant
from support.waiting import wait_until

HOST_COUNT = 8
# Longer than a lease, so that one that is not renewed expires.
FAULT_DURATION = 2.5


class Workload:
    def __init__(self, cluster: Cluster) -> None:
        self.tenant = Tenant(cluster)
        self.group_id = self.tenant.create_open_security_group()
        vms = [self.tenant.create_vm(index, [self.group_id]) for index in range(HOST_COUNT) for _ in range(4)]
        # Both ends of each connection are on one host, so that no peer's lease or stamp hides a lapse.
        self.established = [Connection(client, server).open() for client, server in zip(vms[0::4], vms[1::4])]
        self.opening_pairs = list(zip(vms[2::4], vms[3::4]))

    def open_connections(self) -> None:
        for client, server in self.opening_pairs:
            Connection(client, server).open()

    @contextmanager
    def assert_undisturbed(self) -> Iterator[None]:
        """Fail if a packet is lost or a new connection is refused inside the `with` block."""
        with Traffic(self.established, interval=0.02) as traffic, BackgroundTask(self.open_connections, 0.1):
            yield
        assert traffic.count_lost_packets() == 0

    def assert_edit_is_enforced_everywhere(self) -> None:
        self.tenant.delete_rule(self.tenant.create_rule(self.group_id, protocol="tcp", dst_port=7))
        result = self.tenant.api.wait_until_enforced()
        assert (result["enforced_host_count"], result["fenced_hosts"]) == (HOST_COUNT, [])


def count_switches(cluster: Cluster, relay_name: str) -> float:
    return cluster.fetch_metrics(relay_name)["epochwall_relay_switches"]


def find_busiest_relay(cluster: Cluster) -> str:
    return max(cluster.get_node_names("relay"), key=lambda name: count_switches(cluster, name))


def test_killed_or_paused_relay_disturbs_nothing_and_regains_switches(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    relay = find_busiest_relay(cluster)
    faults = ((cluster.kill_nodes, cluster.start_nodes), (cluster.pause_nodes, cluster.resume_nodes))
    for start_fault, end_fault in faults:
        with workload.assert_undisturbed(), edit_continuously(workload.tenant, workload.group_id):
            start_fault(relay)
            time.sleep(FAULT_DURATION)
            end_fault(relay)
            cluster.wait_until_healthy(relay)
            wait_until(lambda: count_switches(cluster, relay) > 0, f"switches return to {relay}")
        workload.assert_edit_is_enforced_everywhere()


def test_cut_off_relay_disturbs_nothing(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    relay = find_busiest_relay(cluster)
    control_plane = [name for name in cluster.get_node_names("controller", "relay") if name != relay]
    for other_side in (control_plane, cluster.get_node_names("switch")):
        wait_until(lambda: count_switches(cluster, relay) > 0, f"{relay} has switches")
        with workload.assert_undisturbed(), private_network.partition(cluster, [relay], other_side):
            time.sleep(FAULT_DURATION)
            workload.assert_edit_is_enforced_everywhere()


def test_relays_serve_a_wiped_switch_without_controllers_and_etcd(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    with workload.assert_undisturbed():
        cluster.kill_nodes(*cluster.get_node_names("controller", "etcd"))
        cluster.restart_nodes(find_busiest_relay(cluster))
        time.sleep(FAULT_DURATION)
    cluster.restart_nodes("switch-0", wipe=True)
    cluster.wait_until_healthy("switch-0")
    workload.open_connections()


def test_one_relay_grants_leases_from_etcd_roots(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    with workload.assert_undisturbed():
        cluster.kill_nodes("relay-0", "relay-1")
        time.sleep(FAULT_DURATION)
        cluster.start_nodes("relay-0", "relay-1")
    workload.assert_edit_is_enforced_everywhere()


def test_every_relay_is_replaced_without_restarting_the_rest(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    original_relays = cluster.get_node_names("relay")
    with workload.assert_undisturbed(), edit_continuously(workload.tenant, workload.group_id):
        for name in original_relays:
            cluster.run_command("node", "add", "relay")
            cluster.run_command("node", "remove", name)
    assert not set(original_relays) & set(cluster.get_node_names("relay"))
    workload.assert_edit_is_enforced_everywhere()

    # These start from configuration files and a log that have both changed under them.
    cluster.restart_nodes("switch-0", *cluster.get_node_names("relay"), wipe=True)
    cluster.wait_until_healthy("switch-0")
    workload.open_connections()


def sum_metric(cluster: Cluster, names: Iterable[str], metric: str) -> float:
    return sum(cluster.fetch_metrics(name)[f"epochwall_{metric}"] for name in names)


def wait_until_leaves_serve_all(cluster: Cluster, *leaves: str) -> None:
    wait_until(lambda: sum_metric(cluster, leaves, "leaf_switches") == HOST_COUNT, f"all switches use {leaves}")


def wait_for_standby_links(cluster: Cluster) -> None:
    wait_until(lambda: sum_metric(cluster, cluster.get_node_names("relay"), "relay_standby_switches") == HOST_COUNT,
               "all switches have a standby link")


def test_switches_leave_a_paused_relay_over_their_standby_links(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    wait_for_standby_links(cluster)
    with workload.assert_undisturbed(), cluster.keep_paused(find_busiest_relay(cluster)):
        workload.assert_edit_is_enforced_everywhere()
    assert sum_metric(cluster, cluster.get_node_names("switch"), "switch_silent_relays_total") > 0


@pytest.mark.parametrize("fault", ["kill", "pause", "cut_from_relays", "cut_from_switches"])
def test_failed_leaf_disturbs_nothing_and_regains_switches(private_network: PrivateNetwork,
                                                           start_cluster: Callable[..., Cluster], fault: str) -> None:
    cluster = start_cluster(HOST_COUNT, "--leaves", 1)
    workload = Workload(cluster)
    wait_until_leaves_serve_all(cluster, "leaf-0")
    with workload.assert_undisturbed():
        with ExitStack() as stack:
            if fault == "kill":
                cluster.kill_nodes("leaf-0")
                stack.callback(cluster.start_nodes, "leaf-0")
            elif fault == "pause":
                stack.enter_context(cluster.keep_paused("leaf-0"))
            else:
                other_side = cluster.get_node_names("relay" if fault == "cut_from_relays" else "switch")
                stack.enter_context(private_network.partition(cluster, ["leaf-0"], other_side))
            workload.assert_edit_is_enforced_everywhere()
            time.sleep(FAULT_DURATION)
        with edit_continuously(workload.tenant, workload.group_id):
            wait_until_leaves_serve_all(cluster, "leaf-0")
    workload.assert_edit_is_enforced_everywhere()


def test_leaf_moves_its_switches_from_a_paused_or_killed_relay(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT, "--leaves", 1)
    workload = Workload(cluster)
    wait_until_leaves_serve_all(cluster, "leaf-0")
    with workload.assert_undisturbed():
        with cluster.keep_paused(find_busiest_relay(cluster)):
            workload.assert_edit_is_enforced_everywhere()
            time.sleep(FAULT_DURATION)
        wait_until(lambda: sum_metric(cluster, cluster.get_node_names("relay"), "relay_switches") == HOST_COUNT,
                   "the resumed relay has ended its former sessions")
        cluster.kill_nodes(find_busiest_relay(cluster))
        workload.assert_edit_is_enforced_everywhere()
    assert sum_metric(cluster, ["leaf-0"], "leaf_upstreams_total") >= 3


def test_wiped_switch_recovers_its_connections_through_a_leaf(private_network: PrivateNetwork,
                                                              start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT, "--leaves", 2)
    private_network.cut_links(cluster, cluster.get_node_names("switch"), cluster.get_node_names("relay"))
    workload = Workload(cluster)
    cluster.wait_until_replicated()
    cluster.restart_nodes("switch-0", wipe=True)
    cluster.wait_until_switches_recovered()
    with workload.assert_undisturbed():
        workload.assert_edit_is_enforced_everywhere()
        time.sleep(FAULT_DURATION)


def test_leaf_is_added_and_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(HOST_COUNT)
    workload = Workload(cluster)
    cluster.run_command("node", "add", "leaf")
    cluster.run_command("node", "restart", "--role", "switch")
    wait_until_leaves_serve_all(cluster, "leaf-0")
    with workload.assert_undisturbed():
        cluster.run_command("node", "remove", "leaf-0")
        workload.assert_edit_is_enforced_everywhere()


def test_a_host_whose_only_relay_has_no_controller_is_not_called_fenced(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    private_network.cut_links(cluster, ["switch-0"], ["relay-1", "relay-2"])
    private_network.cut_links(cluster, ["relay-0"], cluster.get_node_names("controller"))
    tenant.api.create_resource("security_group_rule", security_group_id=group_id, direction="ingress", protocol="47")
    fenced_hosts = tenant.api.wait_until_enforced()["fenced_hosts"]
    Connection(client, server, "udp").wait_until_flowing()
    assert "host-0" not in fenced_hosts


@pytest.mark.parametrize("restarts_switch", [False, True])
def test_a_switch_loads_a_tenant_from_relays_that_lack_its_epoch(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], restarts_switch: bool) -> None:
    assert is_loaded_from_lagging_relays(start_cluster(2), private_network, 1, restarts_switch)


def test_a_relay_set_without_a_reachable_majority_is_refused(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    private_network.isolate_nodes(cluster, "relay-1")

    def list_unreachable_relays() -> list[str]:
        url = "https://" + cluster.get_node(find_active_controller(cluster))["service_address"]
        relays = cluster.admin.send("GET", "/v1/health", url=url).body.get("relays", [])  # A standby lists none.
        return [relay["name"] for relay in relays if not relay["reachable"]]

    wait_until(lambda: list_unreachable_relays() == ["relay-1"], "the controller reports relay-1 as unreachable")
    for command in ("node", "relay"):
        result = cluster.run_command(command, "remove", "relay-0", "--timeout", 20, check=False)
        assert result.returncode == 1 and "relay-1" in result.stderr
    unused_address = cluster.get_node("relay-0")["address"] + ":1"
    result = cluster.run_command("relay", "add", "relay-9", "--address", unused_address, check=False)
    assert result.returncode == 1 and "relay-9" in result.stderr
    cluster.run_command("node", "add", "relay")
    assert [relay["name"] for relay in cluster.admin.call("GET", "/v1/relays")["relays"]] == [
        f"relay-{index}" for index in range(4)]


def test_a_relay_is_removed_directly_after_another_was_added(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    relays = cluster.admin.call("GET", "/v1/relays")["relays"]
    for _ in range(5):
        for relay_set in (relays[:2], relays, relays[1:], relays):
            cluster.admin.call("PUT", "/v1/relays", {"relays": relay_set})
