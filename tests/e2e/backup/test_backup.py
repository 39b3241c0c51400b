"""`epochwall backup` and `epochwall restore`."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.deployment import Deployment
from support.etcd import MEMBERS, copy_state, make_etcdctl_command, replace_every_etcd_disk, wait_for_switches
from support.network import PrivateNetwork
from support.vm import Tenant
from support.waiting import wait_until

GENERATION_SHIFT = 44


def list_network_names(cluster: Cluster) -> list[str]:
    return sorted(network["name"] for network in cluster.admin.call("GET", "/v2.0/networks")["networks"])


def list_hosts(cluster: Cluster) -> dict[str, str]:
    return {host["host_id"]: host["tunnel_address"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]}


def test_restore_into_a_running_cluster_raises_the_generation(start_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = start_cluster(2)
    project = cluster.admin.create_project()
    saved = project.create_resource("network", name="saved")
    cluster.run_command("backup", tmp_path / "backup")
    assert (tmp_path / "backup").stat().st_mode & 0o077 == 0

    for generation in (1, 2):
        project.create_resource("network", name="later")
        cluster.run_command("restore", tmp_path / "backup")
        assert list_network_names(cluster) == ["saved"]
        port = project.create_resource("port", network_id=saved["id"])
        assert port["epoch"] >> GENERATION_SHIFT == generation
        assert port["binding:vif_details"]["port_number"] >> GENERATION_SHIFT == generation
        wait_for_switches(cluster, port["epoch"])


@pytest.mark.parametrize("options, expected_generation", [((), 2), (("--min-generation", 5), 5)])
def test_restore_after_losing_every_etcd_disk(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                              options: tuple[object, ...], expected_generation: int) -> None:
    """Only the relays know that generation 1 has been used."""
    cluster = start_cluster(1)
    cluster.admin.create_resource("network", name="saved")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    cluster.admin.create_resource("network", name="lost")
    replace_every_etcd_disk(cluster)
    cluster.run_command("restore", tmp_path / "backup", *options)
    cluster.start_nodes(*cluster.get_node_names("controller"))
    epoch = cluster.admin.create_resource("network", name="new")["epoch"]
    assert epoch >> GENERATION_SHIFT == expected_generation
    assert list_network_names(cluster) == ["new", "saved"]
    wait_for_switches(cluster, epoch)


def test_one_restore_cannot_use_up_the_generations(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.admin.create_resource("network", name="kept")
    error = Cli(cluster).run_failing(2, "restore", tmp_path / "backup", "--min-generation", 511).stderr
    assert "the limit for this restore is 64" in error
    assert list_network_names(cluster) == ["kept"]
    for generation in (64, 128):
        cluster.run_command("restore", tmp_path / "backup", "--min-generation", generation)
        assert cluster.admin.create_resource("network")["epoch"] >> GENERATION_SHIFT == generation


def test_changed_since_lists_what_a_restore_reverts(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    tenant = Tenant(cluster)
    groups = {name: tenant.create_security_group(name) for name in ("kept", "edited", "deleted")}
    ports = [tenant.create_vm(0, [groups["kept"]]) for _ in range(2)]
    cluster.run_command("backup", tmp_path / "backup")
    tenant.create_rule(groups["edited"])
    tenant.api.update_resource("port", ports[0].id, name="renamed")
    tenant.api.delete_resource("security_group", groups["deleted"])
    reverted_ids = {"security_groups": {groups["edited"], groups["deleted"]}, "ports": {ports[0].id}}
    time.sleep(1)  # The resolution of updated_at.
    start_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time()))
    for _ in range(2):
        cluster.run_command("restore", tmp_path / "backup")
        for kind, expected_ids in reverted_ids.items():
            changed = tenant.api.call("GET", f"/v2.0/{kind.replace('_', '-')}?changed_since={start_time}")[kind]
            assert {resource["id"] for resource in changed} == expected_ids


def test_damaged_and_foreign_backups_change_nothing(cluster: Cluster, start_cluster: Callable[..., Cluster],
                                                    tmp_path: Path) -> None:
    cluster.admin.create_resource("network", name="kept")
    start_cluster(1).run_command("backup", tmp_path / "foreign")
    (tmp_path / "truncated").write_bytes((tmp_path / "foreign").read_bytes()[:-1])
    for file_name, expected_text in (("foreign", "--other-cluster"), ("truncated", "damaged")):
        result = cluster.run_command("restore", tmp_path / file_name, check=False)
        assert result.returncode != 0 and expected_text in result.stderr
    assert list_network_names(cluster) == ["kept"]


@pytest.mark.parametrize("source", ["etcd", "relay log", "relay snapshot"])
def test_restore_keeps_the_live_hosts_relays_and_bindings(start_cluster: Callable[..., Cluster], tmp_path: Path,
                                                          source: str) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client, server, deleted = (tenant.create_vm(index, [group]) for index in (0, 1, 1))
    connection = Connection(client, server).open()
    cluster.run_command("backup", tmp_path / "backup")
    if source == "relay snapshot":
        cluster.run_command("restore", tmp_path / "backup")  # The relays' logs then start at a snapshot.
    cluster.run_command("node", "add", "switch")
    tenant.migrate_vm(server, 2)
    connection.wait_until_flowing()
    cluster.admin.delete_resource("port", deleted.id)
    for arguments in (("remove", "switch-1"), ("add", "relay"), ("remove", "relay-0")):
        cluster.run_command("node", *arguments)
    tenant.api.create_resource("network", name="later")
    hosts, relays = list_hosts(cluster), cluster.admin.call("GET", "/v1/relays")

    preview = cluster.run_command("restore", tmp_path / "backup", "--dry-run").stdout
    assert all(text in preview for text in ("host-1", "host-2", server.id, deleted.id)) and client.id not in preview
    assert "later" in list_network_names(cluster)
    if source != "etcd":
        replace_every_etcd_disk(cluster)
    assert f"stay as {source.split()[0]}" in cluster.run_command("restore", tmp_path / "backup").stdout
    cluster.start_nodes(*cluster.get_node_names("controller"))
    wait_for_switches(cluster, cluster.admin.create_resource("network")["epoch"])
    assert "later" not in list_network_names(cluster)
    assert (list_hosts(cluster), cluster.admin.call("GET", "/v1/relays")) == (hosts, relays)
    assert [cluster.admin.get_resource("port", vm.id)["binding:host_id"] for vm in (client, server, deleted)] == [
        "host-0", "host-2", ""]
    connection.wait_until_flowing()


def restore_without_live_bindings(cluster: Cluster, backup_file: Path, *options: str) -> None:
    cluster.kill_nodes(*cluster.get_node_names("relay"))
    replace_every_etcd_disk(cluster)
    assert "Neither etcd nor a relay" in cluster.run_command("restore", backup_file, *options).stdout


@pytest.mark.parametrize("has_lagging_relay", [False, True])
def test_restore_revives_no_entry_of_a_switch_that_missed_a_migration(start_cluster: Callable[..., Cluster],
                                                                      tmp_path: Path, has_lagging_relay: bool) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    client_group = tenant.create_security_group()
    client, server = tenant.create_vm(0, [client_group]), tenant.create_vm(0, [tenant.create_open_security_group()])
    first = Connection(client, server).open()
    backup_epoch = int(cluster.run_command("backup", tmp_path / "backup").stdout.split()[2])
    if has_lagging_relay:
        wait_until(lambda: cluster.fetch_metrics("relay-2")["epochwall_relay_head_epoch"] >= backup_epoch,
                   "relay-2 has the backup's epoch")
        cluster.pause_nodes("relay-2")
        # Its sockets would otherwise queue the later records.
        cluster.restart_nodes(*cluster.get_node_names("controller"))
    cluster.kill_nodes("switch-0")
    tenant.migrate_vms((client, 1), (server, 1))
    tenant.create_rule(client_group)
    opposite = first.reverse().open()  # The backup's rules deny it.

    if has_lagging_relay:
        replace_every_etcd_disk(cluster)
        cluster.restart_nodes("relay-0", "relay-1")
        cluster.resume_nodes("relay-2")
        assert "may be outdated" in cluster.run_command("restore", tmp_path / "backup").stdout
    else:
        restore_without_live_bindings(cluster, tmp_path / "backup")
    cluster.start()
    tenant.migrate_vms((client, 1), (server, 1))
    Connection(client, server).open()
    opposite.assert_blocked()


def test_restore_without_live_bindings_can_keep_connections(start_cluster: Callable[..., Cluster],
                                                            tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    cluster.run_command("backup", tmp_path / "backup")
    restore_without_live_bindings(cluster, tmp_path / "backup", "--keep-connections")
    cluster.start()
    wait_for_switches(cluster, cluster.admin.create_resource("network")["epoch"])
    connection.wait_until_flowing()


def test_restore_can_end_connections_although_etcd_has_the_bindings(start_cluster: Callable[..., Cluster],
                                                                    tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    connection = Connection(client, server).open()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    cluster.run_command("restore", tmp_path / "backup", "--end-connections")
    cluster.start()
    wait_for_switches(cluster, cluster.admin.create_resource("network")["epoch"])
    Connection(client, server).open()
    connection.assert_blocked()


def test_up_names_retired_hosts_that_only_the_backup_knew(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    vm = tenant.create_vm(1, [])
    cluster.run_command("backup", tmp_path / "backup")
    tenant.migrate_vm(vm, 0)
    cluster.run_command("node", "remove", "switch-1")
    restore_without_live_bindings(cluster, tmp_path / "backup")
    result = cluster.run_command("up", check=False)
    assert result.returncode == 1 and "host-1" in result.stderr
    cluster.run_command("port", "migrate", vm.id, "host-0")
    cluster.run_command("host", "remove", "host-1")
    cluster.start()


def test_backup_of_another_cluster_runs_on_the_live_hosts(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    source = start_cluster(1)
    port_id = Tenant(source).create_vm(0, []).id
    source.run_command("backup", tmp_path / "backup")
    cluster = start_cluster(3)
    hosts = list_hosts(cluster)
    cluster.run_command("restore", tmp_path / "backup", "--other-cluster")
    cluster.start()
    assert list_hosts(cluster) == hosts
    assert cluster.admin.get_resource("port", port_id)["binding:host_id"] == "host-0"
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group]), tenant.create_vm(2, [group])).open()


def test_backup_of_an_empty_or_older_etcd_spares_the_file(start_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(1)
    for name in MEMBERS:
        copy_state(cluster, name, tmp_path / name)
    cluster.admin.create_resource("network")
    cluster.run_command("backup", tmp_path / "backup")
    contents = (tmp_path / "backup").read_bytes()
    cluster.kill_nodes(*MEMBERS, *cluster.get_node_names("controller"))
    for name in MEMBERS:
        cluster.replace_state(name, tmp_path / name)
    cluster.start_nodes(*MEMBERS)
    cluster.wait_until_healthy(*MEMBERS)
    assert "which relay-" in Cli(cluster).run_failing(1, "backup", tmp_path / "incomplete").stderr

    cluster.kill_nodes(*cluster.get_node_names("relay"))
    assert "was not replaced" in Cli(cluster).run_failing(1, "backup", tmp_path / "backup").stderr
    subprocess.run(make_etcdctl_command(cluster, "etcd-0", "del", "head", "log0"), check=True)
    assert "holds no policy" in Cli(cluster).run_failing(1, "backup", tmp_path / "incomplete").stderr
    assert (tmp_path / "backup").read_bytes() == contents and not (tmp_path / "incomplete").exists()


def test_recovery_uses_the_relays_and_tunnel_addresses_of_the_directory(start_cluster: Callable[..., Cluster],
                                                                        tmp_path: Path) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    vm = tenant.create_vm(1, [])
    # In the backup, host-1 has the address that host-2 gets later.
    cluster.run_command("node", "stop", "switch-1", "switch-2")
    cluster.run_command("host", "remove", "host-2")
    address = cluster.get_node("switch-2")["tunnel_address"]
    cluster.admin.call("PUT", "/v1/hosts/host-1", {"host": {"tunnel_address": address}})
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("port", "migrate", vm.id, "host-0")
    cluster.run_command("node", "remove", "switch-1")
    for name in ("relay-0", "relay-1"):
        cluster.run_command("node", "add", "relay")
        cluster.run_command("node", "remove", name)
    hosts, relays = {**list_hosts(cluster), "host-2": address}, cluster.admin.call("GET", "/v1/relays")

    restore_without_live_bindings(cluster, tmp_path / "backup")
    assert vm.id in cluster.run_command("up").stderr
    assert (list_hosts(cluster), cluster.admin.call("GET", "/v1/relays")) == (hosts, relays)


def test_a_removed_host_is_no_holder_after_a_recovery(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(3)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("node", "add", "switch")
    cluster.run_command("node", "remove", "switch-2")

    restore_without_live_bindings(cluster, tmp_path / "backup")
    cluster.start()
    assert set(list_hosts(cluster)) == {"host-0", "host-1", "host-3"}
    wait_until(lambda: " host-1,host-3\n" in cluster.run_command("host", "list").stdout,
               "host-0 lists only hosts that have a switch")


def test_an_import_into_an_empty_store_keeps_this_clusters_addresses(start_cluster: Callable[..., Cluster],
                                                                     tmp_path: Path) -> None:
    source, cluster = start_cluster(3), start_cluster(2)
    network = source.admin.create_resource("network")
    ports = [source.admin.create_resource("port", network_id=network["id"], **{"binding:host_id": host_id})
             for host_id in ("host-1", "host-2")]
    source.run_command("backup", tmp_path / "backup")
    expected_hosts = list_hosts(cluster)

    restore_without_live_bindings(cluster, tmp_path / "backup", "--other-cluster")
    cluster.start()
    assert list_hosts(cluster) == expected_hosts
    assert [cluster.admin.get_resource("port", port["id"])["binding:host_id"] for port in ports] == ["host-1", ""]


def test_an_import_into_a_new_deployment_keeps_its_bindings(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
        adopt_cluster: Callable[[Path], Cluster], tmp_path: Path) -> None:
    source = start_cluster(2)
    network = source.admin.create_resource("network")
    port = source.admin.create_resource("port", network_id=network["id"], **{"binding:host_id": "host-1"})
    source.run_command("backup", tmp_path / "backup")
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    deployment.copy_directories()
    machines = [deployment.machines[f"127.5.0.{index + 1}"] for index in range(3)]
    for index, machine in enumerate(machines):
        machine.start_nodes(f"etcd-{index}")

    deployment.operator.run_command("restore", tmp_path / "backup", "--other-cluster", "--state-dir",
                                    machines[0].directory)
    for machine in deployment.machines.values():
        machine.start()
    deployment.operator.start()
    assert deployment.operator.admin.get_resource("port", port["id"])["binding:host_id"] == "host-1"


def test_a_recovery_without_one_controller_keeps_the_stores_version(start_cluster: Callable[..., Cluster],
                                                                    tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    restore_without_live_bindings(cluster, tmp_path / "backup")
    cluster.start_nodes("controller-0", "controller-1", *cluster.get_node_names("relay"))
    cluster.wait_until_healthy("controller-0")
    assert cluster.fetch_metrics("controller-0")["epochwall_controller_store_format_version"] == 5


def test_recovery_is_refused_while_the_relays_are_silent(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    cluster.run_command("backup", tmp_path / "backup")
    replace_every_etcd_disk(cluster)
    with cluster.keep_paused(*cluster.get_node_names("relay")):
        assert "do not answer" in Cli(cluster).run_failing(1, "restore", tmp_path / "backup").stderr
