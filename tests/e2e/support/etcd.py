"""Helpers for tests that change the disks or the links of etcd members."""

import json
import os
import re
import shutil
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPSConnection
from pathlib import Path
from string import Template

from .api import ApiClient, Json, Response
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


def wait_for_stamp(cluster: Cluster, name: str) -> None:
    stamp_file = get_state_directory(cluster, name) / "disk-stamp"
    wait_until(lambda: stamp_file.exists() and " member=0 " not in stamp_file.read_text(), f"{name} has a stamp")


def copy_state(cluster: Cluster, name: str, destination: Path) -> None:
    """Copy the files of a running member. Its maintenance process may replace one meanwhile."""
    wait_for_stamp(cluster, name)
    cluster.pause_nodes(name)
    shutil.copytree(get_state_directory(cluster, name), destination, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.resume_nodes(name)


def read_stamp_counter(state_directory: Path, label: str = " counter=") -> int:
    match = re.search(label + r"(\d+)", (state_directory / "disk-stamp").read_text())
    return int(match[1]) if match else 0


def wait_until_outdated(cluster: Cluster, name: str, old_directory: Path, observer: str) -> None:
    """Wait until the disk of `observer` proves that `old_directory` is not the current disk of `name`."""
    wait_until(lambda: read_stamp_counter(get_state_directory(cluster, observer), f"{name}:")
               > read_stamp_counter(old_directory), f"{observer} has stored a later counter of {name}")


@contextmanager
def run_on_second_disk(cluster: Cluster, name: str) -> Iterator[Path]:
    """Restart `name` on a new disk, and yield its first one. Afterwards leave it stopped, with the first in place.

    That is a block-level rollback: a rename keeps inodes and creation times. The member keeps its ID and its vote.
    """
    state_directory = get_state_directory(cluster, name)
    wait_for_stamp(cluster, name)
    cluster.kill_nodes(name)
    snapshot = state_directory.rename(state_directory.with_name(f"{name}-snapshot"))
    shutil.copytree(snapshot, state_directory)
    stamp_file = state_directory / "disk-stamp"
    identity = subprocess.check_output(["stat", "--printf=inode=%i created=%.9W", stamp_file], text=True)
    stamp_file.write_text(re.sub(r"inode=\S+ created=\S+", identity, stamp_file.read_text()))
    cluster.start_nodes(name)
    cluster.wait_until_healthy(name)
    yield snapshot
    cluster.run_command("node", "stop", name)
    shutil.rmtree(state_directory)
    snapshot.rename(state_directory)


def replace_state(cluster: Cluster, name: str, source: Path) -> None:
    cluster.wipe_nodes(name)
    shutil.copytree(source, get_state_directory(cluster, name), dirs_exist_ok=True)


def replace_every_etcd_disk(cluster: Cluster) -> None:
    """Leave the controllers stopped."""
    members = cluster.get_node_names("etcd")
    cluster.kill_nodes(*members, *cluster.get_node_names("controller"))
    cluster.wipe_nodes(*members)
    for name in members:
        (cluster.directory / "nodes" / name / "bootstrap").touch()
    cluster.start_nodes(*members)


def wait_for_log(cluster: Cluster, name: str, text: str, count: int = 1) -> None:
    wait_until(lambda: cluster.read_log(name).count(text) >= count, f"{name} logs '{text}' {count} times")


def wait_for_promotion(cluster: Cluster, name: str, count: int = 1) -> None:
    wait_for_log(cluster, name, "has caught up and now votes", count)


def make_etcdctl_command(cluster: Cluster, name: str, *arguments: object) -> list[str]:
    identity_file = cluster.directory / "nodes" / name / "identity.pem"
    return ["etcdctl", f"--endpoints=https://{cluster.get_node(name)['service_address']}", "--command-timeout=120s",
            f"--cacert={cluster.admin.ca_file}", f"--cert={identity_file}", f"--key={identity_file}",
            *map(str, arguments)]


def try_create_network(cluster: Cluster) -> Response:
    """One attempt, on a new connection."""
    return ApiClient(cluster.admin.urls, cluster.admin.ca_file, cluster.admin.token).send(
        "POST", "/v2.0/networks", {"network": {}})


def wait_for_refusal(cluster: Cluster, cause: str) -> None:
    """Wait until the refusal of an edit names `cause`. No edit may succeed meanwhile."""
    def is_cause_named() -> bool:
        response = try_create_network(cluster)
        assert response.status == 503, response.body
        return cause in response.body["NeutronError"]["message"]

    wait_until(is_cause_named, f"edits are refused with '{cause}'")


def start_with_source_address(cluster: Cluster, name: str) -> None:
    """Start a member whose connections to its peers come from its own address, so that a partition cuts them.

    etcd does not bind those sockets, and on loopback they all come from 127.0.0.1. So the member runs under a group ID
    of its own, by which source NAT recognizes them. Only for use inside a `PrivateNetwork`.
    """
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    group_id = FIRST_GROUP_ID + MEMBERS.index(name)
    rules = SOURCE_NAT_RULES.substitute(group_id=group_id, address=cluster.get_node(name)["address"])
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    subprocess.run([cluster.build_directory / "bin/epochwall", "node", "start", name, "--no-wait",
                    "--state-dir", cluster.directory], group=group_id, check=True)


def bind_source_addresses(cluster: Cluster) -> None:
    """Restart every member by `start_with_source_address`."""
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        start_with_source_address(cluster, name)
    cluster.wait_until_healthy(*MEMBERS)


def wait_for_switches(cluster: Cluster, epoch: int) -> None:
    wait_until(lambda: all(host["applied_epoch"] >= epoch for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]),
               f"every switch has applied epoch {epoch}")


def fetch_members(cluster: Cluster, name: str) -> list[Json]:
    """Return the membership as the member `name` has applied it."""
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    context.load_cert_chain(cluster.directory / "nodes" / name / "identity.pem")
    with closing(HTTPSConnection(cluster.get_node(name)["peer_address"], timeout=10, context=context)) as connection:
        connection.request("GET", "/members")
        return json.load(connection.getresponse())
