"""etcd becomes full between a checkpoint and the deletion of the keys that it replaces."""

import subprocess
from collections.abc import Callable

from support.cluster import Cluster
from support.control_plane import edit_configs
from support.etcd import make_etcdctl_command, try_create_network
from support.waiting import wait_until


def fetch_first_log_key(cluster: Cluster) -> bytes:
    command = make_etcdctl_command(cluster, "etcd-0", "get", "--keys-only", "--limit=1", "--prefix", "log/")
    return wait_until(lambda: subprocess.run(command, capture_output=True).stdout, "etcd-0 returns a key of the log")


def test_a_full_etcd_deletes_the_log_before_its_checkpoint(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    obsolete_key = fetch_first_log_key(cluster)
    edit_configs(cluster, "controller", lambda config: config["controller"].update(checkpoint_log_bytes=4096))
    wait_until(lambda: cluster.admin.create_resource("network")
               and cluster.fetch_metrics("controller-0")["epochwall_controller_checkpoint_epoch"],
               "a checkpoint exists")
    cluster.admin.create_resource("network")  # Its key outlasts the trimming.
    networks = cluster.admin.call("GET", "/v2.0/networks")
    edit_configs(cluster, "etcd", lambda config: config["etcd"].update(quota_bytes=4096))
    wait_until(lambda: try_create_network(cluster).status == 507, "edits are refused")
    wait_until(lambda: fetch_first_log_key(cluster) != obsolete_key, "obsolete_key is deleted")

    # The head still lists the deleted keys.
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    cluster.start("--etcd-quota-bytes", 1 << 30, "--timeout", 30)
    stored_networks = cluster.admin.call("GET", "/v2.0/networks")["networks"]
    assert all(network in stored_networks for network in networks["networks"])
    assert cluster.admin.call("GET", "/v1/history")
    wait_until(lambda: try_create_network(cluster).status == 201, "edits resume")
