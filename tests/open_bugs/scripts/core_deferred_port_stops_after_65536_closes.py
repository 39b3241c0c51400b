"""A port that left a dead host stops accepting TCP connections after 65,536 have ended, while two holders are dead.

--control kills one holder instead of two, so that no listing is deferred.
"""

import time

from harness.scenario import get_drop_counts, run_scenario
from support.connection import Connection
from support.packets import ACK, RST, SYN, build_tcp
from support.vm import Tenant

HOST_COUNT = 8
CLIENT_PORTS = range(1024, 36024)
SERVER_PORTS = (81, 82)
BATCH_SIZE = 500
EXPIRY_SECONDS = 45  # The 30 s of a closed entry, and a pass of the sweeper.


def open_and_reset(client, server, client_ports, server_port):
    for is_from_client, flags in ((True, SYN), (False, SYN | ACK), (True, RST)):
        sender, receiver = (client, server) if is_from_client else (server, client)
        for client_port in client_ports:
            ports = (client_port, server_port) if is_from_client else (server_port, client_port)
            sequence, acknowledgement = {SYN: (100, 0), SYN | ACK: (500, 101), RST: (101, 0)}[flags]
            sender.send(build_tcp(sender.address, receiver.address, *ports, flags, sequence, acknowledgement))
        receiver.socket.settimeout(5)
        for _ in client_ports:
            receiver.socket.recv(2048)


def is_syn_delivered(client, server):
    packet = Connection(client, server).build_packet(True, SYN)
    client.send(packet)
    return server.is_received(packet, 3)


def check_new_connections(cluster, network, is_control):
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    server = tenant.create_vm(0, [group_id])
    time.sleep(1)
    cluster.wait_until_replicated()
    holders = next(
        host["holders"] for host in cluster.admin.call("GET", "/v1/hosts")["hosts"] if host["host_id"] == "host-0"
    )
    dead_hosts = ["host-0", *holders[: 1 if is_control else 2]]
    survivors = [index for index in range(HOST_COUNT) if f"host-{index}" not in dead_hosts]
    client = tenant.create_vm(survivors[0], [group_id])
    cluster.wait_until_replicated()
    cluster.kill_nodes(*(host_id.replace("host", "switch") for host_id in dead_hosts))
    tenant.migrate_vm(server, survivors[1])
    time.sleep(5)
    assert is_syn_delivered(client, server), "no new connection worked 5 s after the migration"
    start_time = time.monotonic()
    for server_port in SERVER_PORTS:
        for index in range(0, len(CLIENT_PORTS), BATCH_SIZE):
            open_and_reset(client, server, CLIENT_PORTS[index:index + BATCH_SIZE], server_port)
    print(
        f"opened and closed {len(CLIENT_PORTS) * len(SERVER_PORTS)} connections in "
        f"{time.monotonic() - start_time:.1f} s"
    )
    time.sleep(EXPIRY_SECONDS)
    delivered_count = sum(is_syn_delivered(client, server) for _ in range(5))
    return delivered_count == 5, (
        f"expected 5 of 5 new TCP connections to reach the server; {delivered_count} did. Live connections: "
        f"{tenant.api.call('GET', '/v1/connections?limit=0')['count']}. Drop counts: {get_drop_counts(tenant)}"
    )


run_scenario(check_new_connections, "--hosts", HOST_COUNT, "--workers", 1)
