"""Closes 8,192 SNAT connections while a few bytes from the server are in flight, waits 40 s, and opens 8,192 more.

Both ends are the kernel's own stack, with a round trip of 30 ms. With --control no bytes are in flight.
"""

import collections
import fcntl
import os
import select
import signal
import socket
import struct
import time

from harness.edge import IS_CONTROL, Project, Site, log, run_repro
from support.network import enter_namespace

SERVER_ADDRESS, ONE_WAY_DELAY_S = "198.51.100.50", 0.015
PORT_COUNT, BATCH_SIZE = 8192, 128
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def open_tun(host):
    with enter_namespace(host.name):
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
    host.run_ip("link set delay txqueuelen 10000 up")
    return descriptor


def forward_with_delay(descriptors):
    queue = collections.deque()
    while True:
        for descriptor in select.select(descriptors, [], [], 0.001)[0]:
            queue.append((time.monotonic() + ONE_WAY_DELAY_S, sum(descriptors) - descriptor, os.read(descriptor, 2000)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def open_and_close_batch(vm, listener, sends_more):
    """Each client asks, gets a response, and closes as the server sends more. Returns how many connections opened."""
    with enter_namespace(vm.name):
        clients = [socket.socket() for _ in range(BATCH_SIZE)]
    for client in clients:
        client.setblocking(False)
        client.connect_ex((SERVER_ADDRESS, 443))
    deadline = time.monotonic() + 4
    opened = [client for client in clients if select.select([], [client], [], max(deadline - time.monotonic(), 0))[1]]
    for index, client in enumerate(opened):
        client.settimeout(10)
        client.send(b"%d" % index)
    pairs = []
    for _ in opened:
        server = listener.accept()[0]
        server.settimeout(10)
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        pairs.append((opened[int(server.recv(10))], server))
        server.send(b"response")
    for client, server in pairs:
        client.recv(10)
        if sends_more:
            server.send(b"more")
        client.close()
    for client in clients:
        client.close()
    time.sleep(3 * ONE_WAY_DELAY_S)
    for _, server in pairs:
        server.close()
    return len(opened)


def check():
    with Site() as site:
        project = Project(site)
        network = project.create_network("10.0.0.0/24")
        project.create_router(network)
        vm, server = project.create_vm(network, 0, snat_port_count=PORT_COUNT), site.create_host()
        descriptors = [open_tun(site.outside), open_tun(server)]
        site.outside.run_ip(f"route add {SERVER_ADDRESS} dev delay")
        server.run_ip(f"address add {SERVER_ADDRESS}/32 dev delay", "route add default dev delay")
        if (process_id := os.fork()) == 0:
            try:
                forward_with_delay(descriptors)
            finally:
                os._exit(0)
        site.stack.callback(os.kill, process_id, signal.SIGKILL)
        site.wait_for_gateways()
        listener = server.listen_tcp(SERVER_ADDRESS, 443)
        listener.settimeout(10)
        for _ in range(PORT_COUNT // BATCH_SIZE):
            open_and_close_batch(vm, listener, sends_more=not IS_CONTROL)
        log("all connections are closed")
        time.sleep(40)
        log(
            "open sockets, VM and server:",
            [
                host.run("ss", "-Htn", "state", "connected", "exclude", "time-wait").stdout.count("\n")
                for host in (vm, server)
            ],
        )
        log(site.cluster.run_command("connections", "--limit", 2, token=project.api.token, check=False).stdout)
        for index in range(PORT_COUNT // BATCH_SIZE):
            if (open_count := open_and_close_batch(vm, listener, sends_more=False)) < BATCH_SIZE:
                return (
                    f"expected all {PORT_COUNT} SNAT ports to be free 40 s after the last close; only "
                    f"{index * BATCH_SIZE + open_count} connections opened, drops {project.get_drop_counts()}"
                )


run_repro(check)
