"""What happens when idle timeouts pass, in real time. The tests mostly sleep."""

import time

from support.cluster import Cluster
from support.connection import Connection
from support.namespace_vm import AttachVm
from support.vm import Tenant
from support.vm_pair import VmPair
from support.waiting import wait_until

# The longest documented timeout of a UDP entry, and a margin for the sweep that removes it.
UDP_TIMEOUT, SWEEP_MARGIN = 180, 20
LINUX_TIME_WAIT_SECONDS = 60


def test_linux_reconnects_to_a_server_in_time_wait_after_the_entries_expired(tenant: Tenant,
                                                                             attach_vm: AttachVm) -> None:
    client, server = attach_vm(2, [tenant.create_security_group()]), attach_vm(3, [tenant.create_open_security_group()])
    server.start_tcp_peer_server()
    client.run_tcp_peer("upload", server.address)
    wait_until(lambda: not any(tenant.cluster.fetch_metrics(name)["epochwall_switch_connections"]
                               for name in ("switch-2", "switch-3")), "both entries expire", LINUX_TIME_WAIT_SECONDS, 1)
    server.wait_for_socket("time-wait")
    client.run_tcp_peer("connect", server.address)


def test_denied_stream_stays_blocked_while_silent_flows_expire(cluster: Cluster, tenant: Tenant) -> None:
    def get_allocated_bytes() -> list[int]:
        time.sleep(2)  # Each switch refills its reserve once a second.
        return [cluster.get_segment_path(name).stat().st_blocks * 512 for name in cluster.get_node_names("switch")]

    streaming_pairs = [VmPair(tenant, 0, server_host_index).open_connections() for server_host_index in (0, 1)]
    silent_pair = VmPair(tenant, 0, 1)
    silent_flow = silent_pair.open_revocable("udp")
    cluster.wait_until_replicated()
    initial_sizes = get_allocated_bytes()
    for _ in range(10_000):
        Connection(silent_pair.client, silent_pair.server, "udp").assert_delivered(True)
    cluster.wait_until_replicated()
    peak_sizes = get_allocated_bytes()
    for pair in (*streaming_pairs, silent_pair):
        pair.revoke()
    silent_flow.assert_blocked()

    end_time = time.monotonic() + UDP_TIMEOUT + SWEEP_MARGIN
    while time.monotonic() < end_time:
        for pair in streaming_pairs:
            for connection in pair.revocable:
                pair.server.send(connection.build_packet(False))
            assert pair.client.receive(1) is None
            for connection in pair.allowed:
                connection.assert_flowing()

    for pair in streaming_pairs:
        pair.assert_orientations_kept()
    silent_flow.reverse().open()
    for initial_size, peak_size, size in zip(initial_sizes, peak_sizes, get_allocated_bytes()):
        assert size - initial_size < (peak_size - initial_size) / 10
