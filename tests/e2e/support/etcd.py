"""Helpers for tests that change the disks or the links of etcd members."""

import os
import shutil
import subprocess
from pathlib import Path
from string import Template

from .api import ApiClient, Response
from .cluster import Cluster
from .waiting import wait_until

MEMBERS = ("etcd-0", "etcd-1", "etcd-2")
FIRST_GROUP_ID = 61000
# NAT restores a reply's destination before the partition's input chain, so the last two chains undo that around it.
SOURCE_NAT_RULES = Template("""
table ip etcd_sources {
    chain translate {
        type nat hook postrouting priority 100
        meta skgid $group_id ip saddr 127.0.0.1 snat to $address
    }
    chain before_partition {
        type filter hook input priority -10
        ct status snat ct direction reply ct reply ip daddr $address ip daddr set $address
    }
    chain after_partition {
        type filter hook input priority 10
        ct status snat ct direction reply ct reply ip daddr $address ip daddr set 127.0.0.1
    }
}
""")


def get_state_directory(cluster: Cluster, name: str) -> Path:
    return Path(cluster.get_node(name)["state_dir"])


def copy_state(cluster: Cluster, name: str, destination: Path) -> None:
    """Copy the files of a running member. Its maintenance process may replace one meanwhile."""
    stamp_file = get_state_directory(cluster, name) / "disk-stamp"
    wait_until(lambda: stamp_file.exists() and " member=0 " not in stamp_file.read_text(), f"{name} has a stamp")
    cluster.pause_nodes(name)
    shutil.copytree(get_state_directory(cluster, name), destination, ignore=shutil.ignore_patterns("*.new", "*.tmp"))
    cluster.resume_nodes(name)


def replace_state(cluster: Cluster, name: str, source: Path) -> None:
    cluster.wipe_nodes(name)
    shutil.copytree(source, get_state_directory(cluster, name), dirs_exist_ok=True)


def wait_for_log(cluster: Cluster, name: str, text: str, count: int = 1) -> None:
    wait_until(lambda: cluster.read_log(name).count(text) >= count, f"{name} logs '{text}' {count} times")


def wait_for_promotion(cluster: Cluster, name: str, count: int = 1) -> None:
    wait_for_log(cluster, name, "has caught up and now votes", count)


def try_create_network(cluster: Cluster) -> Response:
    """One attempt, on a new connection."""
    return ApiClient(cluster.admin.urls, cluster.admin.ca_file, cluster.admin.token).send(
        "POST", "/v2.0/networks", {"network": {}})


def start_with_source_address(cluster: Cluster, name: str) -> None:
    """Start a member whose connections to its peers come from its own address, so that a partition cuts them.

    etcd does not bind those sockets, and on loopback they all come from 127.0.0.1. So the member runs under a group ID
    of its own, by which source NAT recognizes them. Only for use inside a `PrivateNetwork`.
    """
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    group_id = FIRST_GROUP_ID + MEMBERS.index(name)
    rules = SOURCE_NAT_RULES.substitute(group_id=group_id, address=cluster.get_node(name)["address"])
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    subprocess.run([cluster.build_directory / "bin/epochwall", "node", "start", name, "--state-dir", cluster.directory],
                   group=group_id, check=True)


def bind_source_addresses(cluster: Cluster) -> None:
    """Restart every member by `start_with_source_address`."""
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        start_with_source_address(cluster, name)
    cluster.wait_until_healthy(*MEMBERS)


def wait_for_switches(cluster: Cluster, epoch: int) -> None:
    wait_until(lambda: all(host["applied_epoch"] >= epoch for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]),
               f"every switch has applied epoch {epoch}")
