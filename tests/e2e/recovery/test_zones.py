"""Zones as failure domains: their labels, the spread of holders, and the loss of a whole zone."""

import json
from collections.abc import Callable
from pathlib import Path

from support.api import Json
from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.etcd import replace_every_etcd_disk
from support.known_issues import check_promise, known_issue
from support.packets import SYN
from support.vm import Tenant
from support.waiting import wait_until


def list_hosts(cluster: Cluster) -> dict[str, Json]:
    return {host["host_id"]: host for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]}


def fetch_zones(cluster: Cluster) -> Json:
    return json.loads(cluster.run_command("status", "--json", check=False).stdout)["zones"]


def wait_until_survivable(cluster: Cluster) -> None:
    wait_until(lambda: [zone["survivable"] for zone in fetch_zones(cluster).values()] == [True] * 3,
               "the loss of each of three zones can be survived")


def test_connections_keep_their_verdicts_when_each_zone_is_wiped(start_cluster: Callable[..., Cluster]) -> None:
    """The labels put host-0 and its first holders into one zone."""
    cluster = start_cluster(6)
    tenant = Tenant(cluster)
    client_group, server_group = tenant.create_security_group("client"), tenant.create_security_group("server")
    tenant.create_rule(server_group, protocol="tcp", dst_port=80)
    revoked_rule = tenant.create_rule(server_group, protocol="udp", dst_port=80)
    tenant.create_rule(client_group, protocol="udp")
    client, server = tenant.create_vm(0, [client_group]), tenant.create_vm(0, [server_group])
    allowed, denied = Connection(client, server).open(), Connection(client, server, "udp").open()
    tenant.delete_rule(revoked_rule)

    first_zone = ["host-0", *list_hosts(cluster)["host-0"]["holders"]]
    zones = [first_zone, *([host_id] for host_id in list_hosts(cluster) if host_id not in first_zone)]
    for index, host_ids in enumerate(zones):
        control_nodes = (f"{role}-{index}" for role in ("etcd", "controller", "relay"))
        cluster.run_command("node", "label", *host_ids, *control_nodes, "--zone", f"zone-{index}")
    for host_ids in zones:
        wait_until_survivable(cluster)
        cluster.restart_nodes(*(host_id.replace("host", "switch") for host_id in host_ids), wipe=True)
        cluster.wait_until_switches_recovered()
        denied.assert_blocked()
        allowed.assert_flowing()


def test_status_says_whether_the_loss_of_each_zone_can_be_survived(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4, "--zones", 3)
    assert all(node["zone"] == f"zone-{int(node['name'][-1]) % 3}" for node in cluster.manifest["nodes"])
    wait_until_survivable(cluster)
    assert "zone-0: 2 hosts; its loss can be survived" in cluster.run_command("status", check=False).stdout
    cluster.kill_nodes("relay-1")
    reasons = ["relays: 1 of 3 would remain"]
    expected_zones = {"zone-0": reasons, "zone-1": [], "zone-2": reasons}
    wait_until(lambda: {name: zone["reasons"] for name, zone in fetch_zones(cluster).items()} == expected_zones,
               "only the zone of relay-1 may be lost")
    assert "zone-2: 1 host; its loss cannot be survived" in cluster.run_command("status", check=False).stdout


