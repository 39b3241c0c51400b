"""The Networking API tests of Debian's Tempest, OpenStack's own conformance suite, and of its Neutron plugin."""

import json
import os
import re
from configparser import ConfigParser
from pathlib import Path

from conftest import run_cluster
from support.cluster import Cluster
from support.programs import run_client

MODULES = ["test_allowed_address_pair", "test_extensions", "test_networks", "test_networks_negative", "test_ports",
           "test_routers", "test_routers_negative", "test_security_groups", "test_security_groups_negative",
           "test_tags", "test_versions"]
OPERATOR_MODULES = ["admin.test_negative_quotas", "admin.test_quotas"]
EXCLUDED_TESTS = ["TagsExtTest"]  # It needs subnet pools.
MIN_PASSED_COUNT = 169
# Tempest sleeps 10 s at each deletion of a subnet, so the workers are mostly idle.
WORKER_COUNT = min(16, 3 * len(os.sched_getaffinity(0)))

PLUGIN_MODULES = [
    "test_address_groups", "test_extension_driver_port_security", "test_extensions", "test_networks",
    "test_networks_negative", "test_ports", "test_ports_negative", "test_revisions", "test_security_groups",
    "test_security_groups_negative", "test_subnets", "test_timestamp", "admin.test_networks", "admin.test_ports",
    "admin.test_quotas", "admin.test_quotas_negative", "admin.test_security_groups", "admin.test_tag"]
EXCLUDED_PLUGIN_TESTS = [
    "subnetpool", "TestTimeStampWithL3", "floatingip",
    # These fill the default quotas, one request at a time.
    "test_max_allowed_sg_amount", "quota_increased", "quota_decrease_less_than_created",
    # See "Differences from Neutron" in docs/api.md.
    "test_address_group_create_with_wrong_address", "test_add_port_with_nonexist_tenant_id",
    "test_portbinding_bumps_revision", "contains_all_rules", "qos_policy_tags",
    "(SecGroupProtocolIPv6Test and (protocol_ints or protocol_names))"]
MIN_PLUGIN_PASSED_COUNT = 146

EXTERNAL_MODULES = ["test_floating_ips", "test_floating_ips_negative", "test_routers", "test_routers_negative"]
EXTERNAL_OPERATOR_MODULES = ["admin.test_external_network_extension", "admin.test_floating_ips_admin_actions",
                             "admin.test_routers", "admin.test_routers_negative"]
# See "Differences from Neutron" in docs/api.md: an external network has no ports, and is not deleted while in use.
EXCLUDED_EXTERNAL_TESTS = [
    "test_delete_external_networks_with_floating_ip", "set_gateway_with_fixed_ip", "set_gateway_used_ip",
    "(RoutersAdminTest or RoutersIpV6AdminTest) and (update_router_set_gateway or update_router_reset_gateway)"]
MIN_EXTERNAL_PASSED_COUNT = 50


def write_config(cluster: Cluster, directory: Path, *extra_aliases: str, public_network_id: str = "") -> None:
    admin = cluster.admin
    names = [f"{directory.name}-{index}" for index in range(WORKER_COUNT)]
    accounts = [(name, admin.create_project(name), "member") for name in names] + [("operator", admin, "admin")]
    (directory / "accounts.yaml").write_text(json.dumps(
        [{"username": name, "project_name": name, "project_id": client.project_id or name, "password": client.token,
          "roles": [role]} for name, client, role in accounts]))
    aliases = [*extra_aliases, *(item["alias"] for item in admin.call("GET", "/v2.0/extensions")["extensions"])]
    config = ConfigParser()
    config.read_dict({
        "auth": {"use_dynamic_credentials": False, "test_accounts_file": directory / "accounts.yaml"},
        "identity": {"uri_v3": admin.urls[0] + "/v3", "ca_certificates_file": admin.ca_file},
        "service_available": {"neutron": True, "nova": False, "cinder": False, "glance": False, "swift": False},
        "network": {"public_network_id": public_network_id},
        "network-feature-enabled": {"api_extensions": ",".join(aliases), "port_security": True},
        "oslo_concurrency": {"lock_path": directory},
    })
    with open(directory / "tempest.conf", "w") as config_file:
        config.write(config_file)


def count_passed_tests(directory: Path, package: str, modules: list[str], excluded_tests: list[str],
                       *options: object) -> int:
    output = run_client("/usr/bin/python3", "-B", "-m", "pytest", "-q", "-rsf", "--tb=short", "-p", "no:cacheprovider",
                        "--show-capture=no", "--disable-warnings", "-k", f"not ({' or '.join(excluded_tests)})",
                        *options, "--pyargs", *(f"{package}.{name}" for name in modules), directory=directory,
                        environment={"TEMPEST_CONFIG_DIR": directory, "PYTHONPATH": Path(__file__).parent})
    print(output)
    return sum(map(int, re.findall(r"(\d+) passed", output)))


def test_network_api_tests_that_need_no_gateway_pass(cluster: Cluster, tmp_path: Path) -> None:
    # Tempest knows the tags of networks by an alias that Neutron has since replaced with standard-attr-tag.
    write_config(cluster, tmp_path, "tag")
    passed_count = count_passed_tests(tmp_path, "tempest.api.network", MODULES, EXCLUDED_TESTS, "-n", WORKER_COUNT)
    # A test class locks its accounts, and there is only one operator.
    passed_count += count_passed_tests(tmp_path, "tempest.api.network", OPERATOR_MODULES, EXCLUDED_TESTS)
    assert passed_count >= MIN_PASSED_COUNT


def test_neutron_plugin_tests_of_supported_resources_pass(cluster: Cluster, tmp_path: Path) -> None:
    write_config(cluster, tmp_path)
    assert count_passed_tests(tmp_path, "neutron_tempest_plugin.api", PLUGIN_MODULES, EXCLUDED_PLUGIN_TESTS,
                              "-p", "existing_accounts") >= MIN_PLUGIN_PASSED_COUNT


def test_floating_ip_and_gateway_tests_pass(tmp_path: Path) -> None:
    with run_cluster(1) as cluster:
        network_id = cluster.admin.create_resource("network", name="public", **{"router:external": True})["id"]
        cluster.admin.create_resource("subnet", network_id=network_id, ip_version=4, cidr="203.0.113.0/24")
        write_config(cluster, tmp_path, public_network_id=network_id)
        passed_count = sum(
            count_passed_tests(tmp_path, "tempest.api.network", modules, EXCLUDED_EXTERNAL_TESTS, "-n", worker_count)
            for modules, worker_count in ((EXTERNAL_MODULES, WORKER_COUNT), (EXTERNAL_OPERATOR_MODULES, 0)))
    assert passed_count >= MIN_EXTERNAL_PASSED_COUNT
