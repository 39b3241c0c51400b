"""A write to a TUN device runs the VM's own firewall, which must delay only that VM's tenant."""

import json
import os
import select
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.ethernet import AttachGuest, create_bound_port
from support.known_issues import check_promise, known_issue
from support.namespace_vm import AttachVm, NamespaceVm
from support.packets import build_udp
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant, Vm, assert_delivered
from support.waiting import wait_until

BURST_PACKET_COUNT = 4096
MAX_ROUND_COUNT = 4
# Each datagram passes 600,000 rules, which takes milliseconds.
SLOW_RULESET = f"""table ip vm {{
    counter received {{}}
    chain blocklist {{ {"".join(f"ip saddr 198.18.0.{index} drop; " for index in range(100))} }}
    chain services {{ {"jump blocklist; " * 100} }}
    chain input {{ type filter hook input priority 0; ip protocol icmp accept; counter name received;
                   {"jump services; " * 60} drop; }}
}}"""


def read_received_count(slow_vm: NamespaceVm, family: str = "ip") -> int:
    listing = json.loads(slow_vm.run("nft", "--json", "list", "counter", family, "vm", "received").stdout)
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

    wait_until_counted(tenant, slow_vm, 1 + BURST_PACKET_COUNT)
    peer.run("ping", "-c", 1, "-w", 30, slow_vm.address)


def test_announcements_to_a_slow_guest_leave_the_forwarding_thread(
        start_cluster: Callable[..., Cluster], attach_guest: AttachGuest) -> None:
    cluster = start_cluster(2, "--workers", 1)
    tenant = Tenant(cluster)
    guest = attach_guest(tenant, 0, [])
    guest.run("nft", SLOW_RULESET.replace("table ip", "table ip6").replace("ip saddr 198.18.0.", "ip6 saddr fd00:6::")
              .replace("ip protocol icmp accept;", ""))
    owners = [create_bound_port(tenant, 1, [], allowed_address_pairs=[{"ip_address": "fd00:5::/64"}]) for _ in range(2)]
    addresses = [f"fd00:5::{index + 1:x}" for index in range(64)]
    tenant.api.call("PUT", f"/v2.0/ports/{owners[1]['id']}/claim_addresses", {"addresses": addresses})

    def has_slow_writer() -> bool:
        with suppress(OSError):  # A thread has ended.
            threads = Path(f"/proc/{cluster.get_process_id('switch-0')}/task").iterdir()
            return any((thread / "comm").read_text().strip() == "slow-tun-writer" for thread in threads)
        return False

    wait_until(has_slow_writer, "the tenant has a thread for its writes")
    wait_until(lambda: read_received_count(guest, "ip6") >= len(addresses), "the guest has the announcements")


