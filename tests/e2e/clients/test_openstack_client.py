"""Debian's `openstack` command and openstacksdk, configured by openrc alone."""

import json
import subprocess
from collections.abc import Callable, Iterator
from typing import Any

import openstack
import pytest
from keystoneauth1.exceptions import Unauthorized
from openstack.connection import Connection

from support.api import ApiClient
from support.cluster import Cluster
from support.load_balancer import run_load_balancer
from support.programs import BUILD_DIRECTORY, run_client
from support.stock_clients import OpenStackCommand


@pytest.fixture
def project(cluster: Cluster) -> ApiClient:
    return cluster.admin.create_project()


@pytest.fixture
def command(cluster: Cluster, project: ApiClient) -> OpenStackCommand:
    return OpenStackCommand(cluster, project.token)


def connect(client: ApiClient) -> Connection:
    return openstack.connect(auth_type="admin_token", auth={"endpoint": client.urls[-1], "token": client.token},
                             cacert=client.ca_file, load_envvars=False, load_yaml_config=False)


@pytest.fixture
def network_api(project: ApiClient) -> Iterator[Any]:
    with connect(project) as connection:
        yield connection.network


def test_command_manages_networks_subnets_and_ports(cluster: Cluster, command: OpenStackCommand) -> None:
    network, subnet, _, port = command.run(
        "network create net --description first --tag red -f json",
        "subnet create sub4 --network net --subnet-range 10.0.0.0/24 --allocation-pool start=10.0.0.10,end=10.0.0.20"
        " -f json",
        "subnet create sub6 --network net --subnet-range fd00::/64 --ip-version 6 --no-dhcp --gateway none -f json",
        "port create vm --network net --fixed-ip subnet=sub4 --allowed-address ip-address=10.9.0.0/16 -f json")
    assert (network["mtu"], network["tags"], subnet["gateway_ip"]) == (1400, ["red"], "10.0.0.1")
    assert port["fixed_ips"] == [{"subnet_id": subnet["id"], "ip_address": "10.0.0.10"}]

    hosted_ports, = OpenStackCommand(cluster, None).run(
        f"port set {port['id']} --host host-1 --binding-profile udp_address=127.0.0.1:9",
        "port list --host host-1 -f json")
    assert [item["ID"] for item in hosted_ports] == [port["id"]]

    network, subnet, port, networks, subnets, ports = command.run(
        "network set net --name renamed --disable",
        "subnet set sub4 --description changed --allocation-pool start=10.0.0.30,end=10.0.0.40",
        "port set vm --device vm-1 --fixed-ip subnet=sub6 --no-security-group --disable",
        "port unset vm --allowed-address ip-address=10.9.0.0/16,mac-address=" + port["mac_address"],
        "network show renamed -f json", "subnet show sub4 -f json", "port show vm -f json",
        "network list --disable --tags red --no-share --internal --long -f json",
        "subnet list --network renamed --ip-version 6 --no-dhcp --long -f json",
        "port list --network renamed --fixed-ip subnet=sub6,ip-address=fd00::1 --long -f json")
    assert network["admin_state_up"] is False and len(subnet["allocation_pools"]) == 2
    assert (port["device_id"], port["security_group_ids"], port["allowed_address_pairs"]) == ("vm-1", [], [])
    assert port["binding_vif_details"]["port_number"] > 0
    assert [item["Name"] for item in networks + subnets + ports] == ["renamed", "sub6", "vm"]

    refusal = command.execute("network delete renamed")
    assert refusal.returncode != 0 and f"in use by port '{port['id']}'" in refusal.stderr
    assert command.run("port delete vm", "subnet delete sub6", "network delete renamed", "subnet list -f json") == [[]]


def test_command_manages_groups_and_rules(command: OpenStackCommand) -> None:
    group, addresses, prefix_rule, address_rule, icmp_rule = command.run(
        "security group create web --stateful --tag red -f json",
        "address group create office --address 10.1.0.0/16 --address fd00::1 -f json",
        "security group rule create web --protocol tcp --dst-port 80:90 --remote-ip 10.10.1.12/24 -f json",
        "security group rule create web --protocol udp --remote-address-group office -f json",
        "security group rule create web --egress --protocol ipv6-icmp --icmp-type 128 --remote-group web -f json")
    assert [rule["direction"] for rule in group["rules"]] == ["egress", "egress"]
    assert (prefix_rule["port_range_min"], prefix_rule["port_range_max"]) == (80, 90)
    assert address_rule["remote_address_group_id"] == addresses["id"] and icmp_rule["ether_type"] == "IPv6"

    group, addresses, rule, groups, rules, address_groups, extensions = command.run(
        "security group set web --name front --description changed",
        "address group set office --name branch --address 10.2.0.0/16",
        "address group unset branch --address 10.1.0.0/16",
        "security group show front -f json", "address group show branch -f json",
        f"security group rule show {prefix_rule['id']} -f json",
        "security group list --tags red -f json",
        "security group rule list front --ingress --protocol tcp -f json",
        "address group list --name branch -f json", "extension list --network -f json")
    assert (group["description"], len(group["rules"])) == ("changed", 5)
    assert addresses["addresses"] == ["10.2.0.0/16", "fd00::1/128"]
    assert [item["ID"] for item in groups + rules + address_groups] == [group["id"], rule["id"], addresses["id"]]
    assert "address-group" in [extension["Alias"] for extension in extensions]

    groups, = command.run(f"security group rule delete {address_rule['id']}", "address group delete branch",
                          "security group delete front", "security group list -f json")
    assert [item["Name"] for item in groups] == ["default"]


