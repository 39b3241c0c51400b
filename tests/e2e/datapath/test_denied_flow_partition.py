"""A denied flow during a partition that outlasts its timeouts, in real time. The test mostly sleeps."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.network import PrivateNetwork
from support.vm import Tenant

UNREPLIED_TIMEOUT, BLOCKED_TIMEOUT, EXPIRY_MARGIN = 60, 180, 25


def test_denied_flow_stays_blocked_while_partitioned_vms_send_in_turn(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule = tenant.create_rule(server_group, protocol="udp", dst_port=80)
    flow = Connection(tenant.create_vm(0, [tenant.create_open_security_group()]),
                      tenant.create_vm(1, [server_group]), "udp")
    flow.assert_delivered(True)
    cluster.wait_until_replicated()
    tenant.delete_rule(rule)
    private_network.cut_links(cluster, ["switch-0"], ["switch-1"])
    for from_client, timeout in ((True, UNREPLIED_TIMEOUT), (False, BLOCKED_TIMEOUT)):
        end_time = time.monotonic() + timeout + EXPIRY_MARGIN
        while time.monotonic() < end_time:
            assert not flow.try_send(from_client)
            time.sleep(1)
    private_network.heal()
    assert not any(flow.try_send(False) for _ in range(20)), "a datagram of the denied flow was delivered"
