"""VMs behind SNAT send UDP queries to one outside server, each from a new source port, until their blocks have doubled.

The gateways' control links stall for 0.5 s meanwhile, which is well within their leases.
--control gives each port 8,192 SNAT ports in advance.
"""

import select
import subprocess
import threading
import time
from contextlib import contextmanager

from harness.public_reports import IS_CONTROL, connect_outside, create_socket, run_repro, start_cluster
from support.outside import OUTSIDE_ADDRESS
from support.packets import build_udp
from support.vm import Tenant

VM_COUNT, QUERY_COUNT, WINDOW_SIZE = 3, 992, 8
POLICY_DELAY = 0.5


def count_lost_replies(vm, server):
    """Return the number of queries that reached `server`, but whose reply did not reach `vm`."""
    lost_count = 0
    for first_port in range(20000, 20000 + QUERY_COUNT, WINDOW_SIZE):
        for port in range(first_port, first_port + WINDOW_SIZE):
            vm.send(build_udp(vm.address, OUTSIDE_ADDRESS, port, 53, b"query"))
        query_count = reply_count = 0
        while reply_count < WINDOW_SIZE and (readable := select.select([server, vm.socket], [], [], 2.2)[0]):
            if server in readable:
                server.sendto(*server.recvfrom(100))
                query_count += 1
            if vm.socket in readable:
                vm.socket.recv(200)
                reply_count += 1
        lost_count += query_count - reply_count
    return lost_count


@contextmanager
def delay_policy(cluster):
    """Drop the packets from the relays to the gateways for POLICY_DELAY seconds."""
    relays, gateways = (", ".join(node["address"] for node in cluster.get_nodes(role)) for role in ("relay", "gateway"))
    subprocess.run(
        [
            "nft",
            "add table ip loss; add chain ip loss input { type filter hook input priority 0; }; "
            f"add rule ip loss input ip saddr {{ {relays} }} ip daddr {{ {gateways} }} drop",
        ],
        check=True,
    )
    timer = threading.Timer(POLICY_DELAY, subprocess.run, [["nft", "delete table ip loss"]])
    timer.start()
    yield
    timer.join()


def check():
    cluster = start_cluster("--hosts", 3, "--gateways", 2)
    outside, tenant = connect_outside(cluster), Tenant(cluster)
    outside.create_router(tenant, enables_snat=True)
    server = create_socket(outside, address=(OUTSIDE_ADDRESS, 53))
    group_id = tenant.create_security_group()
    vms = [
        tenant.create_vm(index % 3, [group_id], **({"snat_port_count": 8192} if IS_CONTROL else {}))
        for index in range(VM_COUNT)
    ]
    lost_counts = []
    for vm in vms:
        time.sleep(1.5)
        with delay_policy(cluster):
            lost_counts.append(count_lost_replies(vm, server))
    print("snat_port_count:", [tenant.api.get_resource("port", vm.id)["snat_port_count"] for vm in vms])
    print(*cluster.run_command("drops").stdout.splitlines()[-4:], sep="\n")
    if any(lost_counts):
        return f"expected a reply to each query that reached the server; the VMs lost {lost_counts} replies"


run_repro(check)
