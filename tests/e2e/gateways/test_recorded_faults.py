"""Every packet of two tenants' external connections is recorded while nodes fail, and judged against the promises."""

import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.external_record import (DENIAL_DEADLINE, PEER_ADDRESS, PEER_ADDRESS6, End, ExternalRecord, OutsidePeer,
                                     create_directed_group)
from support.network import PrivateNetwork
from support.outside import Outside
from support.vm import Tenant, Vm

POOL_PREFIX = "2001:db8:100::/48"
HOST_COUNT = 5


class Site:
    """Two tenants with the same private addresses. Each has a VM with a floating IP, and two behind SNAT."""

    def __init__(self, outside: Outside, peer: OutsidePeer) -> None:
        self.outside, self.cluster = outside, outside.cluster
        self.vms: list[tuple[Tenant, Vm]] = []
        pool = self.cluster.admin.create_resource("subnetpool", name="public", prefixes=[POOL_PREFIX], shared=True)
        remote, remote6 = (End("outside", peer, address, address) for address in (PEER_ADDRESS, PEER_ADDRESS6))
        paths, groups, ends = [], [], []
        for name in "ab":
            tenant = Tenant(self.cluster)
            tenant.subnet6_id = tenant.api.create_resource("subnet", network_id=tenant.network_id, ip_version=6,
                                                           subnetpool_id=pool["id"])["id"]
            router = tenant.api.get_resource("router", outside.create_router(tenant, enables_snat=True).id)
            snat_address = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
            groups.append((tenant, create_directed_group(tenant)))
            vms = [tenant.create_vm(host_index, [groups[-1][1]]) for host_index in (0, 0, 1)]
            self.vms += [(tenant, vm) for vm in vms]
            floating_address = outside.create_floating_ip(tenant, vms[0].id)["floating_ip_address"]
            floating = End(f"{name}-floating", vms[0], vms[0].address, floating_address)
            private = [End(f"{name}-snat{index}", vms[index], vms[index].address, snat_address, uses_snat=True)
                       for index in (1, 2)]
            routed = End(f"{name}-ipv6", vms[1], vms[1].address6, vms[1].address6)
            paths += [(floating, remote), (remote, floating), (routed, remote6), (remote6, routed),
                      *((end, remote) for end in private)]
            ends.append((floating, private))
        (floating_a, private_a), (floating_b, private_b) = ends
        paths += [(floating_a, floating_b), (private_b[1], floating_a), (private_a[0], floating_a)]  # Hairpins.
        self.record = ExternalRecord(paths, groups)
        self.cluster.wait_until_switches_recovered()
        self.wait_for_gateways()

    def wait_for_gateways(self) -> None:
        for prefix in (self.outside.public_prefix, POOL_PREFIX):
            self.outside.wait_for_next_hops(*self.outside.gateways, prefix=prefix)

    def migrate_vms(self, source_index: int, destination_index: int) -> None:
        for tenant, vm in self.vms:
            if vm.port["binding:host_id"] == f"host-{source_index}":
                tenant.migrate_vm(vm, destination_index)

    def toggle_rules(self) -> None:
        self.record.deny_toggled_port()
        time.sleep(DENIAL_DEADLINE + 1)
        self.record.allow_toggled_port()

    def assert_promises_kept(self) -> None:
        assert not self.record.violations, "\n".join(
            f"{count} x {violation}" for violation, count in sorted(self.record.violations.items()))


@pytest.fixture
def site(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Site]:
    if os.geteuid() != 0 or not shutil.which("bird"):
        pytest.skip("gateways need root, and their tests BIRD")
    cluster = start_cluster(HOST_COUNT, "--gateways", 2, "--workers", 2)
    with ExitStack() as stack:
        outside = stack.enter_context(closing(Outside(cluster, tmp_path)))
        outside.connect_gateways()
        yield Site(outside, stack.enter_context(closing(OutsidePeer(outside))))


def test_faults_of_hosts_keep_translations_and_orientations(site: Site) -> None:
    cluster, record = site.cluster, site.record
    with record.run():
        with record.inject_fault("edits", is_lossy=False):
            site.toggle_rules()
        with record.inject_fault("handover", is_lossy=False):
            cluster.run_command("node", "restart", "switch-0")
        with record.inject_fault("two wipes", is_lossy=True):
            cluster.restart_nodes("switch-0", "switch-1", wipe=True)
        with record.inject_fault("migration from a dead host during a denial", is_lossy=True):
            record.deny_toggled_port()
            cluster.kill_nodes("switch-0")
            site.migrate_vms(0, 2)
            cluster.start_nodes("switch-0")
        record.allow_toggled_port()
        time.sleep(DENIAL_DEADLINE)
    site.assert_promises_kept()
