"""A write to a TUN device runs the VM's own firewall, which must delay only that VM's tenant."""

import json

from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.namespace_vm import AttachVm, NamespaceVm
from support.packets import build_udp
from support.vm import Tenant, assert_delivered
from support.waiting import wait_until

BURST_PACKET_COUNT = 4096
# Each datagram passes 600,000 rules, which takes milliseconds.
SLOW_RULESET = f"""table ip vm {{
    counter received {{}}
    chain blocklist {{ {"".join(f"ip saddr 198.18.0.{index} drop; " for index in range(100))} }}
    chain services {{ {"jump blocklist; " * 100} }}
    chain input {{ type filter hook input priority 0; ip protocol icmp accept; counter name received;
                   {"jump services; " * 60} drop; }}
}}"""


def read_received_count(slow_vm: NamespaceVm) -> int:
    listing = json.loads(slow_vm.run("nft", "--json", "list", "counter", "vm", "received").stdout)
    return listing["nftables"][-1]["counter"]["packets"]


def fetch_drop_count(tenant: Tenant) -> int:
    return sum(tenant.api.call("GET", "/v1/drops")["counts"].values())


def test_slow_firewall_neither_stalls_a_neighbour_nor_loses_packets_uncounted(
        tenant: Tenant, attach_vm: AttachVm) -> None:
    neighbour = Tenant(tenant.cluster)
    group, neighbour_group = tenant.create_open_security_group(), neighbour.create_open_security_group()
    victim = Connection(neighbour.create_vm(1, [neighbour_group]), neighbour.create_vm(0, [neighbour_group])).open()
    sender, slow_vm, peer = tenant.create_vm(0, [group]), attach_vm(0, [group]), attach_vm(1, [group])
    slow_vm.run("nft", SLOW_RULESET)
    datagram = build_udp(sender.address, slow_vm.address, 1000, 9)
    sender.send(datagram)
    wait_until(lambda: read_received_count(slow_vm), "the flow is open")

    with tenant.cluster.keep_paused("switch-0"):  # The switch then reads the burst in large batches.
        for _ in range(BURST_PACKET_COUNT // 64):
            sender.send_burst([datagram] * 64)
    wait_until(lambda: read_received_count(slow_vm) > 1, "the switch has begun to deliver the burst")
    for _ in range(20):  # A worker that wrote the burst itself would write at least 64 packets for each of these.
        assert_delivered(victim.client, victim.server, victim.build_packet(from_client=True))
    assert read_received_count(slow_vm) < BURST_PACKET_COUNT // 4

    wait_until(lambda: read_received_count(slow_vm) + fetch_drop_count(tenant) == 1 + BURST_PACKET_COUNT,
               "every packet is counted")
    peer.run("ping", "-c", 1, "-w", 30, slow_vm.address)


@known_issue
def test_backlog_of_a_slow_vm_survives_an_edit(tenant: Tenant, attach_vm: AttachVm) -> None:
    group = tenant.create_open_security_group()
    sender, slow_vm = tenant.create_vm(0, [group]), attach_vm(0, [group])
    slow_vm.run("nft", SLOW_RULESET)
    for _ in range(BURST_PACKET_COUNT // 64):
        sender.send_burst([build_udp(sender.address, slow_vm.address, 1000, 9)] * 64)
    tenant.create_rule(group, protocol="tcp", dst_port=22)
    wait_until(lambda: read_received_count(slow_vm) + fetch_drop_count(tenant) >= BURST_PACKET_COUNT,
               "every packet is counted")
    check_promise(fetch_drop_count(tenant) == 0, "the switch dropped packets of the backlog")
