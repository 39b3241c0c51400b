"""The routes of a gateway's external namespace."""

import os
from collections.abc import Iterator
from contextlib import closing

import pytest

from conftest import run_cluster
from support.cluster import Cluster
from support.namespace_vm import Namespace
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="gateways need root")

PUBLIC_PREFIX = "203.0.113.0/24"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(1, "--gateways", 1) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def namespace(cluster: Cluster) -> Iterator[Namespace]:
    with closing(Namespace()) as external_namespace:
        external_namespace.run("ip", "link", "set", "lo", "up")
        cluster.run_command("gateway", "attach", "gateway-0", "--netns", external_namespace.name)
        yield external_namespace


def test_the_last_public_subnet_leaves_no_route(cluster: Cluster, namespace: Namespace) -> None:
    def list_routes() -> str:
        return namespace.run("ip", "route", "show", PUBLIC_PREFIX).stdout

    network = cluster.admin.create_resource("network", **{"router:external": True})
    subnet = cluster.admin.create_resource("subnet", network_id=network["id"], ip_version=4, cidr=PUBLIC_PREFIX)
    wait_until(lambda: "blackhole" in list_routes(), "the subnet has its routes")
    cluster.admin.delete_resource("subnet", subnet["id"])
    wait_until(lambda: not list_routes(), "the subnet's routes are gone")


def test_an_unreachable_default_route_is_no_uplink(cluster: Cluster, namespace: Namespace) -> None:
    def lacks_uplink() -> bool:
        return "default route" in cluster.run_command("status", check=False).stdout

    namespace.run("ip", "route", "add", "default", "dev", "lo")
    wait_until(lambda: not lacks_uplink(), "the gateway has an uplink")
    namespace.run("ip", "route", "replace", "unreachable", "default")
    wait_until(lacks_uplink, "status reports the uplink")
