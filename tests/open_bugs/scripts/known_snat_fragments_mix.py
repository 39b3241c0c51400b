"""Two VMs behind one SNAT address each send fragmented datagrams to one server, and number them from 1.

The server is the kernel's own stack. The second VM's datagram falls between the two fragments of the first one's.
--control gives each VM a floating IP.
"""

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
from support.packets import build_fragments, build_udp
from support.vm import Tenant

DATAGRAM_COUNT, SIZE = 20, 2000


def check(_):
    cluster = start_cluster(4, "--gateways", 1)
    tenant = Tenant(cluster)
    outside = Outside(tenant)
    group_id = tenant.create_security_group()
    vms = {letter: tenant.create_vm(index, [group_id]) for index, letter in enumerate((b"A", b"B"))}
    for vm in vms.values() if IS_CONTROL else []:
        outside.create_floating_ip(vm.id)
    outside.wait_for_gateways()
    server = outside.bind_socket(socket.SOCK_DGRAM, OUTSIDE_ADDRESS, 4789, timeout_s=0.1)
    for vm in vms.values():
        vm.send(build_udp(vm.address, OUTSIDE_ADDRESS, 5000, 4789, b"open"))
    assert len(receive_datagrams(server, 1)) == 2
    results, identification = {}, 0
    for has_checksum in (True, False):  # VXLAN, GTP-U and IPsec's NAT traversal send a UDP checksum of 0.
        for _ in range(DATAGRAM_COUNT):
            identification += 1
            fragments = {}
            for letter, vm in vms.items():
                packet = build_udp(vm.address, OUTSIDE_ADDRESS, 5000, 4789, letter * SIZE)
                fragments[letter] = build_fragments(
                    packet if has_checksum else packet[:26] + bytes(2) + packet[28:], 1376, identification
                )
            for letter, index in ((b"A", 0), (b"B", 0), (b"B", 1), (b"A", 1)):
                vms[letter].send(fragments[letter][index])
                time.sleep(0.005)
        payloads = [payload for payload, _ in receive_datagrams(server, 1)]
        mixed_count = sum(len(set(payload)) > 1 for payload in payloads)
        results[has_checksum] = len(payloads) - mixed_count, mixed_count
    log("drops:", get_drop_counts(tenant))
    expected_count = 2 * DATAGRAM_COUNT
    return any(result != (expected_count, 0) for result in results.values()), (
        f"expected {expected_count} intact datagrams each time; with UDP checksums {results[True][0]} were intact, "
        f"and without {results[False][0]} were intact and {results[False][1]} had both VMs' bytes"
    )


run_repro(check)
