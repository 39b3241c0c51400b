"""A switch that is configured wrongly, or lacks a resource, says so and continues once that is corrected."""

import resource
import socket
import time
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.control_plane import edit_configs
from support.tunnel import read_tunnel_address
from support.waiting import wait_until


def test_switch_logs_that_its_certificate_names_another_host(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    edit_configs(cluster, "switch", lambda config: config["switch"].update(host_id="mistyped"))
    reason = "the certificate of 'switch-0' is not valid for host_id 'mistyped'"
    wait_until(lambda: reason in cluster.read_log("switch-0"), "the log has the relay's reason")
    edit_configs(cluster, "switch", lambda config: config["switch"].update(host_id="host-0"))
    cluster.wait_until_healthy("switch-0")


def read_runnable_seconds(process_id: int) -> float:
    """Returns how long the main thread has run or has waited for a CPU."""
    return sum(map(int, Path(f"/proc/{process_id}/schedstat").read_text().split()[:2])) / 1e9


def test_attach_listener_sleeps_while_no_descriptor_is_free(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    process_id = cluster.get_process_id("switch-0")

    def is_mostly_asleep() -> bool:
        start_seconds = read_runnable_seconds(process_id)
        time.sleep(1)
        return read_runnable_seconds(process_id) - start_seconds < 0.5

    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        client.connect("\0epochwall/attach/%s:%d" % read_tunnel_address(cluster, "switch-0"))
        wait_until(is_mostly_asleep, "the switch does not poll its listener without a pause")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        client.shutdown(socket.SHUT_WR)
        client.settimeout(30)
        assert client.recv(1) == b"", "the switch accepts the connection and closes it"
