"""Known issues of TCP handshakes."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.packets import ACK, SYN
from support.vm import Tenant

ROUND_COUNT = 5  # A round shows nothing if the entry is replicated before the kill.


@known_issue
@pytest.mark.parametrize("wiped_switch", ["switch-0", "switch-1"])
def test_a_repeated_syn_ack_passes_after_one_wipe(start_cluster: Callable[..., Cluster], wiped_switch: str) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    for _ in range(ROUND_COUNT):
        cluster.wait_until_switches_recovered()
        connection = Connection(client, server)
        connection.assert_delivered(True, SYN)
        syn_ack = connection.build_packet(False, SYN | ACK)
        server.send(syn_ack)
        assert client.is_received(syn_ack, 2)
        cluster.restart_nodes(wiped_switch, wipe=True)  # The client's ACK is lost meanwhile.
        cluster.wait_until_switches_recovered()
        server.send(syn_ack)
        is_delivered = client.is_received(syn_ack, 2)
        connection.wait_until_flowing()
        check_promise(is_delivered, "the repeated SYN-ACK was dropped, although one end retains its entry")
