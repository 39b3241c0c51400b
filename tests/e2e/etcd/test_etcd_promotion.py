"""A learner reports its promotion."""

import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.etcd import fetch_members, make_etcdctl_command, wait_for_log, wait_for_promotion
from support.network import PrivateNetwork
from support.waiting import wait_until


def test_promotion_is_logged_without_a_response_to_the_request(private_network: PrivateNetwork,
                                                               start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    others = ["etcd-0", "etcd-1"]
    start_count = cluster.read_log("etcd-2").count("serving metrics")
    with cluster.keep_paused(*others):
        cluster.restart_nodes("etcd-2", wipe=True)
        wait_for_log(cluster, "etcd-2", "waiting for a quorum")
        process_id = cluster.get_process_id("etcd-2")
        maintenance_process_id = int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())
        os.kill(maintenance_process_id, signal.SIGSTOP)
    wait_for_log(cluster, "etcd-2", "serving metrics", start_count + 1)

    # This cuts off only the maintenance process: etcd connects to its peers from 127.0.0.1.
    private_network.cut_links(cluster, ["etcd-2"], others)
    os.kill(maintenance_process_id, signal.SIGCONT)
    address = cluster.get_node("etcd-2")["address"]
    wait_until(lambda: subprocess.check_output(["ss", "-Ht", "state", "syn-sent", f"src {address} not dst {address}"]),
               "etcd-2 requests its promotion")
    learner_id = next(member["id"] for member in fetch_members(cluster, "etcd-2") if member.get("isLearner"))
    command = make_etcdctl_command(cluster, "etcd-0", "member", "promote", f"{learner_id:x}")
    wait_until(lambda: subprocess.run(command).returncode == 0, "etcd-0 promotes etcd-2")
    wait_for_promotion(cluster, "etcd-2")
