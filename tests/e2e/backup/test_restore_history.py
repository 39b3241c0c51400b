"""The history and the idempotency keys after `epochwall restore`."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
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


def test_a_deletion_of_connections_is_replayed_after_a_restore(start_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    tenant = Tenant(start_cluster(2))
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    Connection(client, server).open()
    tenant.cluster.run_command("backup", tmp_path / "backup")
    target = f"/v1/connections?l4_port=80&project_id={tenant.api.project_id}"
    deletion = ("DELETE", target, None, {"Idempotency-Key": "key"})
    callers = tenant.api, tenant.cluster.admin
    expected_bodies = [caller.request(*deletion).body for caller in callers]
    assert [body["initiator_count"] for body in expected_bodies] == [1, 0]
    reconnection = Connection(client, server).open()
    for _ in range(2):
        tenant.cluster.run_command("restore", tmp_path / "backup")
        assert [caller.request(*deletion).body for caller in callers] == expected_bodies
        reconnection.assert_flowing()


def test_a_restore_keeps_the_keys_of_the_edits_that_it_keeps(start_cluster: Callable[..., Cluster],
                                                             tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    vm = tenant.create_vm(0, [])
    cluster.run_command("backup", tmp_path / "backup")
    requests = [("PUT", f"/v2.0/ports/{vm.id}", {"port": {"binding:host_id": "host-1"}}),
                ("PUT", "/v1/hosts/host-1", {"host": {"machine": "other"}}),
                ("POST", f"/v1/projects/{tenant.api.project_id}/tokens", {}),
                ("POST", "/v2.0/networks", {"network": {"name": "undone"}})]

    def send_requests() -> list[bool]:
        """Return whether each response is a replay."""
        responses = [cluster.admin.request(method, path, body, {"Idempotency-Key": path})
                     for method, path, body in requests]
        assert all(response.status < 300 for response in responses)
        return ["Idempotent-Replayed" in response.headers for response in responses]

    send_requests()
    tenant.migrate_vm(vm, 0)
    for _ in range(2):
        cluster.run_command("restore", tmp_path / "backup")
        are_replayed = send_requests()
        assert cluster.admin.get_resource("port", vm.id)["binding:host_id"] == "host-0"
        assert are_replayed == [True, True, True, False]


def send_keyed_write(cluster: Cluster, method: str, path: str, body: object) -> bool:
    """Use `path` as the idempotency key, and return whether the response is a replay."""
    return "Idempotent-Replayed" in cluster.admin.request(method, path, body, {"Idempotency-Key": path}).headers


def test_a_restore_keeps_a_key_only_if_it_keeps_the_whole_write(start_cluster: Callable[..., Cluster],
                                                                tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant, admin = Tenant(cluster), cluster.admin
    deleted, renamed, renamed_earlier, unmoved = (f"/v2.0/ports/{tenant.create_vm(0, []).id}" for _ in range(4))
    relays = admin.call("GET", "/v1/relays")["relays"]
    cluster.run_command("backup", tmp_path / "backup")
    admin.call("PUT", renamed_earlier, {"port": {"name": "undone"}})
    binding = {"binding:host_id": "host-1"}
    undone_writes = [("PUT", f"/v2.0/ports/{tenant.create_vm(0, []).id}", {"port": binding}),
                     ("PUT", deleted, {"port": binding}),
                     ("PUT", renamed, {"port": {**binding, "name": "undone"}}),
                     ("PUT", renamed_earlier, {"port": {**binding, "name": "undone"}}),
                     ("POST", f"/v1/projects/{admin.create_project().project_id}/tokens", {})]
    kept_writes = [("PUT", unmoved, {"port": {"binding:host_id": "host-0"}}),
                   ("PUT", "/v1/hosts/host-1", {"host": {"draining": False}}),
                   ("PUT", "/v1/relays", {"relays": relays[:-1]})]
    for method, path, body in [*undone_writes, *kept_writes]:
        assert admin.request(method, path, body, {"Idempotency-Key": path}).status < 300
    admin.call("PUT", "/v1/relays", {"relays": relays})
    admin.call("DELETE", deleted)
    cluster.run_command("restore", tmp_path / "backup")
    assert [write for write in [*undone_writes, *kept_writes] if send_keyed_write(cluster, *write)] == kept_writes

    admin.call("DELETE", unmoved)  # It returns with the backup's binding, whatever the write requested.
    cluster.run_command("restore", tmp_path / "backup")
    assert not send_keyed_write(cluster, *kept_writes[0])


def test_a_restore_keeps_keys_whatever_the_spelling_of_the_path(start_cluster: Callable[..., Cluster],
                                                                tmp_path: Path) -> None:
    cluster = start_cluster(2)
    path = f"/v2.0/ports/{Tenant(cluster).create_vm(0, []).id}"
    cluster.run_command("backup", tmp_path / "backup")
    writes = [("PUT", f"{path}.json", {"port": {"binding:host_id": "host-1"}}),
              ("PUT", f"{path}/", {"port": {"binding:host_id": "host-0"}}),
              ("PUT", "/v1/relays/", {"relays": cluster.admin.call("GET", "/v1/relays")["relays"]})]
    assert not any(send_keyed_write(cluster, *write) for write in writes)
    cluster.run_command("restore", tmp_path / "backup")
    assert [write for write in writes if send_keyed_write(cluster, *write)] == writes


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_a_restore_drops_the_keys_of_an_edit_and_of_its_reversal(start_cluster: Callable[..., Cluster],
                                                                 tmp_path: Path, has_other_writer: bool) -> None:
    cluster = start_cluster(1)
    path = f"/v2.0/ports/{Tenant(cluster).create_vm(0, []).id}"
    cluster.run_command("backup", tmp_path / "backup")

    def set_port_state(is_up: bool) -> None:
        headers = {"Idempotency-Key": str(is_up)}
        assert cluster.admin.request("PUT", path, {"port": {"admin_state_up": is_up}}, headers).status == 200

    set_port_state(False)
    if has_other_writer:
        cluster.admin.call("PUT", path, {"port": {"admin_state_up": True}})
    set_port_state(True)
    cluster.run_command("restore", tmp_path / "backup")
    set_port_state(False)
    set_port_state(True)
    assert cluster.admin.call("GET", path)["port"]["admin_state_up"]


@known_issue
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
    check_promise(cluster.admin.call("GET", path)["port"]["binding:host_id"] == "host-0",
                  "the retry undid a later migration")
