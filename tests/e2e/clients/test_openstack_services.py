"""The real Keystone and Nova. One module has all these tests, because the services take long to start."""

import http.client
import json
import sqlite3
import ssl
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import pytest

from conftest import run_cluster
from support.api import ApiClient, Json, get_path
from support.cluster import Cluster
from support.connection import Connection
from support.deployment import Deployment
from support.ethernet import get_tap_name, run_adopter, run_ip
from support.known_issues import check_promise, intermittent_known_issue
from support.neutron import Neutron, NeutronImport
from support.nova import Nova
from support.openstack_cloud import UNPACKED_ROOT, PASSWORD, Cloud, User
from support.programs import BUILD_DIRECTORY, run_epochwall
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("module_network")

HOST_IDS = ["compute-01.example.org", "c" * 63]
NEW_NETWORK = {"network": {"name": "net"}}


@pytest.fixture(scope="module")
def cloud(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cloud]:
    with closing(Cloud(tmp_path_factory.mktemp("openstack"))) as new_cloud:
        new_cloud.start()
        yield new_cloud


@pytest.fixture(scope="module")
def cluster(cloud: Cloud) -> Iterator[Cluster]:
    with run_cluster(2) as new_cluster:
        new_cluster.start("--keystone", cloud.clouds_file)
        for host_id in HOST_IDS:
            new_cluster.run_command("node", "add", "switch", "--host-id", host_id)
        cloud.register_service("network", new_cluster.admin.urls[0])
        yield new_cluster


@pytest.fixture(scope="module")
def nova(cloud: Cloud, cluster: Cluster) -> Nova:
    if not UNPACKED_ROOT.exists():
        pytest.skip("tools/fetch_openstack.sh has not run")
    return Nova(cloud, cluster.admin.ca_file, HOST_IDS)


@pytest.fixture(scope="module")
def neutron(cloud: Cloud) -> Neutron:
    if not UNPACKED_ROOT.exists():
        pytest.skip("tools/fetch_openstack.sh has not run")
    return Neutron(cloud)


@pytest.fixture
def member(cloud: Cloud) -> User:
    return cloud.create_user(cloud.create_project(), "member")


def connect(cluster: Cluster, token: str) -> ApiClient:
    return ApiClient(cluster.admin.urls, cluster.admin.ca_file, token)


def run_client(environment: dict[str, str], *command: object) -> str:
    result = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


def list_project_names(cluster: Cluster) -> dict[str, str]:
    return {project["id"]: project["name"] for project in cluster.admin.call("GET", "/v1/projects")["projects"]}


def test_stock_client_logs_in_at_keystone(cloud: Cloud, cluster: Cluster, member: User) -> None:
    environment = cloud.get_environment(member, cluster.admin.ca_file)
    network = json.loads(run_client(environment, "openstack", "network", "create", "net", "-f", "json"))
    assert network["project_id"] == member.project_id
    assert run_client(environment, "openstack", "security", "group", "list", "-f", "value", "-c", "Name") == "default\n"


def test_project_appears_once_on_its_first_use(cloud: Cloud, cluster: Cluster) -> None:
    user = cloud.create_user(cloud.create_project("shop"), "member")
    api = connect(cluster, user.token)
    with ThreadPoolExecutor(9) as pool:
        responses = list(pool.map(lambda url: api.send("GET", "/v2.0/security-groups", url=url), api.urls * 3))
    assert len({group["id"] for response in responses for group in response.body["security_groups"]}) == 1
    assert list_project_names(cluster)[user.project_id] == "shop"

    cloud.send("PATCH", f"/projects/{user.project_id}", {"project": {"name": "store"}})
    connect(cluster, cloud.log_in(user.name, {"project": {"id": user.project_id}})).call("GET", "/v2.0/networks")
    assert list_project_names(cluster)[user.project_id] == "store"
    api.call("GET", "/v2.0/networks")  # The controllers have cached this token with the former name.
    assert list_project_names(cluster)[user.project_id] == "store"


def test_a_retry_is_replayed_after_its_user_has_become_a_reader(cloud: Cloud, cluster: Cluster) -> None:
    user = cloud.create_user(cloud.create_project(), "member", "reader")
    request = ("POST", "/v2.0/networks", NEW_NETWORK)
    first_response = connect(cluster, user.token).send(*request, {"Idempotency-Key": "used"})
    assert first_response.status == 201
    reader = connect(cluster, cloud.create_user(user.project_id, "reader").token)
    for url in reader.urls:
        response = reader.send(*request, {"Idempotency-Key": "used"}, url=url)
        assert (response.status, response.body) == (201, first_response.body)
        assert reader.send(*request, {"Idempotency-Key": "unused"}, url=url).status == 403
    assert len(reader.call("GET", "/v2.0/networks?name=net")["networks"]) == 1
    for role, project_id in ("reader", cloud.create_project()), ("service", user.project_id):
        other_user = connect(cluster, cloud.create_user(project_id, role).token)
        assert other_user.send(*request, {"Idempotency-Key": "used"}).status == 403


