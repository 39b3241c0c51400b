"""One worker thread of one of two gateways is stopped for 8 s, while UDP flows run both ways through floating IPs.

--control stops that whole gateway instead.
"""

import os
import socket
import time

from harness.traffic import (
    IS_CONTROL,
    OUTSIDE_ADDRESS,
    Outside,
    get_drop_counts,
    log,
    receive_datagrams,
    run_repro,
    start_cluster,
)
from support.packets import build_udp
from support.threads import stop_thread
from support.vm import Tenant

VM_COUNT, FLOWS_PER_VM, FAILOVER_SECONDS, MEASURED_SECONDS = 6, 4, 3, 5


def check(_):
    cluster = start_cluster(3, "--gateways", 2, "--workers", 2)
    tenant = Tenant(cluster)
    outside = Outside(tenant)
    group_id = tenant.create_open_security_group()
    vms = [tenant.create_vm(index % 3, [group_id]) for index in range(VM_COUNT)]
    public_addresses = {vm: outside.create_floating_ip(vm.id) for vm in vms}
    outside.wait_for_gateways()
    peer = outside.bind_socket(socket.SOCK_DGRAM, OUTSIDE_ADDRESS, 9000)
    ports = range(5000, 5000 + FLOWS_PER_VM)

    def count_stalled_flows(seconds):
        """Returns how many flows pass no datagram that is sent within `seconds`, inbound and outbound."""
        marker, inbound, outbound = os.urandom(8), set(), set()
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for vm in vms:
                for port in ports:
                    vm.send(build_udp(vm.address, OUTSIDE_ADDRESS, port, 9000, marker))
                    peer.sendto(marker, (public_addresses[vm], port))
            time.sleep(0.1)
            inbound |= {(vm, packet.dst_port) for vm in vms for packet in vm.receive_all(0) if packet.payload == marker}
            outbound |= {source for payload, source in receive_datagrams(peer, 0) if payload == marker}
        return [VM_COUNT * FLOWS_PER_VM - len(flows) for flows in (inbound, outbound)]

    assert count_stalled_flows(1) == [0, 0]
    counts = {}
    for thread_name in ["every thread"] if IS_CONTROL else ["worker-1", "worker-2"]:
        with (
            cluster.keep_paused("gateway-0")
            if IS_CONTROL
            else stop_thread(cluster.get_process_id("gateway-0"), thread_name)
        ):
            count_stalled_flows(FAILOVER_SECONDS)
            counts[thread_name] = count_stalled_flows(MEASURED_SECONDS)
            if not IS_CONTROL:
                log(
                    thread_name,
                    "route preference:",
                    cluster.fetch_metrics("gateway-0")["epochwall_gateway_route_preference"],
                    "healthy:",
                    cluster.is_healthy("gateway-0"),
                    "`status`:",
                    cluster.run_command("status", check=False).returncode,
                )
        count_stalled_flows(2)
    log("drops:", get_drop_counts(tenant))
    return any(map(any, counts.values())), (
        f"expected all {VM_COUNT * FLOWS_PER_VM} flows to use the other gateway {FAILOVER_SECONDS} s after "
        "the pause began; "
        f"[inbound, outbound] flows that passed nothing in the next {MEASURED_SECONDS} s: {counts}"
    )


run_repro(check)
