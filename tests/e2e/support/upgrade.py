"""Comparisons of a cluster before and after an upgrade."""

from typing import Any

from support.cluster import Cluster
from support.vm import Tenant
from support.waiting import wait_until

CLUSTER_VERSION = 5


def list_resources(tenant: Tenant) -> list[Any]:
    return [tenant.api.call("GET", f"/v2.0/{path}")
            for path in ("networks", "subnets", "ports", "security-groups", "address-groups")]


def assert_contains(actual: Any, expected: Any, path: str = "") -> None:
    """Compare JSON values, but allow the fields that a later release has added."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            if key == "status" and "mac_address" in expected:
                continue  # A port's status is observed, not stored.
            assert_contains(actual[key], value, f"{path}/{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, value in enumerate(expected):
            assert_contains(actual[index], value, f"{path}/{index}")
    else:
        assert actual == expected, path


def wait_until_upgraded(cluster: Cluster) -> None:
    def is_upgraded() -> bool:
        upgrade = cluster.admin.call("GET", "/v1/upgrade")
        return upgrade["cluster_version"] == CLUSTER_VERSION

    wait_until(is_upgraded, "the cluster version is raised")