def test_project_named_operator_is_an_ordinary_project(cloud: Cloud, cluster: Cluster) -> None:
    user = cloud.create_user(cloud.create_project("operator"), "member")
    assert connect(cluster, user.token).request("GET", "/v1/hosts").status == 403
    assert list_project_names(cluster)[user.project_id] == user.project_id


def test_roles_and_scopes(cloud: Cloud, cluster: Cluster, member: User) -> None:
    api = connect(cluster, member.token)
    network_id = api.create_resource("network")["id"]
    port_path = "/v2.0/ports/" + api.create_resource("port", network_id=network_id)["id"]
    calls: list[tuple[str, str, Any]] = [
        ("GET", port_path, None), ("PUT", f"/v2.0/networks/{network_id}", NEW_NETWORK),
        ("PUT", port_path, {"port": {"binding:host_id": "host-0"}}), ("GET", "/v1/hosts", None),
        ("POST", f"/v1/projects/{member.project_id}/tokens", {})]
    other_project = cloud.create_project()
    auditor = cloud.create_user(other_project, "reader")
    cloud.send("PUT", f"/system/users/{auditor.id}/roles/{cloud.get_role_id('reader')}")
    cloud.send("PUT", f"/domains/default/users/{auditor.id}/roles/{cloud.get_role_id('admin')}")
    cloud.create_entity("role", name="unrelated")
    for description, token, expected_statuses in [
        ("member", member.token, [200, 200, 403, 403, 403]),
        ("reader", cloud.create_user(member.project_id, "reader").token, [200, 403, 403, 403, 403]),
        ("another role", cloud.create_user(member.project_id, "unrelated").token, [403] * 5),
        ("another project", cloud.create_user(other_project, "member").token, [404, 404, 404, 403, 403]),
        ("service", cloud.create_user(other_project, "service").token, [200, 403, 200, 403, 403]),
        ("admin", cloud.admin_token, [200, 200, 200, 200, 201]),
        ("system admin", cloud.log_in("admin", {"system": {"all": True}}), [200, 200, 200, 200, 201]),
        ("system reader", cloud.log_in(auditor.name, {"system": {"all": True}}), [200, 403, 403, 200, 403]),
        ("domain admin", cloud.log_in(auditor.name, {"domain": {"id": "default"}}), [403] * 5),
        ("unscoped", cloud.log_in(member.name, "unscoped"), [403] * 5),
        ("altered", member.token[:-8] + "A" * 8, [401] * 5),
    ]:
        client = connect(cluster, token)
        assert [client.request(*call).status for call in calls] == expected_statuses, description


def test_invalid_tokens_get_401(cloud: Cloud, cluster: Cluster, member: User) -> None:
    cloud.send("DELETE", f"/projects/{member.project_id}/users/{member.id}/roles/{cloud.get_role_id('member')}")
    assert connect(cluster, member.token).send("GET", "/v2.0/networks").status == 401
    lookup_count = cloud.read_log("keystone").count("GET /v3/auth/tokens")
    for token in [member.token, "0123456789abcdef" * 4, "x" * 5000, ""]:
        assert connect(cluster, token).send("GET", "/v2.0/networks").status == 401
    assert cloud.read_log("keystone").count("GET /v3/auth/tokens") <= lookup_count + 1  # Its log may lag by one.


def test_a_service_token_admits_an_expired_user_token(cloud: Cloud, cluster: Cluster, member: User) -> None:
    # A second Keystone with the same database and keys issues short-lived tokens.
    config = cloud.directory / "short.conf"
    config.write_text((cloud.directory / "keystone.conf").read_text() + "[token]\nexpiration = 2\n")
    cloud.start_process("short", "/usr/bin/keystone-wsgi-public", "--host", cloud.address, "--port", 5001, "--",
                        "--config-file", config)
    try:
        cloud.wait_until_listening("short", 5001)
        issuer = Cloud(cloud.directory)
        issuer.auth_url = f"http://{cloud.address}:5001/v3"
        api = connect(cluster, issuer.log_in(member.name, {"project": {"id": member.project_id}}))
    finally:
        cloud.stop_process("short")

    def get_status(service_token: str | None) -> int:
        headers = {"X-Service-Token": service_token} if service_token else {}
        return api.send("GET", "/v2.0/networks", None, headers).status

    wait_until(lambda: get_status(None) == 401, "the token expires")
    service = cloud.create_user(cloud.create_project(), "service")
    assert [get_status(token) for token in (service.token, None, member.token, "invalid")] == [200, 401, 401, 401]


