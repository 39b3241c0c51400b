"""Known issues in which the replies to a denied ICMP query pass."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.known_issues import check_promise, intermittent_known_issue, known_issue
from support.packets import build_icmp
from support.vm import Tenant, assert_delivered


@intermittent_known_issue
def test_replies_to_a_denied_icmp_query_stay_blocked_after_a_wipe(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group, ethertype="IPv6", protocol="ipv6-icmp", port_range_min=144)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group])
    reply = build_icmp(server.address6, client.address6, 145, 0, 2 << 16, bytes(16))
    assert_delivered(client, server, build_icmp(client.address6, server.address6, 144, 0, 2 << 16, bytes(16)))
    assert_delivered(server, client, reply)
    cluster.wait_until_replicated()
    tenant.delete_rule(rule_id)
    time.sleep(2)  # The enforcement deadline.
    with ThreadPoolExecutor() as executor:
        for _ in range(3):
            restart = executor.submit(cluster.restart_nodes, "switch-1", wipe=True)
            while not restart.done():
                server.send(reply)
                time.sleep(0.001)
            restart.result()
            cluster.wait_until_replicated()
    reply_count = len(client.receive_all(1))
    check_promise(reply_count == 0, f"{reply_count} replies of the denied flow were delivered")


@known_issue
def test_replies_to_a_denied_node_information_query_stay_blocked(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    server_group = tenant.create_security_group()
    rule_id = tenant.create_rule(server_group, ethertype="IPv6", protocol="ipv6-icmp", port_range_min=139)
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(1, [server_group])
    reply = build_icmp(server.address6, client.address6, 140, 0, 2 << 16, bytes(16))
    assert_delivered(client, server, build_icmp(client.address6, server.address6, 139, 1, 2 << 16, bytes(16)))
    assert_delivered(server, client, reply)
    cluster.wait_until_replicated()
    tenant.delete_rule(rule_id)
    time.sleep(2)  # The enforcement deadline.
    for _ in range(4):
        server.send(reply)
        time.sleep(0.1)
    reply_count = len(client.receive_all(2))
    check_promise(reply_count == 0, f"{reply_count} replies of the denied flow were delivered")
