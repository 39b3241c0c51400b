"""Adds an etcd member whose client port is in use, removes it again, and replaces another member's disk.

--control leaves the port free, so the member joins before it is removed.
"""

import socket
import time

from harness.deployments import IS_CONTROL, create_root_directory, log, run_logged, run_repro, start_cluster
from support.etcd import fetch_members


def describe_members(cluster):
    return [
        (member.get("name", ""), member["peerURLs"][0], "learner" if member.get("isLearner") else "voter")
        for member in fetch_members(cluster, "etcd-0")
    ]


def check():
    with create_root_directory() as root, socket.socket() as other_program:
        cluster = start_cluster(root / "cluster", "--hosts", 1, "--workers", 1)
        if not IS_CONTROL:
            other_program.bind((cluster.get_node("etcd-0")["address"].rpartition(".")[0] + ".4", 2379))
            other_program.listen()
        run_logged(cluster, "node", "add", "etcd", "--timeout", 5, check=IS_CONTROL)
        if "etcd-3" in cluster.get_node_names("etcd"):
            run_logged(cluster, "node", "remove", "etcd-3")
        other_program.close()
        time.sleep(20)
        run_logged(cluster, "status", check=False)
        log("etcd's members:", describe_members(cluster))

        cluster.kill_nodes("etcd-2")
        cluster.wipe_nodes("etcd-2")
        exit_code = run_logged(cluster, "node", "start", "etcd-2", "--timeout", 30, check=False).returncode
        if exit_code != 0:
            return (
                f"expected the wiped etcd-2 to rejoin; `node start` exited with {exit_code} after 30 s, and etcd's "
                f"members are {describe_members(cluster)}"
            )


run_repro(check)
