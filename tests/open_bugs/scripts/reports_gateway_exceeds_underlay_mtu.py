"""The underlay discards tunnel datagrams above --underlay-mtu 1450, and the outside sends a VM large UDP datagrams.

--control uses the default underlay MTU of 1,500, with the same filter at that size.
"""

import socket
import subprocess
import time

from harness.public_reports import (
    IS_CONTROL,
    attach_guest,
    connect_outside,
    create_socket,
    receive_datagrams,
    run_repro,
    start_cluster,
)
from support.vm import Tenant

UNDERLAY_MTU = 1500 if IS_CONTROL else 1450
IP_MTU_DISCOVER, IP_PMTUDISC_DONT = 10, 0


def check():
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)  # The filter must see no batch.
    subprocess.run(
        [
            "nft",
            "add table ip underlay; add chain ip underlay input { type filter hook input priority 0; }; "
            f"add rule ip underlay input udp dport 6081 ip length > {UNDERLAY_MTU} counter drop",
        ],
        check=True,
    )
    cluster = start_cluster("--hosts", 3, "--gateways", 1, "--underlay-mtu", UNDERLAY_MTU)
    outside, tenant = connect_outside(cluster), Tenant(cluster)
    outside.create_router(tenant, enables_snat=True)
    groups = [tenant.create_open_security_group()]
    guest, neighbor = (attach_guest(tenant, index, groups) for index in range(2))
    address = outside.create_floating_ip(tenant, guest.id)["floating_ip_address"]
    receiver = create_socket(guest, address=("", 7000))

    def list_lost_sizes(source, destination):
        sender, lost_sizes = create_socket(source), []
        sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        for size in (1200, 1350, 1390, 1400, 3000):
            for _ in range(3):
                sender.sendto(bytes(size - 28), (destination, 7000))
                time.sleep(0.05)
            if not receive_datagrams(receiver):
                lost_sizes.append(size)
        return lost_sizes

    assert not list_lost_sizes(neighbor, guest.address), "datagrams between two VMs are lost"
    lost_sizes = list_lost_sizes(outside, address)
    print(subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout.splitlines()[-3].strip())
    if lost_sizes:
        return f"expected every datagram without DF to arrive; all copies of those of {lost_sizes} bytes were lost"


run_repro(check)