def test_sdk_creates_in_bulk_and_follows_pages(network_api: Any) -> None:
    network = network_api.create_network(name="net")
    subnet = network_api.create_subnet(network_id=network.id, cidr="10.0.0.0/24", ip_version=4)
    names = [f"port-{index}" for index in range(7)]
    ports = list(network_api.create_ports([{"network_id": network.id, "name": name} for name in names]))
    assert [port.name for port in network_api.ports(network_id=network.id, limit=3)] == names
    assert network_api.update_subnet(subnet, name="sub").name == network_api.get_subnet(subnet.id).name == "sub"
    assert network_api.set_tags(ports[0], ["red"]).tags == network_api.find_port("port-0").tags == ["red"]
    for port in ports:
        network_api.delete_port(port, ignore_missing=False)
    network_api.delete_subnet(subnet, ignore_missing=False)
    network_api.delete_network(network, ignore_missing=False)
    assert network_api.find_network("net") is None


def test_sdk_manages_groups_with_conditional_updates(network_api: Any) -> None:
    group = network_api.create_security_group(name="web")
    addresses = network_api.create_address_group(name="office", addresses=["10.0.0.0/8"])
    assert network_api.add_addresses_to_address_group(addresses, ["9.0.0.1"]).addresses == ["9.0.0.1/32", "10.0.0.0/8"]
    assert network_api.remove_addresses_from_address_group(addresses, ["10.0.0.0/8"]).addresses == ["9.0.0.1/32"]
    rules = list(network_api.create_security_group_rules([
        {"security_group_id": group.id, "direction": "ingress", "protocol": protocol,
         "remote_address_group_id": addresses.id} for protocol in ("tcp", "udp")]))
    assert [rule.id for rule in network_api.security_group_rules(protocol="udp", ether_type="IPv4")] == [rules[1].id]

    network = network_api.create_network()
    network_api.update_network(network.id, name="first", if_revision=1)
    with pytest.raises(openstack.exceptions.HttpException) as failure:
        network_api.update_network(network.id, name="second", if_revision=1)
    assert failure.value.status_code == 412
    with pytest.raises(openstack.exceptions.ConflictException, match="in use"):
        network_api.delete_address_group(addresses)
    network_api.delete_security_group(group, ignore_missing=False)
    network_api.delete_address_group(addresses, ignore_missing=False)


def test_sdk_manages_quotas(cluster: Cluster, project: ApiClient, network_api: Any) -> None:
    with connect(cluster.admin) as connection:
        operator_api = connection.network
        assert operator_api.update_quota(project.project_id, networks=1).networks == 1
        assert [quota.project_id for quota in operator_api.quotas()] == [project.project_id]
        network_api.create_network()
        with pytest.raises(openstack.exceptions.ConflictException, match="Quota exceeded"):
            network_api.create_network()
        assert network_api.get_quota(project.project_id, details=True).networks["used"] == 1
        operator_api.delete_quota(project.project_id)
    assert network_api.get_quota(project.project_id).networks == network_api.get_quota_default(
        project.project_id).networks


def test_command_works_through_haproxy_while_any_controller_is_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    with run_load_balancer(cluster):
        for name in cluster.get_node_names("controller"):
            cluster.kill_nodes(name)
            assert OpenStackCommand(cluster, None).run(f"network create {name} -f json")[0]["name"] == name
            cluster.start_nodes(name)
            cluster.wait_until_healthy(name)
    # The product's own client reads the same openrc, and needs no load balancer.
    subprocess.run(["bash", "-c", 'source "$0" && "$1" project list', cluster.directory / "openrc",
                    BUILD_DIRECTORY / "bin" / "epochwall"], check=True)


def test_command_looks_up_projects_and_manages_quotas(cluster: Cluster) -> None:
    operator = OpenStackCommand(cluster, None)
    project, network, networks, quota, usage = operator.run(
        "project create shop --domain default --description retail -f json",
        "quota set shop --networks 7",
        "network create net --project shop --project-domain Default -f json",
        "network list --project shop -f json", "quota show shop -f json",
        "quota list --network --detail --project shop -f json")
    assert (network["project_id"], [item["ID"] for item in networks]) == (project["id"], [network["id"]])
    assert quota["networks"] == 7
    assert {"Resource": "networks", "In Use": 1, "Reserved": 0, "Limit": 7} in usage
    projects, = operator.run(f"network delete {network['id']}", "project delete shop", "project list -f json")
    assert {"operator", "shop"} & {item["Name"] for item in projects} == {"operator"}


def test_application_credential_works_until_it_is_deleted(project: ApiClient, command: OpenStackCommand) -> None:
    credential, credentials, quota = command.run(
        "application credential create deploy --expiration 2099-01-01T00:00:00 -f json",
        "application credential list -f json", "quota show -f json")
    assert "deploy" in [item["Name"] for item in credentials] and quota["networks"] == 1000
    auth = {"auth_url": project.urls[-1] + "/v3", "application_credential_id": credential["id"],
            "application_credential_secret": credential["secret"]}
    with openstack.connect(auth_type="v3applicationcredential", auth=auth, cacert=project.ca_file, load_envvars=False,
                           load_yaml_config=False) as connection:
        assert connection.create_network("net").project_id == project.project_id
        assert [item.id for item in connection.identity.projects()] == [project.project_id]
        command.run("application credential delete deploy")
        with pytest.raises(Unauthorized, match="unknown or expired"):
            connection.network.create_network()


def test_clouds_file_selects_the_cluster_as_the_operator(cluster: Cluster) -> None:
    clouds_file = cluster.directory / "clouds.yaml"
    assert clouds_file.stat().st_mode & 0o077 == 0
    output = run_client("openstack", "--os-cloud", "epochwall", "token", "issue", "-f", "json",
                        directory=cluster.directory, environment={"OS_CLIENT_CONFIG_FILE": clouds_file})
    assert json.loads(output)["project_id"] == "operator"