def test_admin_acts_for_a_project_that_has_made_no_request(cloud: Cloud, cluster: Cluster) -> None:
    admin = cloud.create_user(cloud.create_project(), "admin")
    api = connect(cluster, admin.token)
    first_project, second_project = cloud.create_project(), cloud.create_project()
    assert api.call("GET", f"/v2.0/quotas/{first_project}/details")["quota"]["network"]["used"] == 0
    assert api.call("PUT", f"/v2.0/quotas/{first_project}", {"quota": {"network": 0}})["quota"]["network"] == 0
    limited = connect(cluster, cloud.create_user(first_project, "member").token)
    assert limited.request("POST", "/v2.0/networks", NEW_NETWORK).status == 409
    assert api.create_resource("network", project_id=second_project)["project_id"] == second_project
    assert api.create_resource("network")["project_id"] == admin.project_id
    assert api.create_resource("address_group", shared=True)["project_id"] == "operator"
    cluster.wait_until_switches_recovered()
    run_client(cloud.get_environment(admin, cluster.admin.ca_file), BUILD_DIRECTORY / "bin/epochwall", "status")


def test_retry_with_a_new_token_runs_once(cloud: Cloud, cluster: Cluster, member: User) -> None:
    tokens = [member.token, cloud.log_in(member.name, {"project": {"id": member.project_id}})]
    first, second = (connect(cluster, token).send("POST", "/v2.0/networks", NEW_NETWORK, {"Idempotency-Key": "1"}, url)
                     for token, url in zip(tokens, cluster.admin.urls))
    assert (first.status, first.body, "true") == (201, second.body, second.headers["Idempotent-Replayed"])


def test_command_edits_and_rolls_back(cloud: Cloud, cluster: Cluster, member: User, tmp_path: Path) -> None:
    environment = cloud.get_environment(member, cluster.admin.ca_file)
    program = BUILD_DIRECTORY / "bin/epochwall"
    api = connect(cluster, member.token)
    epoch = api.create_resource("security_group", name="web")["epoch"]
    policy = run_client(environment, program, "export")
    run_client(environment, program, "rule", "add", "web", "--protocol", "tcp", "--dst-port", "4430", "--wait")
    assert f"user:{member.id}" in run_client(environment, program, "history", "--json")

    credential = cloud.send("POST", f"/users/{member.id}/application_credentials",
                            {"application_credential": {"name": "ci"}}, member.token).body["application_credential"]
    (tmp_path / "clouds.yaml").write_text(json.dumps({"clouds": {"ci": {"cacert": cluster.admin.ca_file, "auth": {
        "auth_url": cloud.auth_url, "application_credential_id": credential["id"],
        "application_credential_secret": credential["secret"]}}}}))
    environment = {"OS_CLOUD": "ci", "OS_CLIENT_CONFIG_FILE": str(tmp_path / "clouds.yaml")}
    assert "4430" in run_client(environment, program, "export")
    run_client(environment, program, "rollback", epoch)
    assert run_client(environment, program, "export") == policy


def test_restore_keeps_keystone_projects(cloud: Cloud, start_cluster: Callable[..., Cluster], member: User,
                                         tmp_path: Path) -> None:
    cluster = start_cluster(1, "--keystone", cloud.clouds_file)
    saved = connect(cluster, member.token)
    later = connect(cluster, cloud.create_user(cloud.create_project(), "member").token)
    network_id = saved.create_resource("network")["id"]
    cluster.run_command("backup", tmp_path / "backup")
    for api in (saved, later):
        api.create_resource("network")
    cluster.run_command("restore", tmp_path / "backup")
    assert saved.call("GET", "/v2.0/networks?fields=id")["networks"] == [{"id": network_id}]
    assert later.call("GET", "/v2.0/networks")["networks"] == []
    later.create_resource("network")


def test_topology_names_keystone_and_hosts(cloud: Cloud, adopt_cluster: Callable[[Path], Cluster], member: User,
                                           tmp_path: Path) -> None:
    (tmp_path / "service.yaml").write_text(cloud.clouds_file.read_text())
    deployment = Deployment(tmp_path, 250, adopt_cluster,
                            "  - {addresses: 127.5.250.12, host_ids: kvm1}\nkeystone: service.yaml\n")
    deployment.start()
    connect(deployment.operator, member.token).create_resource("network")
    assert "kvm1" in [host["host_id"] for host in deployment.operator.admin.call("GET", "/v1/hosts")["hosts"]
                      if host["reachable"]]
    assert len(list(tmp_path.glob("127.*/secrets/keystone.json"))) == 3, "only controllers' machines have the password"


