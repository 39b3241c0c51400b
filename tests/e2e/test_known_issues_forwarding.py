"""Known issues of established connections."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until

GENERATION_SHIFT = 44


def open_connection(tenant: Tenant) -> Connection:
    tenant.cluster.wait_until_switches_recovered()
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()


@known_issue
def test_a_cut_off_switch_serves_a_port_that_its_cache_lacks(private_network: PrivateNetwork,
                                                             start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    cache_file = Path(cluster.get_node("switch-1")["state_dir"], "policy")
    wait_until(cache_file.exists, "switch-1 has a policy cache")
    with cluster.keep_paused("switch-1"):
        old_contents = cache_file.read_bytes()
    connection = open_connection(Tenant(cluster))
    with private_network.partition(cluster, ["switch-1"], cluster.get_node_names("relay")):
        cluster.kill_nodes("switch-1")
        cache_file.write_bytes(old_contents)  # As if the kill had preceded the background write.
        cluster.start_nodes("switch-1")
        is_delivered = connection.try_send(from_client=True, timeout=3)
    connection.wait_until_flowing()
    check_promise(is_delivered, "the connection stalled until switch-1 reached a relay")


@known_issue
def test_a_restore_to_generation_16_keeps_the_connections_of_a_cut_off_host(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    connection = open_connection(Tenant(cluster))
    cluster.run_command("backup", tmp_path / "backup")
    with private_network.partition(cluster, ["switch-1"], cluster.get_node_names("relay")):
        cluster.run_command("restore", tmp_path / "backup", "--min-generation", 16)
        wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= 1 << GENERATION_SHIFT,
                   "switch-0 has applied the restore")
        is_delivered = connection.try_send(from_client=True, timeout=3)
    connection.wait_until_flowing()
    check_promise(is_delivered, "the connection stalled until switch-1 reached a relay")
