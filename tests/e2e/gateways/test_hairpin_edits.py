"""Flows between two public addresses, while the receiver's project edits rules that do not concern them."""

import os
import shutil
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.network import PrivateNetwork
from support.outside import Outside
from support.packets import build_udp
from support.slow_network import slow_down_machine
from support.vm import Tenant
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bird"), reason="gateways need root and bird")

ROUND_TRIP_SECONDS = 0.05
EDIT_INTERVAL_SECONDS = 0.02
SEND_DURATION_SECONDS = 6


def test_a_hairpin_from_a_distant_host_survives_edits_behind_a_cut_off_gateway(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    def try_send() -> bool:
        client.send(build_udp(client.address, floating_address, 1000, 53))
        return server.receive(2) is not None

    cluster = start_cluster(4, "--gateways", 1)
    with closing(Outside(cluster, tmp_path)) as outside:
        outside.connect_gateways()
        client_tenant, server_tenant = Tenant(cluster), Tenant(cluster)
        outside.create_router(client_tenant, enables_snat=True)
        outside.create_router(server_tenant)
        client = client_tenant.create_vm(0, [client_tenant.create_security_group()])
        group_id = server_tenant.create_open_security_group()
        server = server_tenant.create_vm(1, [group_id])
        floating_address = outside.create_floating_ip(server_tenant, server.id)["floating_ip_address"]
        cluster.wait_until_switches_recovered()
        wait_until(try_send, "the flow is open")
        server.receive_all()

        with slow_down_machine(cluster, ["switch-0"], ROUND_TRIP_SECONDS, loss_share=0):
            private_network.cut_links(cluster, ["gateway-0"], cluster.get_node_names("relay"))
            deadline, sent_count = time.monotonic() + SEND_DURATION_SECONDS, 0
            while time.monotonic() < deadline:
                client.send(build_udp(client.address, floating_address, 1000, 53))
                sent_count += 1
                server_tenant.api.create_resource(
                    "security_group_rule", security_group_id=group_id, direction="ingress", protocol="tcp",
                    port_range_min=sent_count, port_range_max=sent_count)
                time.sleep(EDIT_INTERVAL_SECONDS)
            received_count = len(server.receive_all(timeout=3))
        assert received_count == sent_count
