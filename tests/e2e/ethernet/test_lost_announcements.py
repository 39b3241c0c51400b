"""A failover without VRRP, as by Pacemaker or kube-vip, whose only gratuitous ARP meets a fault."""

import time
from collections.abc import Callable

import pytest

from support.attachment import wait_for_ping
from support.cluster import Cluster
from support.ethernet import AttachGuest
from support.known_issues import check_promise, known_issue
from support.vm import Tenant

pytestmark = pytest.mark.usefixtures("module_network")

ADDRESS = "10.0.200.1"


@pytest.mark.parametrize("fault", ["restart_before_the_claim", "handover_before_the_claim",
                                   pytest.param("switch_down_for_12_s", marks=known_issue)])
def test_a_virtual_ip_follows_its_new_owner(start_cluster: Callable[..., Cluster], attach_guest: AttachGuest,
                                            fault: str) -> None:
    tenant = Tenant(cluster := start_cluster(3))
    group_id = tenant.create_open_security_group()
    client = attach_guest(tenant, 0, [group_id])
    first, second = (attach_guest(tenant, index, [group_id], allowed_address_pairs=[{"ip_address": ADDRESS}])
                     for index in (1, 2))
    first.run("ip", "address", "add", ADDRESS, "dev", first.device)
    wait_for_ping(client, ADDRESS)

    failed_nodes = ["switch-2"] if fault == "switch_down_for_12_s" else cluster.get_node_names("controller")
    cluster.kill_nodes(*failed_nodes)
    first.run("ip", "address", "flush", "dev", first.device, "to", ADDRESS)
    second.run("ip", "address", "add", ADDRESS, "dev", second.device)
    second.run("busybox", "arping", "-U", "-c", 1, "-w", 1, "-I", second.device, ADDRESS, check=False)
    time.sleep(12 if fault == "switch_down_for_12_s" else 1)
    if fault == "restart_before_the_claim":
        cluster.restart_nodes("switch-2")
    if fault == "handover_before_the_claim":
        cluster.run_command("node", "restart", "switch-2")
    cluster.start_nodes(*failed_nodes)
    cluster.wait_until_switches_recovered()
    deadline = time.monotonic() + 20
    while not client.can_ping(ADDRESS):
        check_promise(time.monotonic() < deadline, "the former owner has the address")
