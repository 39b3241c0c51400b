"""The Networking API tests of Debian's Tempest, OpenStack's own conformance suite."""

import json
import os
import re
from configparser import ConfigParser
from pathlib import Path

from support.cluster import Cluster
from support.programs import run_client

MODULES = ["test_allowed_address_pair", "test_extensions", "test_networks", "test_networks_negative", "test_ports",
           "test_security_groups", "test_security_groups_negative", "test_tags", "test_versions"]
OPERATOR_MODULES = ["admin.test_negative_quotas", "admin.test_quotas"]
ROUTER_TESTS = "test_port_list_filter_by_router_id or TagsExtTest"
MIN_PASSED_COUNT = 144
# Tempest sleeps 10 s at each deletion of a subnet, so the workers are mostly idle.
WORKER_COUNT = min(16, 3 * len(os.sched_getaffinity(0)))


def test_network_api_tests_that_need_no_router_pass(cluster: Cluster, tmp_path: Path) -> None:
    admin = cluster.admin
    names = [f"project-{index}" for index in range(WORKER_COUNT)]
    accounts = [(name, admin.create_project(name).token, "member") for name in names]
    accounts.append(("operator", admin.token, "admin"))
    (tmp_path / "accounts.yaml").write_text(json.dumps(
        [{"username": name, "project_name": name, "password": token, "roles": [role]}
         for name, token, role in accounts]))
    # Tempest knows the tags of networks by an alias that Neutron has since replaced with standard-attr-tag.
    aliases = ["tag", *(extension["alias"] for extension in admin.call("GET", "/v2.0/extensions")["extensions"])]
    config = ConfigParser()
    config.read_dict({
        "auth": {"use_dynamic_credentials": False, "test_accounts_file": tmp_path / "accounts.yaml"},
        "identity": {"uri_v3": admin.urls[0] + "/v3", "ca_certificates_file": admin.ca_file},
        "service_available": {"neutron": True, "nova": False, "cinder": False, "glance": False, "swift": False},
        "network-feature-enabled": {"api_extensions": ",".join(aliases), "port_security": True},
        "oslo_concurrency": {"lock_path": tmp_path},
    })
    with open(tmp_path / "tempest.conf", "w") as config_file:
        config.write(config_file)

    def run_modules(modules: list[str], worker_count: int) -> str:
        return run_client("/usr/bin/python3", "-B", "-m", "pytest", "-q", "-rsf", "--tb=short", "-n", worker_count,
                          "-p", "no:cacheprovider", "--show-capture=no", "-k", f"not ({ROUTER_TESTS})",
                          "--disable-warnings", "--pyargs", *(f"tempest.api.network.{name}" for name in modules),
                          directory=tmp_path, environment={"TEMPEST_CONFIG_DIR": tmp_path})

    # A test class locks its accounts, and there is only one operator.
    output = run_modules(MODULES, WORKER_COUNT) + run_modules(OPERATOR_MODULES, 0)
    print(output)
    assert sum(map(int, re.findall(r"(\d+) passed", output))) >= MIN_PASSED_COUNT