def test_wrong_service_password_is_refused_by_up(cloud: Cloud, tmp_path: Path) -> None:
    (tmp_path / "clouds.yaml").write_text(cloud.clouds_file.read_text().replace(PASSWORD, "mistyped"))
    result = run_epochwall("up", "--hosts", 1, "--state-dir", tmp_path / "cluster",
                           "--keystone", tmp_path / "clouds.yaml", check=False)
    assert result.returncode != 0 and "status 401" in result.stderr and "mistyped" not in result.stderr
    assert not (tmp_path / "cluster").exists()


def test_a_cached_token_passes_with_or_without_a_service_token_during_an_outage(cloud: Cloud, cluster: Cluster,
                                                                                member: User) -> None:
    cached_service, unseen_service = (cloud.create_user(cloud.create_project(), "service").token for _ in range(2))
    tokens = [cloud.log_in(member.name, {"project": {"id": member.project_id}}) for _ in range(2)]

    def get_status(token: str, service_token: str | None) -> int:
        headers = {"X-Service-Token": service_token} if service_token else {}
        return connect(cluster, token).send("GET", "/v2.0/networks", None, headers, cluster.admin.urls[0]).status

    assert (get_status(tokens[0], None), get_status(tokens[1], cached_service)) == (200, 200)
    cloud.stop_process("keystone")
    try:
        assert [get_status(token, service_token) for token in tokens
                for service_token in (None, cached_service, unseen_service)] == [200] * 6
    finally:
        cloud.start_keystone()


def test_outage_affects_only_new_keystone_tokens(cloud: Cloud, cluster: Cluster, member: User) -> None:
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    connection = Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    unseen = connect(cluster, cloud.log_in(member.name, {"project": {"id": member.project_id}}))
    cached = connect(cluster, member.token)
    cached.create_resource("network")
    cloud.stop_process("keystone")
    try:
        response = unseen.send("POST", "/v2.0/networks", NEW_NETWORK)
        assert response.status == 503 and "Keystone" in response.body["NeutronError"]["message"]
        for api in (cached, tenant.api, cluster.admin):
            assert api.send("POST", "/v2.0/networks", NEW_NETWORK).status == 201
        connection.assert_flowing()
    finally:
        cloud.start_keystone()
    assert len(unseen.call("GET", "/v2.0/networks")["networks"]) == 2


def test_nova_boots_migrates_and_deletes_an_instance(cloud: Cloud, cluster: Cluster, nova: Nova, member: User) -> None:
    api = connect(cluster, member.token)
    network_id = api.create_resource("network", name="net")["id"]
    api.create_resource("subnet", network_id=network_id, cidr="10.0.0.0/24", ip_version=4)
    instance_id = nova.create_instance(member, networks=[{"uuid": network_id}], security_groups=[{"name": "default"}])

    def list_ports() -> list[Json]:
        return api.call("GET", f"/v2.0/ports?device_id={instance_id}")["ports"]

    wait_until(lambda: nova.get_instance(instance_id) and f"{instance_id} waits for 1" in cloud.read_log("nova"),
               "Nova waits for the port", timeout=120, interval=0.3)
    [port] = list_ports()
    assert (port["status"], nova.get_instance(instance_id)["status"]) == ("DOWN", "BUILD")
    assert port["binding:vif_type"] == "tap"
    device = get_tap_name(port)

    def create_device() -> None:
        """The fake driver makes none. With both ends up, this one has a carrier without a hypervisor."""
        run_ip("link", "add", device, "type", "veth", "peer", "name", "guest0")
        run_ip("link", "set", "guest0", "up")

    with run_adopter(cluster):
        create_device()
        instance = nova.wait_until_active(instance_id)
        assert instance["addresses"]["net"][0]["addr"] == port["fixed_ips"][0]["ip_address"]
        assert instance["OS-EXT-SRV-ATTR:host"] == port["binding:host_id"]
        with closing(sqlite3.connect(cloud.directory / "nova.db", timeout=60)) as database:
            [[network_info]] = database.execute("SELECT network_info FROM instance_info_caches")
        assert [(vif["type"], vif["devname"]) for vif in json.loads(network_info)] == [("tap", device)]

        [destination] = set(HOST_IDS) - {port["binding:host_id"]}
        nova.call("POST", f"/servers/{instance_id}/action", {"os-migrateLive": {"host": None, "block_migration": True}})
        assert nova.wait_until_active(instance_id)["OS-EXT-SRV-ATTR:host"] == destination
        wait_until(lambda: len(cluster.admin.call("GET", f"/v2.0/ports/{port['id']}/bindings")["bindings"]) == 1,
                   "Nova has deleted the source's binding")
        cluster.admin.wait_until_enforced(api.get_resource("port", port["id"])["epoch"])
        # Both hosts are on this machine, where only one device can have the name.
        # The adopter gives the source's device to the destination, and then the new one.
        wait_until(lambda: nova.count_events("plugged", port["id"]) >= 2, "the port is plugged at the destination")
        unplugged_count = nova.count_events("unplugged", port["id"])
        run_ip("link", "delete", device)
        wait_until(lambda: nova.count_events("unplugged", port["id"]) > unplugged_count, "the port is unplugged")
        plugged_count = nova.count_events("plugged", port["id"])
        create_device()
        wait_until(lambda: nova.count_events("plugged", port["id"]) > plugged_count, "the new device is plugged")
        [port] = list_ports()
        assert (port["binding:host_id"], port["binding:profile"], port["status"]) == (destination, {}, "ACTIVE")
        unplugged_count = nova.count_events("unplugged", port["id"])
    run_ip("link", "delete", device)
    wait_until(lambda: nova.count_events("unplugged", port["id"]) > unplugged_count, "Nova has the unplugged event")

    second_port_id = api.create_resource("port", network_id=network_id)["id"]
    nova.call("POST", f"/servers/{instance_id}/os-interface", {"interfaceAttachment": {"port_id": second_port_id}},
              member.token)
    api.delete_resource("port", port["id"])
    wait_until(lambda: nova.count_events("deleted", port["id"]), "Nova has the deleted event")
    wait_until(lambda: len(nova.get_instance(instance_id)["addresses"]["net"]) == 1, "Nova has detached the port")

    nova.call("DELETE", f"/servers/{instance_id}", token=member.token)
    wait_until(lambda: not nova.call("GET", "/servers", token=member.token)["servers"], "the instance is deleted", 120)
    assert not list_ports() and api.get_resource("port", second_port_id)["binding:host_id"] == ""
    assert "neutronclient.common.exceptions" not in cloud.read_log("nova")


