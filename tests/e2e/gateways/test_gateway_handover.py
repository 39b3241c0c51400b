"""`node restart` of a gateway, while the outside sends."""

import os
import shutil
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.external_record import PEER_ADDRESS, OutsidePeer
from support.network import PrivateNetwork
from support.outside import Outside
from support.packets import build_udp
from support.traffic import BackgroundTask
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"),
                                reason="gateways need root, and their tests BIRD")


def test_a_gateways_handover_loses_no_packet(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster],
                                             tmp_path: Path) -> None:
    tenant = Tenant(cluster := start_cluster(3, "--gateways", 1))
    with closing(Outside(cluster, tmp_path)) as outside:
        outside.connect_gateways()
        outside.create_router(tenant)
        vm = tenant.create_vm(0, [tenant.create_open_security_group()])
        packet = build_udp(PEER_ADDRESS, outside.create_floating_ip(tenant, vm.id)["floating_ip_address"], 4000, 53)
        with closing(OutsidePeer(outside)) as peer:
            def try_send() -> bool:
                peer.send(packet)
                return bool(vm.receive_all())

            wait_until(try_send, "a packet from the outside arrives")
            lost_count = 0
            for _ in range(5):
                with BackgroundTask(lambda: peer.send(packet), 0.001) as sender:
                    cluster.run_command("node", "restart", "gateway-0")
                lost_count += sender.step_count - len(vm.receive_all(timeout=1))
    assert lost_count == 0