def test_labels_survive_up_and_a_restore(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(3, "--zones", 2)
    cluster.run_command("host", "set", "host-1", "--zone", "east", "--rack", "r7")
    cluster.run_command("host", "set", "host-2", "--zone", "none")
    assert cluster.admin.send("PUT", "/v1/hosts/host-0", {"host": {"zone": "a b"}}).status == 400
    assert "--zones is 3" in cluster.run_command("up", "--zones", 3, check=False).stderr
    cluster.run_command("backup", tmp_path / "backup")
    replace_every_etcd_disk(cluster)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start()
    assert {host_id: (host["zone"], host["rack"]) for host_id, host in list_hosts(cluster).items()} == {
        "host-0": ("zone-0", ""), "host-1": ("east", "r7"), "host-2": ("", "")}


def test_up_restores_the_labels_that_a_disaster_recovery_has_lost(start_cluster: Callable[..., Cluster],
                                                                  tmp_path: Path) -> None:
    cluster = start_cluster(3)
    cluster.run_command("node", "label", "host-0", "--zone", "old")
    cluster.run_command("host", "set", "host-2", "--zone", "own")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("node", "label", "host-0", "host-1", "--zone", "new", "--rack", "r1")
    replace_every_etcd_disk(cluster)
    cluster.restart_nodes(*cluster.get_node_names("relay"))
    cluster.run_command("restore", tmp_path / "backup")

    def list_reported_hosts() -> list[str]:
        problems = json.loads(cluster.run_command("status", "--json", check=False).stdout)["problems"]
        return [problem["node"] for problem in problems if problem["kind"] == "labels"]

    cluster.start_nodes(*cluster.get_node_names("controller"))
    wait_until(lambda: list_reported_hosts() == ["host-0", "host-1"], "status names the hosts that lack their labels")
    for _ in range(2):
        cluster.start()
        assert {host_id: (host["zone"], host["rack"]) for host_id, host in list_hosts(cluster).items()} == {
            "host-0": ("new", "r1"), "host-1": ("new", "r1"), "host-2": ("own", "")}
        assert list_reported_hosts() == []


def test_up_labels_a_host_that_was_registered_without_labels(start_cluster: Callable[..., Cluster]) -> None:
    """Release 0.3.0 registered every host like this."""
    cluster = start_cluster(2, "--zones", 2)
    cluster.run_command("host", "remove", "host-1")
    cluster.run_command("host", "add", "host-1", "--tunnel-address", cluster.get_node("switch-1")["tunnel_address"])
    cluster.start()
    assert list_hosts(cluster)["host-1"]["zone"] == "zone-1"


def evacuate_from_dead_holders(cluster: Cluster, *options: str) -> Connection:
    """Kill host-0 and its holders, and move both ends of its connection to a survivor."""
    connection = open_replicated_connection(Tenant(cluster), server_host_index=0)
    dead_hosts = ["host-0", *list_hosts(cluster)["host-0"]["holders"]]
    survivor = next(host_id for host_id in list_hosts(cluster) if host_id not in dead_hosts)
    cluster.kill_nodes(*(host_id.replace("host", "switch") for host_id in dead_hosts))
    for vm in (connection.client, connection.server):
        cluster.run_command("port", "migrate", vm.id, survivor, "--wait", *options)
        vm.vm_link = cluster.get_node(survivor)["vm_link"]
    return connection


def test_a_rebooted_vm_waits_for_no_dead_holder(start_cluster: Callable[..., Cluster]) -> None:
    old_connection = evacuate_from_dead_holders(start_cluster(7), "--rebooted")
    for protocol in ("tcp", "udp"):
        Connection(old_connection.client, old_connection.server, protocol).open()


def test_only_the_operator_declares_a_reboot_which_ends_connections(start_cluster: Callable[..., Cluster]) -> None:
    tenant = Tenant(start_cluster(4))
    connection = open_replicated_connection(tenant, server_host_index=0)
    body = {"port": {"binding:rebooted": True}}
    for vm in (connection.client, connection.server):
        assert tenant.api.send("PUT", f"/v2.0/ports/{vm.id}", body).status == 403
        tenant.cluster.admin.call("PUT", f"/v2.0/ports/{vm.id}", body)
    tenant.cluster.admin.wait_until_enforced()
    tenant.cluster.restart_nodes("switch-0", wipe=True)
    tenant.cluster.wait_until_switches_recovered()
    connection.assert_blocked()
    connection.reverse().open()


def test_a_vm_that_leaves_dead_holders_opens_a_connection(start_cluster: Callable[..., Cluster]) -> None:
    """The dead switches keep the only copies of the old connection's entries, and it resumes when they return."""
    cluster = start_cluster(7)
    old_connection = evacuate_from_dead_holders(cluster)
    connection = Connection(old_connection.client, old_connection.server)
    packet = connection.build_packet(True, SYN)
    connection.client.send(packet)
    assert connection.server.is_received(packet, 10)
    connection.open().assert_flowing()
    cluster.start()
    old_connection.wait_until_flowing()
    connection.assert_flowing()


@known_issue
def test_a_vm_that_leaves_dead_holders_opens_a_udp_flow(start_cluster: Callable[..., Cluster]) -> None:
    old_connection = evacuate_from_dead_holders(start_cluster(7))
    flow = Connection(old_connection.client, old_connection.server, "udp")

    def is_datagram_delivered() -> bool:
        packet = flow.build_packet(True)
        flow.client.send(packet)
        return flow.server.is_received(packet, 0.5)

    check_promise(any(is_datagram_delivered() for _ in range(6)), "no datagram arrived within 3 s")