def test_import_copies_from_neutron(cluster: Cluster, neutron: Neutron, member: User, tmp_path: Path) -> None:
    neutron.write_clouds_file(tmp_path / "clouds.yaml")

    def create(kind: str, **fields: Any) -> str:
        return neutron.create_resource(kind, project_id=member.project_id, **fields)["id"]

    def run_import(*options: str) -> Json:
        return json.loads(cluster.run_command("import", "neutron", tmp_path / "clouds.yaml", "--json", *options,
                                              check=bool(options)).stdout)

    def create_policy(rule_kind: str, rule: Json, **fields: Any) -> str:
        policy_id = neutron.call("POST", "/v2.0/qos/policies", {"policy": fields})["policy"]["id"]
        neutron.call("POST", f"/v2.0/qos/policies/{policy_id}/{rule_kind}s", {rule_kind: rule})
        return policy_id

    # The first belongs to the service's project.
    policy_ids = [create_policy("bandwidth_limit_rule", {"max_kbps": 5, "direction": "ingress"}, shared=True),
                  create_policy("packet_rate_limit_rule", {"max_kpps": 7}, project_id=member.project_id)]
    dscp_policy_id = create_policy("dscp_marking_rule", {"dscp_mark": 8})
    network_id = create("network", name="net", qos_policy_id=policy_ids[0])
    create("subnet", network_id=network_id, cidr="10.0.0.0/24", ip_version=4, gateway_ip=None)
    subnet_id = create("subnet", network_id=network_id, cidr="fd00::/64", ip_version=6, ipv6_address_mode="slaac",
                       ipv6_ra_mode="slaac")
    router_path = get_path("router", create("router", name="main"))
    neutron.call("PUT", router_path + "/add_router_interface", {"subnet_id": subnet_id})
    neutron.call("PUT", router_path, {"router": {"routes": [{"destination": "fd01::/64", "nexthop": "fd00::9"}]}})
    external_id = neutron.create_resource("network", **{"router:external": True})["id"]
    cluster.admin.create_resource("network", id=external_id, **{"router:external": True})
    for create_resource in (neutron.create_resource, cluster.admin.create_resource):
        create_resource("subnet", network_id=external_id, cidr="203.0.113.0/24", ip_version=4)
    neutron.call("PUT", router_path, {"router": {"external_gateway_info": {"network_id": external_id}}})
    bastion_network_id = create("network")
    neutron.call("PUT", router_path + "/add_router_interface",
                 {"subnet_id": create("subnet", network_id=bastion_network_id, cidr="10.1.0.0/24", ip_version=4)})
    for port_id in (None, create("port", network_id=bastion_network_id)):
        create("floatingip", floating_network_id=external_id, port_id=port_id)
    group_id = create("security_group", name="web")
    create("security_group_rule", security_group_id=group_id, direction="ingress", protocol="tcp", port_range_min=22,
           port_range_max=22, remote_address_group_id=create("address_group", addresses=["10.8.0.0/16"]))
    create("port", network_id=network_id, extra_dhcp_opts=[{"opt_name": "bootfile-name", "opt_value": "boot"}],
           qos_policy_id=policy_ids[1])
    create("port", network_id=network_id, security_groups=[group_id], **{"binding:host_id": HOST_IDS[0]},
           allowed_address_pairs=[{"ip_address": "10.0.0.250"}])
    stateless_id = create("security_group", stateful=False)
    skipped_ids = [stateless_id, create("port", network_id=network_id, security_groups=[stateless_id]),
                   create("security_group_rule", security_group_id=group_id, direction="ingress", ethertype="IPv6",
                          protocol="ipv6-frag"), dscp_policy_id]
    neutron.call("PUT", f"/v2.0/quotas/{member.project_id}", {"quota": {"port": 1}})

    plan = run_import("--dry-run")
    for resource_id in skipped_ids:
        assert any(f"{resource_id} is skipped" in omission for omission in plan["omissions"]), plan
    assert run_import() == plan
    assert member.project_id not in list_project_names(cluster)
    assert run_import("--allow-omissions") == {**plan, "committed": True}
    assert run_import("--allow-omissions")["resource_count"] == 0

    api = connect(cluster, member.token)
    for kind, fields in {
        "address_group": "addresses", "security_group": "name", "network": "name qos_policy_id",
        "subnet": "cidr gateway_ip allocation_pools ipv6_address_mode", "router": "name routes",
        "floatingip": "floating_ip_address floating_network_id port_id fixed_ip_address router_id",
        "security_group_rule": "direction ethertype protocol port_range_max remote_group_id remote_address_group_id",
        "port": "mac_address fixed_ips security_groups allowed_address_pairs binding:host_id extra_dhcp_opts device_id "
                "qos_policy_id",
    }.items():
        path = f"{get_path(kind)}?project_id={member.project_id}"
        source, copy = ({item["id"]: [item[field] for field in fields.split()] for item in body[kind + "s"]}
                        for body in (neutron.call("GET", path), api.call("GET", path)))
        assert copy and copy == {key: item for key, item in source.items() if f"{key} is skipped" not in str(plan)}
    for policy_id in policy_ids:
        source, copy = (call("GET", f"/v2.0/qos/policies/{policy_id}")["policy"] for call in (neutron.call, api.call))
        assert all(copy[field] == source[field] for field in ("project_id", "shared", "rules"))
    gateways = [call("GET", router_path)["router"]["external_gateway_info"] for call in (neutron.call, api.call)]
    assert len({(each["enable_snat"], each["external_fixed_ips"][0]["ip_address"]) for each in gateways}) == 1
    assert api.call("GET", f"/v2.0/quotas/{member.project_id}")["quota"]["port"] == 1