def enqueue_burst(sender: Vm, peer: Vm, slow_vm: NamespaceVm) -> None:
    for _ in range(BURST_PACKET_COUNT // 64):
        sender.send_burst([build_udp(sender.address, slow_vm.address, 1000, 9)] * 64)
    # A worker writes the first packets itself, until it has measured that the VM is slow.
    wait_until(lambda: read_received_count(slow_vm) > 64, "the switch has queued the backlog")
    # The switch has read the burst once a later datagram arrives.
    assert_delivered(sender, peer, build_udp(sender.address, peer.address, 1000, 9))


def send_backlog(tenant: Tenant, attach_vm: AttachVm) -> tuple[Vm, NamespaceVm]:
    group = tenant.create_open_security_group()
    sender, peer, slow_vm = tenant.create_vm(0, [group]), tenant.create_vm(0, [group]), attach_vm(0, [group])
    slow_vm.run("nft", SLOW_RULESET)
    enqueue_burst(sender, peer, slow_vm)
    return sender, slow_vm


def wait_until_counted(tenant: Tenant, slow_vm: NamespaceVm, packet_count: int = BURST_PACKET_COUNT) -> None:
    """The VM's speed depends on the machine's load, so the timeout applies to each packet."""
    def count_packets() -> int:
        return read_received_count(slow_vm) + fetch_drop_count(tenant)

    while (count := count_packets()) < packet_count:
        wait_until(lambda: count_packets() > count, "a further packet is counted")
    assert count == packet_count


def test_backlog_of_a_slow_vm_survives_an_edit(tenant: Tenant, attach_vm: AttachVm) -> None:
    sender, slow_vm = send_backlog(tenant, attach_vm)
    tenant.create_rule(sender.port["security_groups"][0], protocol="tcp", dst_port=22)
    tenant.api.call("DELETE", "/v1/connections?protocol=tcp")
    time.sleep(2)  # The backlog's leases end.
    received_count = min(read_received_count(slow_vm) + 1, BURST_PACKET_COUNT)
    wait_until(lambda: read_received_count(slow_vm) >= received_count or fetch_drop_count(tenant),
               "a further packet is counted")
    assert fetch_drop_count(tenant) == 0


@pytest.mark.parametrize("action", ["deny", "delete"])
def test_backlog_of_an_ended_flow_is_not_delivered(tenant: Tenant, attach_vm: AttachVm, action: str) -> None:
    sender, slow_vm = send_backlog(tenant, attach_vm)
    if action == "deny":
        tenant.api.update_resource("port", slow_vm.id, security_groups=[])
        tenant.api.wait_until_enforced()
    else:
        tenant.api.call("DELETE", "/v1/connections?protocol=udp")
    received_count = read_received_count(slow_vm)
    sender.send(build_udp(sender.address, slow_vm.address, 1000, 9))  # After the deletion, this opens a new flow.
    wait_until_counted(tenant, slow_vm, BURST_PACKET_COUNT + 1)
    assert received_count < BURST_PACKET_COUNT
    assert read_received_count(slow_vm) == received_count + (action == "delete")


def restart_without_handover(cluster: Cluster) -> None:
    with open(os.pidfd_open(cluster.get_process_id("switch-0")), "rb") as process:
        cluster.signal_nodes(signal.SIGINT, "switch-0")
        assert select.select([process], [], [], 30)[0], "switch-0 is still running"
    cluster.start_nodes("switch-0")


def install_programs_without_handover(directory: Path) -> None:
    """A successor exits as it does after the running switch has timed out on sending its state."""
    directory.mkdir()
    shutil.copy(BUILD_DIRECTORY / "bin" / "epochwall", directory)
    script = directory / "epochwall-switch"
    script.write_text('#!/bin/sh\ncase "$*" in *--take-over*) exit 3 ;; esac\n'
                      f'exec {BUILD_DIRECTORY.resolve()}/bin/epochwall-switch "$@"\n')
    script.chmod(0o755)


@pytest.mark.parametrize("method", ["handover", "failed_handover", "sigint"])
def test_backlog_of_a_slow_vm_survives_a_planned_restart(tenant: Tenant, attach_vm: AttachVm, method: str,
                                                         tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    if method == "failed_handover":
        install_programs_without_handover(tmp_path / "bin")
        monkeypatch.setattr(tenant.cluster, "build_directory", tmp_path)
    _, slow_vm = send_backlog(tenant, attach_vm)
    if method != "sigint":
        tenant.cluster.run_command("node", "restart", "switch-0")
    else:
        restart_without_handover(tenant.cluster)
    received_count = read_received_count(slow_vm)
    time.sleep(1)
    assert read_received_count(slow_vm) >= min(received_count + 2, BURST_PACKET_COUNT)


def count_drops_of_large_backlog(tenant: Tenant, attach_vm: AttachVm, restart: Callable[[Cluster], object]) -> int:
    group = tenant.create_open_security_group()
    sender, peer, slow_vm = tenant.create_vm(0, [group]), tenant.create_vm(0, [group]), attach_vm(0, [group])
    slow_vm.run("nft", SLOW_RULESET)
    # Increasing sizes keep the switch from merging the datagrams into one write.
    burst = [build_udp(sender.address, slow_vm.address, 1000, 9, bytes(1300 + index)) for index in range(32)]
    # Another flow separates the last datagram of a burst from the first of the next.
    burst.append(build_udp(sender.address, slow_vm.address, 1001, 9))
    burst_count = 400  # 17 MB.
    for _ in range(burst_count):
        for datagram in burst:
            sender.send(datagram)
        assert_delivered(sender, peer, build_udp(sender.address, peer.address, 1000, 9))
    restart(tenant.cluster)
    slow_vm.run("nft", "flush chain ip vm services")
    wait_until_counted(tenant, slow_vm, burst_count * len(burst))  # An uncounted loss fails the test.
    return fetch_drop_count(tenant)


def test_large_backlog_survives_a_planned_restart(tenant: Tenant, attach_vm: AttachVm) -> None:
    assert count_drops_of_large_backlog(
        tenant, attach_vm, lambda cluster: cluster.run_command("node", "restart", "switch-0")) == 0


@known_issue
def test_large_backlog_survives_a_restart_without_handover(tenant: Tenant, attach_vm: AttachVm) -> None:
    check_promise(count_drops_of_large_backlog(tenant, attach_vm, restart_without_handover) == 0,
                  "the switch dropped packets of the backlog")


def test_backlog_survives_the_deletion_of_many_other_connections(tenant: Tenant, attach_vm: AttachVm) -> None:
    group = tenant.create_open_security_group()
    sender, peer, slow_vm = tenant.create_vm(0, [group]), tenant.create_vm(0, [group]), attach_vm(0, [group])
    slow_vm.run("nft", SLOW_RULESET)
    slow_vm.run("nft", "insert rule ip vm input udp dport 10 drop")  # These datagrams are fast, and not counted.
    connection_count = 3600
    # If the VM has received its backlog before the deletion ends, the next round has a slower VM.
    for round_index in range(MAX_ROUND_COUNT):
        for first_port in range(2000, 2000 + connection_count, 50):
            sender.send_burst([build_udp(sender.address, slow_vm.address, first_port + index, 10)
                               for index in range(50)])
            assert_delivered(sender, peer, build_udp(sender.address, peer.address, 1000, 9))
        wait_until(lambda: tenant.api.call("GET", "/v1/connections?l4_port=10")["count"] == connection_count,
                   f"{connection_count} connections are open")
        enqueue_burst(sender, peer, slow_vm)
        packet_count = (round_index + 1) * BURST_PACKET_COUNT
        tenant.api.call("DELETE", "/v1/connections?l4_port=10")
        has_backlog = read_received_count(slow_vm) <= packet_count - 128
        slow_vm.run("nft", "flush chain ip vm services")
        wait_until_counted(tenant, slow_vm, packet_count)
        if has_backlog:
            break
        slow_vm.run("nft", f"table ip vm {{ chain services {{ {'jump blocklist; ' * (200 << round_index)} }}; }}")
    assert has_backlog, "no backlog outlasted a deletion"
    drop_count = fetch_drop_count(tenant)
    assert drop_count == 0, f"the switch dropped {drop_count} packets of a connection that was not deleted"


def test_backlog_of_a_slow_vm_survives_a_pause(tenant: Tenant, attach_vm: AttachVm) -> None:
    _, slow_vm = send_backlog(tenant, attach_vm)
    with tenant.cluster.keep_paused("switch-0"):
        time.sleep(2.5)  # Every lease ends.
        received_count = min(read_received_count(slow_vm) + 2, BURST_PACKET_COUNT)
    wait_until(lambda: read_received_count(slow_vm) >= received_count or fetch_drop_count(tenant),
               "a further packet is counted")
    assert fetch_drop_count(tenant) <= 1  # The pause may void the write that was starting.
