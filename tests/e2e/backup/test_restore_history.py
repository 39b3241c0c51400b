"""The history and the idempotency keys after `epochwall restore`."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant


def test_a_rollback_after_an_import_keeps_the_hosts(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    source, cluster = start_cluster(1), start_cluster(1)
    address = cluster.get_node("switch-0")["address"]
    hosts = [{"host_id": f"extra-{index}", "tunnel_address": f"{address}:{7000 + index}"} for index in range(20)]
    cluster.admin.call("POST", "/v1/hosts", {"hosts": hosts})
    project = source.admin.create_project()
    group = project.create_resource("security_group", name="deleted")  # It has the number of one of `hosts`.
    project.call("DELETE", f"/v2.0/security-groups/{group['id']}")
    source.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup", "--other-cluster")

    cluster.admin.call("POST", "/v1/rollback", {"epoch": group["epoch"], "project_id": group["project_id"]})
    assert len(cluster.admin.call("GET", "/v1/hosts")["hosts"]) == len(hosts) + 1
    assert cluster.admin.get_resource("security_group", group["id"])["name"] == "deleted"


def test_a_deletion_of_connections_does_not_run_again_after_a_restore(start_cluster: Callable[..., Cluster],
                                                                      tmp_path: Path) -> None:
    tenant = Tenant(start_cluster(2))
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    Connection(client, server).open()
    tenant.cluster.run_command("backup", tmp_path / "backup")
    target = f"/v1/connections?l4_port=80&project_id={tenant.api.project_id}"
    deletion = ("DELETE", target, None, {"Idempotency-Key": "key"})
    callers = tenant.api, tenant.cluster.admin
    assert [caller.request(*deletion).body["initiator_count"] for caller in callers] == [1, 0]
    reconnection = Connection(client, server).open()
    for _ in range(2):
        tenant.cluster.run_command("restore", tmp_path / "backup")
        assert [caller.request(*deletion).status for caller in callers] == [409, 409]
        reconnection.assert_flowing()


def send_keyed_write(cluster: Cluster, method: str, path: str, body: object) -> int:
    """Derive the idempotency key from the request, and return the status."""
    return cluster.admin.request(method, path, body, {"Idempotency-Key": str(hash(f"{path} {body}"))}).status


def test_a_write_after_the_backup_is_neither_replayed_nor_run_again(start_cluster: Callable[..., Cluster],
                                                                    tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant, admin = Tenant(cluster), cluster.admin
    deleted, renamed, migrated, unmoved = (f"/v2.0/ports/{tenant.create_vm(0, []).id}" for _ in range(4))
    relays = admin.call("GET", "/v1/relays")["relays"]
    cluster.run_command("backup", tmp_path / "backup")
    binding = {"binding:host_id": "host-1"}
    writes: list[tuple[str, str, object]] = [
        ("PUT", f"/v2.0/ports/{tenant.create_vm(0, []).id}", {"port": binding}),
        ("PUT", deleted, {"port": binding}),
        ("PUT", renamed, {"port": {**binding, "name": "undone"}}),
        ("PUT", f"{migrated}.json", {"port": binding}),
        ("PUT", f"{migrated}/", {"port": binding}),
        ("PUT", unmoved, {"port": {"binding:host_id": "host-0"}}),
        ("PUT", unmoved, {"port": {"admin_state_up": False}}),
        ("PUT", unmoved, {"port": {"admin_state_up": True}}),
        ("POST", "/v2.0/networks", {"network": {"name": "undone"}}),
        ("POST", f"/v1/projects/{tenant.api.project_id}/tokens", {}),
        ("POST", f"/v1/projects/{admin.create_project().project_id}/tokens", {}),
        ("PUT", "/v1/hosts/host-1", {"host": {"machine": "other"}}),
        ("PUT", "/v1/hosts/host-1", {"host": {"draining": False}}),
        ("PUT", "/v1/relays", {"relays": relays[:-1]})]
    assert all(send_keyed_write(cluster, *write) < 300 for write in writes)
    admin.call("PUT", "/v1/relays", {"relays": relays})
    admin.call("PUT", migrated, {"port": {"binding:host_id": "host-0"}})
    admin.call("DELETE", deleted)
    for _ in range(2):
        cluster.run_command("restore", tmp_path / "backup")
        targets = ["/v2.0/ports?fields=id&fields=revision_number", "/v2.0/networks", "/v1/projects"]
        expected_state = [admin.call("GET", target) for target in targets]
        assert [send_keyed_write(cluster, *write) for write in writes] == [409] * len(writes)
        assert [admin.call("GET", target) for target in targets] == expected_state
        assert admin.call("GET", migrated)["port"]["binding:host_id"] == "host-0"
        assert admin.call("GET", "/v1/relays")["relays"] == relays


def test_a_restore_keeps_the_key_of_a_renamed_ports_migration(start_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = start_cluster(2)
    path = f"/v2.0/ports/{Tenant(cluster).create_vm(0, []).id}"
    cluster.run_command("backup", tmp_path / "backup")
    cluster.admin.call("PUT", path, {"port": {"name": "undone"}})
    migration = ("PUT", path, {"port": {"binding:host_id": "host-1"}})
    send_keyed_write(cluster, *migration)
    cluster.admin.call("PUT", path, {"port": {"binding:host_id": "host-0"}})
    cluster.run_command("restore", tmp_path / "backup")
    send_keyed_write(cluster, *migration)
    assert cluster.admin.call("GET", path)["port"]["binding:host_id"] == "host-0"
