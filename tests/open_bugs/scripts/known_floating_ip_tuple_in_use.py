"""A VM sends keepalives from a fixed UDP port through SNAT, and gets a floating IP. Its peer then sends to that
address.

With --control the VM sends no keepalive. DURATION_SECONDS=200 outlasts every UDP timeout.
"""

import os
import socket
import time

from harness.traffic import (
    IS_CONTROL,
    OUTSIDE_ADDRESS,
    Outside,
    attach_vm,
    get_drop_counts,
    log,
    receive_datagrams,
    run_repro,
    start_cluster,
)
from support.vm import Tenant

PORT, DURATION_SECONDS = 51820, int(os.environ.get("DURATION_SECONDS", 15))


def check(_):
    cluster = start_cluster(4, "--gateways", 1)
    tenant = Tenant(cluster)
    outside = Outside(tenant)
    vm = attach_vm(tenant, 0, tenant.create_open_security_group())
    outside.wait_for_gateways()
    local, peer = (
        vm.bind_socket(socket.SOCK_DGRAM, vm.address, PORT),
        outside.bind_socket(socket.SOCK_DGRAM, OUTSIDE_ADDRESS, PORT),
    )
    if not IS_CONTROL:
        local.sendto(b"keepalive", (OUTSIDE_ADDRESS, PORT))
        log("the peer sees", peer.recvfrom(100)[1])
    public_address = outside.create_floating_ip(vm.id)
    time.sleep(2)
    received_count = 0
    for _ in range(DURATION_SECONDS):
        if not IS_CONTROL:
            local.sendto(b"keepalive", (OUTSIDE_ADDRESS, PORT))
        peer.sendto(b"handshake", (public_address, PORT))
        time.sleep(1)
        if (received_count := received_count + len(receive_datagrams(local, 0))) >= 3:
            break
    log("drops:", get_drop_counts(tenant))
    return received_count == 0, (
        f"expected the peer's allowed datagrams to the floating IP to arrive; "
        f"{received_count} arrived within {DURATION_SECONDS} s"
    )


run_repro(check)
