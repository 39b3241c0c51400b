"""What the API promises across controllers, and its effect on packets. src/control/api's unit tests cover each call."""

from collections.abc import Callable

from support.api import ApiClient
from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant

# These make a resource about 13 KB, so that few reach a limit.
TAGS = [f"{index:x>255}" for index in range(50)]


def test_rollback_resumes_a_blocked_connection(tenant: Tenant) -> None:
    group = tenant.create_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    rule = tenant.create_rule(group, protocol="tcp", dst_port=80)
    allowed_epoch = tenant.api.last_epoch
    connection = Connection(client, server).open()
    tenant.delete_rule(rule)
    connection.assert_blocked()

    changes = tenant.api.call("POST", "/v1/rollback", {"epoch": allowed_epoch})["changes"]
    assert [(change["action"], change["id"]) for change in changes] == [("create", rule)]
    tenant.api.wait_until_enforced()
    connection.assert_flowing()


def test_a_deny_rule_with_protocol_zero_blocks_tcp(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group]), tenant.create_vm(1, [group])).open()
    tenant.create_rule(group, protocol=0, action="deny", priority=1)
    connection.assert_blocked()


def test_disabling_a_network_blocks_its_connections(tenant: Tenant) -> None:
    group = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    connection = Connection(client, server).open()
    tenant.api.update_resource("network", client.port["network_id"], admin_state_up=False)
    tenant.api.wait_until_enforced()
    connection.assert_blocked()


def test_a_revoked_token_fails_on_every_controller_and_reaches_no_log(cluster: Cluster) -> None:
    project = cluster.admin.create_project()
    path = f"/v1/projects/{project.project_id}/tokens"
    old_token, = project.call("GET", path)["tokens"]
    rotated = ApiClient(project.urls, project.ca_file, project.call("POST", path)["token"]["token"])
    rotated.call("DELETE", f"{path}/{old_token['id']}")
    for url in project.urls:
        assert project.send("GET", "/v2.0/ports", url=url).status == 401
        assert rotated.send("GET", "/v2.0/ports", url=url).status == 200
    for name in cluster.get_node_names("controller", "etcd"):
        assert not any(client.token in cluster.read_log(name) for client in (project, rotated, cluster.admin))


def test_the_largest_edit_and_its_key_survive_a_restart_of_every_controller(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project = cluster.admin.create_project()
    addresses = [f"10.{index >> 16}.{index >> 8 & 255}.{index & 255}/32" for index in range(200_000)]
    create = ("POST", "/v2.0/address-groups", {"address_group": {"addresses": addresses}}, {"Idempotency-Key": "1"})
    first = project.request(*create)
    assert first.status == 201 and first.body["address_group"]["addresses"] == addresses

    cluster.restart_nodes(*cluster.get_node_names("controller"), wipe=True)
    retry = project.request(*create)
    assert (retry.status, retry.epoch, retry.body) == (201, first.epoch, first.body)
    assert len(project.call("GET", "/v2.0/address-groups?fields=id")["address_groups"]) == 1


def test_http_limits_are_neutron_errors(cluster: Cluster) -> None:
    for body, headers, expected_status in ((bytes(9 << 20), None, 413), (b"{}", {"X-Large": "x" * 40_000}, 431),
                                           (b"{}", {"Content-Length": "two"}, 400)):
        response = cluster.admin.send("POST", "/v2.0/networks", body, headers)
        assert response.status == expected_status and response.body["NeutronError"]["message"]


def test_another_projects_epoch_stays_hidden_after_history_has_expired(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project, neighbour = cluster.admin.create_project(), cluster.admin.create_project()
    neighbour.create_resource("network")
    path = f"/v1/epochs/{neighbour.last_epoch}"
    assert project.request("GET", path).status == 404
    networks = project.call("POST", "/v2.0/networks?fields=id", {"networks": [{"tags": TAGS}] * 175})["networks"]
    own_epoch = project.last_epoch
    for index in range(7):
        cluster.admin.run_transaction(*[
            ("PUT", f"/v2.0/networks/{network['id']}?fields=id", {"network": {"name": str(index)}})
            for network in networks])
    assert project.call("GET", "/v1/history?before=1")["oldest_epoch"] > own_epoch
    assert project.request("GET", path).status == 404
    assert project.request("GET", f"/v1/epochs/{own_epoch}").status == 200


def test_another_projects_use_of_a_deleted_id_blocks_no_rollback(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    project, neighbour = cluster.admin.create_project(), cluster.admin.create_project()
    group = project.create_resource("address_group")
    project.delete_resource("address_group", group["id"])
    neighbour.request("POST", "/v2.0/address-groups", {"address_group": {"id": group["id"]}})

    assert project.request("POST", "/v1/rollback", {"epoch": group["epoch"]}).status == 200
    assert project.request("GET", f"/v2.0/address-groups/{group['id']}").status == 200


def test_a_large_network_can_be_disabled(tenant: Tenant) -> None:
    group_id = tenant.create_open_security_group()
    client = tenant.create_vm(0, [group_id])
    network_id = tenant.api.call("GET", f"/v2.0/ports/{client.id}")["port"]["network_id"]
    for _ in range(4):
        tenant.cluster.admin.call("POST", "/v2.0/ports?fields=id",
                                  {"ports": [{"network_id": network_id, "fixed_ips": [], "tags": TAGS}] * 175})
    connection = Connection(client, tenant.create_vm(1, [group_id])).open()

    def set_admin_state(is_up: bool) -> None:
        response = tenant.api.request("PUT", f"/v2.0/networks/{network_id}", {"network": {"admin_state_up": is_up}})
        assert response.status == 200
        assert response.body["network"]["admin_state_up"] == is_up
        tenant.api.wait_until_enforced()
        ports = tenant.api.call("GET", "/v2.0/ports?fields=id&status=ACTIVE")["ports"]
        assert len(ports) == (2 if is_up else 0)

    set_admin_state(False)
    connection.assert_blocked()
    set_admin_state(True)
    connection.assert_flowing()