@pytest.fixture(scope="module")
def public_network_id(cluster: Cluster, neutron: Neutron) -> str:
    network_id = neutron.create_resource("network", **{"router:external": True})["id"]
    cluster.admin.create_resource("network", id=network_id, **{"router:external": True})
    for create_resource in (neutron.create_resource, cluster.admin.create_resource):
        create_resource("subnet", network_id=network_id, cidr="198.51.100.0/24", ip_version=4)
    return network_id


@pytest.fixture
def project_import(cluster: Cluster, neutron: Neutron, member: User, tmp_path: Path) -> NeutronImport:
    return NeutronImport(neutron, cluster, member.project_id, tmp_path / "clouds.yaml")


def test_import_leaves_each_router_its_snat_address(cloud: Cloud, cluster: Cluster, neutron: Neutron,
                                                    public_network_id: str, tmp_path: Path) -> None:
    """The first project needs a second address, and the other has the lowest."""
    large, small = (NeutronImport(neutron, cluster, project_id, tmp_path / "clouds.yaml")
                    for project_id in sorted(cloud.create_project() for _ in range(2)))
    network_id, _ = large.create_routed_network(public_network_id, "198.51.100.3")
    neutron.call("POST", "/v2.0/ports", {"ports": [
        {"project_id": large.project_id, "network_id": network_id, "security_groups": []}] * 64})
    _, router_id = small.create_routed_network(public_network_id, "198.51.100.2")
    cluster.run_command("import", "neutron", tmp_path / "clouds.yaml", "--allow-omissions")
    gateway = cluster.admin.get_resource("router", router_id)["external_gateway_info"]
    assert [fixed_ip["ip_address"] for fixed_ip in gateway["external_fixed_ips"]] == ["198.51.100.2"]


