"""A TCP connection through a virtual IP's floating IP stays with the owner of its handshake."""

import os
import select
import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing

import pytest

from conftest import run_cluster
from support.cluster import Cluster
from support.external_record import PEER_ADDRESS, OutsidePeer
from support.outside import Outside
from support.packets import ACK, FIN, SYN, build_tcp, parse_packet
from support.vm import Tenant, Vm
from support.waiting import DEFAULT_TIMEOUT, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"), reason="gateways need root and bird")

VIRTUAL_ADDRESS = "10.0.9.9"
CLIENT_PORT, SERVER_PORT = 4000, 80
DELIVERY_TIMEOUT = 5


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(4, "--gateways", 1) as shared_cluster:
        yield shared_cluster


@pytest.fixture(scope="module")
def outside(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Outside]:
    with closing(Outside(cluster, tmp_path_factory.mktemp("bird"))) as namespace:
        namespace.connect_gateways()
        yield namespace


@pytest.fixture
def peer(outside: Outside) -> Iterator[OutsidePeer]:
    with closing(OutsidePeer(outside)) as outside_peer:
        yield outside_peer


class Service:
    """VM `index` is on host `index`, and has the address pair `pairs[index]`."""

    def __init__(self, outside: Outside, peer: OutsidePeer, tenant: Tenant, pairs: Sequence[str]) -> None:
        self._peer, self._tenant = peer, tenant
        outside.create_router(tenant)
        group_id = tenant.create_open_security_group()
        reservation = tenant.api.create_resource("port", network_id=tenant.network_id,
                                                 fixed_ips=[{"ip_address": VIRTUAL_ADDRESS}])
        self.vms = [tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": pair}])
                    for index, pair in enumerate(pairs)]
        self._floating_address = outside.create_floating_ip(tenant, reservation["id"])["floating_ip_address"]
        tenant.cluster.wait_until_switches_recovered()
        outside.wait_for_next_hops(*outside.gateways)

    def claim_address(self, vm: Vm) -> None:
        self._tenant.api.call("PUT", f"/v2.0/ports/{vm.id}/claim_addresses", {"addresses": [VIRTUAL_ADDRESS]})
        self._tenant.api.wait_until_enforced()

    def is_delivered(self, vm: Vm, flags: int, sequence: int, acknowledgement: int) -> bool:
        """Send a segment from the outside, and return whether `vm` receives it."""
        vm.receive_all(timeout=0)
        self._peer.send(build_tcp(PEER_ADDRESS, self._floating_address, CLIENT_PORT, SERVER_PORT, flags, sequence,
                                  acknowledgement))
        return vm.receive(DELIVERY_TIMEOUT) is not None

    def exchange_segments(self, vm: Vm, sequence: int, client_flags: int, server_flags: int) -> None:
        """Pass a SYN or FIN with `sequence` in each direction, and the client's ACK."""
        wait_until(lambda: self.is_delivered(vm, client_flags, sequence, sequence), "the client's segment arrives")
        vm.send(build_tcp(VIRTUAL_ADDRESS, PEER_ADDRESS, SERVER_PORT, CLIENT_PORT, server_flags, sequence,
                          sequence + 1))
        while True:
            assert select.select([self._peer.descriptor], [], [], DEFAULT_TIMEOUT)[0]
            if parse_packet(os.read(self._peer.descriptor, 65536)).tcp_flags == server_flags:
                break
        assert self.is_delivered(vm, ACK, sequence + 1, sequence + 1)


@pytest.mark.parametrize("state", ["closed", "open"])
def test_an_entry_of_the_active_owner_captures_no_segment(outside: Outside, peer: OutsidePeer, tenant: Tenant,
                                                          state: str) -> None:
    service = Service(outside, peer, tenant, [VIRTUAL_ADDRESS] * 2)
    primary, backup = service.vms
    service.exchange_segments(primary, 1000, SYN, SYN | ACK)
    if state == "closed":
        service.exchange_segments(primary, 1001, FIN | ACK, FIN | ACK)
    service.claim_address(backup)
    service.exchange_segments(backup, 900000, SYN, SYN | ACK)
    service.claim_address(primary)
    is_delivered = service.is_delivered(backup, ACK, 900001, 900001)
    assert is_delivered, f"the backup got no segment, and the primary got {len(primary.receive_all())}"


def test_a_connection_stays_with_an_owner_of_a_shorter_prefix(outside: Outside, peer: OutsidePeer,
                                                              tenant: Tenant) -> None:
    service = Service(outside, peer, tenant, ["10.0.9.0/24"])
    service.exchange_segments(service.vms[0], 1000, SYN, SYN | ACK)
    tenant.create_vm(1, [tenant.create_open_security_group()], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
    assert service.is_delivered(service.vms[0], ACK, 1001, 1001)


def test_a_dead_standbys_switch_stalls_no_other_owners_connection(outside: Outside, peer: OutsidePeer,
                                                                  tenant: Tenant) -> None:
    service = Service(outside, peer, tenant, [VIRTUAL_ADDRESS] * 3)
    _, former_owner, active_owner = service.vms
    service.claim_address(former_owner)
    service.exchange_segments(former_owner, 1000, SYN, SYN | ACK)
    service.claim_address(active_owner)
    assert service.is_delivered(former_owner, ACK, 1001, 1001)
    tenant.cluster.kill_nodes("switch-0")
    try:
        is_delivered = any(service.is_delivered(former_owner, ACK, 1001, 1001) for _ in range(2))
    finally:
        tenant.cluster.start_nodes("switch-0")
    assert is_delivered
