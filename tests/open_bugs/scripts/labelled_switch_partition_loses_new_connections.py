"""Two labelled switches reach the relays and each other, but no other switch. Connections open 1 s later.

Both ports then migrate out of the partition, which heals. Nothing is wiped. The switches are one of two zones, or with
--three-zones they are in two of three zones. --control opens the connections before the partition.
"""

import sys
import time

from harness.scenario import run_scenario
from support.packets import build_tcp
from support.vm import Tenant

SYN, ACK = 2, 16
HOST_COUNT, ZONE_COUNT, SERVER_INDEX = (6, 3, 1) if "--three-zones" in sys.argv else (4, 2, 2)


def check_connections(cluster, network, is_control):
    def send_to_server(ports, *fields):
        for port in ports:
            client.send(build_tcp(client.address, server.address, port, 80, *fields))
        return {int.from_bytes(packet.data[20:22], "big") for packet in server.receive_all(0.5)}

    def send_to_client(ports, *fields):
        for port in ports:
            server.send(build_tcp(server.address, client.address, 80, port, *fields))
        return {int.from_bytes(packet.data[22:24], "big") for packet in client.receive_all(0.5)}

    def open_connections(ports):
        return send_to_server(send_to_client(send_to_server(ports, SYN, 0, 0), SYN | ACK, 0, 1), ACK, 1, 1)

    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(SERVER_INDEX, [group_id])
    cluster.wait_until_switches_recovered()
    time.sleep(4)
    other_indexes = [index for index in range(1, HOST_COUNT) if index != SERVER_INDEX]
    ports = open_connections(range(3000, 3050)) if is_control else None
    network.cut_links(cluster, ["switch-0", f"switch-{SERVER_INDEX}"], [f"switch-{index}" for index in other_indexes])
    open_connections([2000])  # Its replication shows both switches that the other holders are silent.
    if not is_control:
        ports = open_connections(range(3000, 3050))
    tenant.migrate_vms((client, other_indexes[0]), (server, other_indexes[1]))
    time.sleep(4)
    network.heal()
    time.sleep(5)
    flowing_ports = set()
    for _ in range(4):
        flowing_ports |= send_to_server(ports, ACK, 1, 1) | send_to_client(ports, ACK, 1, 1)
    return ports <= flowing_ports, f"{len(ports - flowing_ports)} of {len(ports)} connections pass nothing"


run_scenario(check_connections, "--hosts", HOST_COUNT, "--zones", ZONE_COUNT)