def test_import_of_one_project_takes_no_address_of_another(cloud: Cloud, cluster: Cluster, neutron: Neutron,
                                                           tmp_path: Path) -> None:
    public_id = neutron.create_resource("network", **{"router:external": True})["id"]
    cluster.admin.create_resource("network", id=public_id, **{"router:external": True})
    for create_resource in (neutron.create_resource, cluster.admin.create_resource):
        create_resource("subnet", network_id=public_id, cidr="100.64.7.0/24", ip_version=4)
    large, small = (NeutronImport(neutron, cluster, cloud.create_project(), tmp_path / "clouds.yaml") for _ in range(2))
    network_id, _ = large.create_routed_network(public_id, "100.64.7.3")
    small.create_routed_network(public_id, "100.64.7.2")
    for address in ("100.64.7.4", "100.64.7.6"):
        small.create_resource("floatingip", floating_network_id=public_id, floating_ip_address=address)
    for _ in range(2):  # The repeat adds an address to a router that exists.
        neutron.call("POST", "/v2.0/ports", {"ports": [
            {"project_id": large.project_id, "network_id": network_id, "security_groups": []}] * 64})
        assert large.run_import() == []
    assert small.run_import() == []


def test_repeated_import_lists_what_neutron_has_removed(project_import: NeutronImport, public_network_id: str) -> None:
    neutron = project_import.neutron
    network_id, router_id = project_import.create_routed_network(public_network_id, "198.51.100.243")
    policy_id = neutron.call("POST", "/v2.0/qos/policies", {
        "policy": {"project_id": project_import.project_id, "is_default": True}})["policy"]["id"]
    rules_path = f"/v2.0/qos/policies/{policy_id}/bandwidth_limit_rules"
    rule_id = neutron.call("POST", rules_path, {"bandwidth_limit_rule": {"max_kbps": 5}})["bandwidth_limit_rule"]["id"]
    port_id = project_import.create_resource("port", network_id=network_id, qos_policy_id=policy_id,
                                             **{"binding:host_id": HOST_IDS[0]})
    assert project_import.run_import() == []

    new_network_id = project_import.create_resource("network", mtu=1400)
    neutron.call("PUT", get_path("network", new_network_id), {"network": {"qos_policy_id": None}})
    assert project_import.run_import() == []
    assert project_import.cluster.admin.get_resource("network", new_network_id)["qos_policy_id"] is None

    [interface] = neutron.call("GET", f"/v2.0/ports?device_id={router_id}&network_id={network_id}")["ports"]
    neutron.call("PUT", get_path("router", router_id) + "/remove_router_interface", {"port_id": interface["id"]})
    neutron.call("PUT", get_path("port", port_id), {"port": {"qos_policy_id": None, "binding:host_id": ""}})
    neutron.call("DELETE", f"{rules_path}/{rule_id}")
    assert {omission.split(" (")[0].split(": ")[0] for omission in project_import.run_import(exit_code=1)} == {
        f"router {router_id} keeps interface {interface['id']}", f"QoS policy {policy_id} keeps rule {rule_id}",
        f"port {port_id} loses qos_policy_id", f"port {port_id} loses binding:host_id"}


def test_import_copies_logs_and_empty_pools(project_import: NeutronImport, public_network_id: str) -> None:
    neutron, admin = project_import.neutron, project_import.cluster.admin
    policy_id = neutron.call("POST", "/v2.0/qos/policies", {
        "policy": {"project_id": project_import.project_id}})["policy"]["id"]
    network_id, router_id = project_import.create_routed_network(public_network_id, "198.51.100.240",
                                                                 qos_policy_id=policy_id)
    subnet_id = project_import.create_resource("subnet", network_id=network_id, ip_version=4, cidr="10.1.0.0/24")
    neutron.call("PUT", get_path("subnet", subnet_id), {"subnet": {"allocation_pools": []}})
    log = neutron.call("POST", "/v2.0/log/logs", {"log": {
        "project_id": project_import.project_id, "resource_type": "security_group", "event": "DROP",
        "resource_id": project_import.create_resource("security_group")}})["log"]

    [omission] = project_import.run_import("--allow-omissions")
    assert f"router {router_id} loses qos_policy_id" in omission
    assert admin.get_resource("subnet", subnet_id)["allocation_pools"] == []
    copy = admin.call("GET", f"/v2.0/log/logs/{log['id']}")["log"]
    assert (copy["resource_id"], copy["event"]) == (log["resource_id"], "DROP")


