"""Changes to a running cluster, each under traffic and rule edits, with no packet lost."""

import json
import os
import signal
import ssl
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.traffic import BackgroundTask, Traffic, edit_continuously
from support.vm import Tenant, Vm
from support.waiting import wait_until


class Workload:
    """Connections between the first two hosts and within the first."""

    def __init__(self, cluster: Cluster) -> None:
        self.tenant = Tenant(cluster)
        self.group = self.tenant.create_open_security_group()
        client, *servers = (self.create_vm(host_index) for host_index in (0, 0, 1))
        self.connections = [Connection(client, server, protocol).open()
                            for server in servers for protocol in ("tcp", "udp")]

    def create_vm(self, host_index: int) -> Vm:
        return self.tenant.create_vm(host_index, [self.group])

    @contextmanager
    def expect_no_loss(self) -> Iterator[None]:
        """Inside the block, every packet arrives, every new connection opens and every edit commits."""
        client, server = self.create_vm(0), self.create_vm(1)
        with (edit_continuously(self.tenant, self.group), Traffic(self.connections) as traffic,
              BackgroundTask(lambda: Connection(client, server).open(), 0.01)):
            yield
        assert traffic.count_lost_packets() == 0


@pytest.fixture
def workload(start_cluster: Callable[..., Cluster]) -> Workload:
    return Workload(start_cluster(3))


def fetch_api_certificate(cluster: Cluster) -> str:
    address, port = cluster.get_node("controller-0")["service_address"].split(":")
    return ssl.get_server_certificate((address, int(port)))


def list_relay_links(cluster: Cluster) -> set[str]:
    """Return the two addresses of each TCP connection to a relay."""
    return {" ".join(line.split()[-2:]) for node in cluster.get_nodes("relay")
            for line in subprocess.check_output(["ss", "-Htn", "state", "established", "src", node["service_address"]],
                                                text=True).splitlines()}


def test_added_host_carries_traffic_and_is_removed_once_empty(workload: Workload) -> None:
    cluster = workload.tenant.cluster
    with workload.expect_no_loss():
        assert "switch-3" in cluster.run_command("node", "add", "switch").stdout
        vm = workload.create_vm(3)
        Connection(vm, workload.create_vm(0)).open()

        refusal = cluster.run_command("node", "remove", "switch-3", check=False)
        assert refusal.returncode == 1 and "409" in refusal.stderr and cluster.is_healthy("switch-3")

        cluster.admin.delete_resource("port", vm.id)
        cluster.run_command("node", "remove", "switch-3")
    assert cluster.get_node_names("switch", "host") == [f"{role}-{i}" for role in ("switch", "host") for i in range(3)]
    assert len(cluster.admin.call("GET", "/v1/hosts")["hosts"]) == 3
    assert not list(cluster.directory.glob("run/*-3.pid"))


def test_every_relay_is_replaced(workload: Workload) -> None:
    cluster = workload.tenant.cluster
    with workload.expect_no_loss():
        for name in cluster.get_node_names("relay"):
            cluster.run_command("node", "add", "relay")
            cluster.run_command("node", "remove", name)
    assert sorted(relay["name"] for relay in cluster.admin.call("GET", "/v1/relays")["relays"]) == [
        "relay-3", "relay-4", "relay-5"]
    cluster.restart_nodes("switch-0", wipe=True)
    cluster.wait_until_healthy("switch-0")


def test_tunnel_key_is_rotated(workload: Workload) -> None:
    cluster = workload.tenant.cluster
    key_file = cluster.directory / "secrets/tunnel.keys"
    old_key = key_file.read_text().split()[1]
    with workload.expect_no_loss():
        cluster.run_command("rotate", "tunnel-key")
    assert old_key not in key_file.read_text()
    # A restarted switch has only the new key, so its peers must be using it.
    cluster.restart_nodes("switch-1")
    workload.connections[-1].wait_until_flowing()


def test_switch_forwards_while_a_reload_waits_for_its_key_file(workload: Workload) -> None:
    cluster = workload.tenant.cluster
    key_file = cluster.directory / "secrets/tunnel.keys"
    saved_file = key_file.rename(key_file.with_suffix(".saved"))
    os.mkfifo(key_file)
    cluster.signal_nodes(signal.SIGHUP, "switch-0")
    with key_file.open("w") as pipe:  # Opens once the switch has opened the other end.
        for connection in workload.connections:
            connection.assert_flowing()
        assert cluster.fetch_metrics("switch-0")["epochwall_reloads_total"] == 0
        # A second signal replaces the result of the read that it interrupts.
        saved_file.rename(key_file)
        cluster.signal_nodes(signal.SIGHUP, "switch-0")
        workload.connections[0].assert_flowing()
        pipe.write("not a key")
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_reloads_total"] == 1, "switch-0 has reloaded")
    workload.connections[-1].assert_flowing()


