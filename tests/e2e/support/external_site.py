"""Two tenants with every kind of external connection, and the edits whose times an ExternalRecord needs."""

import socket
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from .api import Json
from .cluster import Cluster
from .external_history import DENIAL_DEADLINE, Edit
from .external_record import (PEER_ADDRESS, PEER_ADDRESS6, End, ExternalRecord, OutsidePeer, create_directed_group,
                              time_edit)
from .outside import Outside
from .vm import Tenant, Vm, enlarge_receive_buffer

POOL_PREFIX = "2001:db8:100::/48"
# The first floating IP moves between two VMs of tenant a, and the second from tenant a to tenant b.
MOVING_ADDRESS, REASSIGNED_ADDRESS = "203.0.113.250", "203.0.113.251"


class Site:
    """The tenants have the same private addresses. Each has a VM with a floating IP, and two behind SNAT."""

    def __init__(self, outside: Outside, peer: OutsidePeer) -> None:
        self.outside, self.cluster = outside, outside.cluster
        self.vms: list[tuple[Tenant, Vm]] = []
        self.ends: dict[str, End] = {}
        self._tenants: dict[str, Tenant] = {}  # By End.
        self._floating_ips: dict[str, Json] = {}  # By moving address, while it is allocated.
        pool = self.cluster.admin.create_resource("subnetpool", name="public", prefixes=[POOL_PREFIX], shared=True)
        groups = [self._create_tenant(name, pool["id"]) for name in "ab"]
        ends = self.ends | {"outside": End("outside", peer, PEER_ADDRESS, PEER_ADDRESS),
                            "outside6": End("outside6", peer, PEER_ADDRESS6, PEER_ADDRESS6)}
        paths = [path for name in "ab" for path in (
            (f"{name}-floating", "outside"), ("outside", f"{name}-floating"), (f"{name}-ipv6", "outside6"),
            ("outside6", f"{name}-ipv6"), (f"{name}-snat1", "outside"), (f"{name}-snat2", "outside"))]
        paths += [("a-floating", "b-floating"), ("b-snat2", "a-floating"), ("a-snat1", "a-floating")]  # Hairpins.
        moving_paths = [(ends[client], [ends[name] for name in owners]) for client in ("outside", "b-snat1")
                        for owners in (("a-first", "a-second"), ("a-reassigned", "b-reassigned"))]
        self.record = ExternalRecord([(ends[client], ends[server]) for client, server in paths], moving_paths, groups)
        history = self.record.history
        history.projects = {name: str(tenant.api.project_id) for name, tenant in self._tenants.items()}
        history.ports = {name: end.node.id for name, end in self.ends.items() if isinstance(end.node, Vm)}
        history.bindings = {vm.id: [Edit(vm.port["binding:host_id"], 0, 0, 0)] for _, vm in self.vms}
        for name in ("a-first", "a-reassigned"):
            assert self.assign_address(name)
        self.cluster.wait_until_switches_recovered()
        self.wait_for_gateways()

    def wait_for_gateways(self) -> None:
        for prefix in (self.outside.public_prefix, POOL_PREFIX):
            self.outside.wait_for_next_hops(*self.outside.gateways, prefix=prefix)

    def migrate_vms(self, source_index: int, destination_index: int) -> None:
        for tenant, vm in self.vms:
            if vm.port["binding:host_id"] == f"host-{source_index}":
                self.migrate_vm(tenant, vm, destination_index)

    def migrate_vm(self, tenant: Tenant, vm: Vm, host_index: int) -> None:
        submit_time = time.time()
        tenant.migrate_vm(vm, host_index)
        self.record.history.bindings[vm.id].append(Edit(f"host-{host_index}", submit_time, time.time(), time.time()))

    def toggle_rules(self) -> None:
        self.record.deny_toggled_port()
        time.sleep(DENIAL_DEADLINE + 1)
        self.record.allow_toggled_port()

    def assign_address(self, name: str) -> bool:
        """Give the End `name` its moving address. Return False if that is in quarantine."""
        api, address = self._tenants[name].api, self.ends[name].public_address
        if address not in self._floating_ips:
            response = self.cluster.admin.request("POST", "/v2.0/floatingips", {"floatingip": {
                "floating_network_id": self.outside.network_id, "floating_ip_address": address,
                "project_id": api.project_id}})
            if response.status == 409:
                return False
            self._floating_ips[address] = response.body["floatingip"]
        self.record.history.assignments.setdefault(address, []).append(time_edit(name, lambda: api.update_resource(
            "floatingip", self._floating_ips[address]["id"], port_id=self.record.history.ports[name]), [api]))
        return True

    def release_address(self, address: str) -> None:
        edits = self.record.history.assignments[address]
        api = self._tenants[edits[-1].state].api
        edits.append(time_edit("", lambda: api.delete_resource("floatingip", self._floating_ips.pop(address)["id"]),
                               [api]))

    def assert_promises_kept(self) -> None:
        violations = self.record.count_violations()
        assert not violations, "\n".join(f"{count} x {violation}" for violation, count in sorted(violations.items()))

    def _create_tenant(self, name: str, pool_id: str) -> tuple[Tenant, str]:
        """Return the tenant and its security group."""
        def add_end(role: str, vm: Vm, public_address: str, uses_snat: bool = False) -> None:
            address = vm.address6 if public_address == vm.address6 else vm.address
            self.ends[f"{name}-{role}"] = End(f"{name}-{role}", vm, address, public_address, uses_snat)
            self._tenants[f"{name}-{role}"] = tenant

        tenant = Tenant(self.cluster)
        tenant.subnet6_id = tenant.api.create_resource("subnet", network_id=tenant.network_id, ip_version=6,
                                                       subnetpool_id=pool_id)["id"]
        router = tenant.api.get_resource("router", self.outside.create_router(tenant, enables_snat=True).id)
        snat_address = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
        group_id = create_directed_group(tenant)
        vms = [self._create_vm(tenant, host_index, group_id) for host_index in (0, 0, 1, 2)]
        add_end("floating", vms[0], self.outside.create_floating_ip(tenant, vms[0].id)["floating_ip_address"])
        for index in (1, 2):
            add_end(f"snat{index}", vms[index], snat_address, uses_snat=True)
        add_end("ipv6", vms[1], vms[1].address6)
        add_end("reassigned", vms[3], REASSIGNED_ADDRESS)
        for role, host_index in (("first", 1), ("second", 3)) if name == "a" else ():
            add_end(role, self._create_vm(tenant, host_index, group_id), MOVING_ADDRESS)
        return tenant, group_id

    def _create_vm(self, tenant: Tenant, host_index: int, group_id: str) -> Vm:
        # No node has this address, so no partition separates the VM from a switch that it has migrated to.
        link_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        enlarge_receive_buffer(link_socket)
        link_socket.bind(("127.0.0.1", 0))
        vm = tenant.create_vm(host_index, [group_id], None,
                              **{"binding:profile": {"udp_address": "%s:%d" % link_socket.getsockname()}})
        vm.socket.close()
        vm.socket = link_socket
        self.vms.append((tenant, vm))
        return vm


@contextmanager
def create_site(cluster: Cluster, directory: Path) -> Iterator[Site]:
    """`cluster` needs gateways and at least four hosts. BIRD's files go to `directory`."""
    with closing(Outside(cluster, directory)) as outside:
        outside.connect_gateways()
        with closing(OutsidePeer(outside)) as peer:
            yield Site(outside, peer)