def test_repeated_import_adds_what_is_missing_and_lists_other_differences(project_import: NeutronImport,
                                                                          public_network_id: str) -> None:
    neutron, admin = project_import.neutron, project_import.cluster.admin
    network_id, router_id = project_import.create_routed_network(public_network_id, "198.51.100.241")
    port_id = project_import.create_resource("port", network_id=network_id)
    floating_ip_id = project_import.create_resource("floatingip", floating_network_id=public_network_id,
                                                    floating_ip_address="198.51.100.242")
    group_id = project_import.create_resource("address_group", addresses=["10.8.0.0/16"])
    policy_path = "/v2.0/qos/policies/" + neutron.call("POST", "/v2.0/qos/policies", {
        "policy": {"project_id": project_import.project_id}})["policy"]["id"]
    assert project_import.run_import() == []

    routes = [{"destination": "172.16.0.0/16", "nexthop": "10.0.0.9"}]
    neutron.call("PUT", get_path("router", router_id), {"router": {"routes": routes}})
    neutron.call("PUT", get_path("floatingip", floating_ip_id), {"floatingip": {"port_id": port_id}})
    neutron.call("PUT", get_path("address_group", group_id) + "/add_addresses", {"addresses": ["10.9.0.0/16"]})
    neutron.call("POST", policy_path + "/bandwidth_limit_rules", {"bandwidth_limit_rule": {"max_kbps": 5}})
    assert project_import.run_import() == []
    assert admin.get_resource("router", router_id)["routes"] == routes
    assert admin.get_resource("floatingip", floating_ip_id)["port_id"] == port_id
    assert admin.get_resource("address_group", group_id)["address_count"] == 2
    assert len(admin.call("GET", policy_path)["policy"]["rules"]) == 1

    history_path = f"/v1/history?project_id={project_import.project_id}"
    history = admin.call("GET", history_path)["history"]
    assert project_import.run_import() == []
    assert admin.call("GET", history_path)["history"] == history

    rule = neutron.call("GET", f"/v2.0/security-group-rules?project_id={project_import.project_id}")[
        "security_group_rules"][0]
    neutron.call("DELETE", get_path("security_group_rule", rule["id"]))
    neutron.call("PUT", get_path("port", port_id), {"port": {"security_groups": []}})
    kept_rule, lost_groups = project_import.run_import(exit_code=1)
    assert f"keeps rule {rule['id']}" in kept_rule and f"port {port_id} loses security_groups" in lost_groups


@pytest.mark.parametrize("field", ["security_group_id", "remote_group_id", None])
def test_import_replaces_only_an_unedited_default_group(project_import: NeutronImport, member: User,
                                                        field: str | None) -> None:
    project_import.create_resource("network", mtu=1400)  # Also creates the group `default`.
    api = connect(project_import.cluster, member.token)
    [default_group] = api.call("GET", "/v2.0/security-groups?name=default")["security_groups"]
    fields = {"security_group_id": api.create_resource("security_group")["id"], "protocol": "tcp"}
    rule = api.create_resource("security_group_rule", direction="ingress",
                               **(fields | {field: default_group["id"]} if field else fields))
    omissions = project_import.run_import("--allow-omissions")
    assert (rule["id"] in omissions[0]) if field else omissions == []
    api.get_resource("security_group_rule", rule["id"])
    assert api.request("GET", get_path("security_group", default_group["id"])).status == (200 if field else 404)


def test_import_raises_a_quota_that_is_too_low(project_import: NeutronImport) -> None:
    quota_path = f"/v2.0/quotas/{project_import.project_id}"
    project_import.cluster.admin.call("PUT", quota_path, {"quota": {"network": 1, "rules_per_security_group": 1}})
    project_import.neutron.call("PUT", quota_path, {"quota": {"network": 5}})
    for _ in range(2):
        project_import.create_resource("network", mtu=1400)
    assert project_import.run_import() == []
    assert project_import.cluster.admin.call("GET", quota_path + "/details")["quota"]["network"] == {
        "limit": 5, "used": 2, "reserved": 0}


@intermittent_known_issue
def test_a_flood_spares_a_new_token_from_its_own_address(cluster: Cluster, member: User) -> None:
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    with ExitStack() as stack:
        address = cluster.admin.urls[0].removeprefix("https://")
        connections = [http.client.HTTPSConnection(address, context=context) for _ in range(600)]
        for connection in connections:
            stack.enter_context(closing(connection)).connect()
        for index, connection in enumerate(connections):
            connection.request("GET", "/v2.0", headers={"X-Auth-Token": f"bad-{index}"})
        status = connect(cluster, member.token).send("GET", "/v2.0/networks").status
    assert status in (200, 503)
    check_promise(status == 200, "a valid token has timed out behind invalid ones")