@pytest.mark.parametrize("secret", ["certificates", "ca"])
def test_certificates_are_rotated(workload: Workload, secret: str) -> None:
    cluster = workload.tenant.cluster
    old_certificate, old_authority = fetch_api_certificate(cluster), (cluster.directory / "ca.pem").read_text()
    with workload.expect_no_loss():
        old_links = list_relay_links(cluster)
        cluster.run_command("rotate", secret)
        assert old_links
        wait_until(lambda: not old_links & list_relay_links(cluster), "the old certificates' links have closed")
    assert fetch_api_certificate(cluster) != old_certificate
    assert (old_authority in (cluster.directory / "ca.pem").read_text()) == (secret == "certificates")

    # etcd's links outlive a rotation; these restarts make the other nodes open new ones.
    cluster.run_command("node", "restart", "--role", "etcd", "--role", "relay")
    cluster.wait_until_healthy("switch-0", "switch-1")
    Connection(workload.create_vm(0), workload.create_vm(1)).open()


def test_rolling_restart_of_the_control_plane_loses_no_packet(workload: Workload) -> None:
    with workload.expect_no_loss():
        workload.tenant.cluster.run_command("node", "restart", "--role", "etcd", "relay", "controller")


def test_rolling_restart_loses_no_connection(workload: Workload) -> None:
    cluster = workload.tenant.cluster
    with edit_continuously(workload.tenant, workload.group):
        # As `epochwall node restart` does, but old and new connections must pass after each step.
        for name in cluster.get_node_names("etcd", "relay", "controller", "switch"):
            old_process_id = cluster.get_process_id(name)
            with Traffic(workload.connections) as traffic:
                cluster.run_command("node", "restart", name)
            assert cluster.get_process_id(name) != old_process_id
            assert name.startswith("switch") or traffic.count_lost_packets() == 0
            traffic.count_lost_packets()  # Takes the packets in flight.
            for connection in workload.connections:
                connection.assert_flowing()
            Connection(workload.create_vm(0), workload.create_vm(1)).open()
    with Traffic(workload.connections):
        assert "restarted: 12" in cluster.run_command("node", "restart").stdout
    for connection in workload.connections:
        connection.assert_flowing()
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status reports no problem")


def shorten_certificate(cluster: Cluster, name: str) -> None:
    """Sign the node's certificate again, for 10 days."""
    identity_file = cluster.directory / "nodes" / name / "identity.pem"
    authority_file = cluster.directory / "secrets/ca.key"
    request = subprocess.check_output(["openssl", "x509", "-x509toreq", "-in", identity_file, "-key", identity_file,
                                       "-copy_extensions", "copy"], text=True)
    certificate = subprocess.check_output(["openssl", "x509", "-req", "-CA", authority_file, "-days", "10",
                                           "-copy_extensions", "copy"], input=request, text=True)
    new_file = identity_file.with_suffix(".new")
    new_file.write_text(certificate + identity_file.read_text().partition("-----END CERTIFICATE-----\n")[2])
    new_file.replace(identity_file)


def test_status_reports_expiring_relay_and_etcd_certificates(start_cluster: Callable[..., Cluster]) -> None:
    def list_expiring_nodes() -> list[str]:
        problems = json.loads(cluster.run_command("status", "--json", check=False).stdout)["problems"]
        return sorted(problem["node"] for problem in problems if problem["kind"] == "certificate")

    cluster = start_cluster(1)
    for name in ("etcd-1", "relay-2"):
        shorten_certificate(cluster, name)
    cluster.run_command("node", "reload")
    wait_until(lambda: list_expiring_nodes() == ["etcd-1", "relay-2"], "status names both", interval=0.2)
    cluster.run_command("rotate", "certificates")
    wait_until(lambda: not list_expiring_nodes(), "the warnings end", interval=0.2)


def test_commands_account_for_a_stopped_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    cluster.kill_nodes("relay-1")
    for arguments in (("remove", "relay-0"), ("reload", "relay-1")):
        result = cluster.run_command("node", *arguments, check=False)
        assert result.returncode == 1 and "relay-1" in result.stderr
    assert len(cluster.admin.call("GET", "/v1/relays")["relays"]) == 3
    cluster.run_command("node", "remove", "relay-1")

    cluster.kill_nodes("etcd-1", "etcd-2")
    cluster.run_command("node", "restart", "--role", "etcd", "--timeout", 30)
