"""Migrates a port while its SNAT connections are half closed, completes each close, waits 40 s, and opens new ones.

With --control the port migrates before the server's FINs.
"""

import resource
import socket
import time

from harness.edge import IS_CONTROL, OUTSIDE_ADDRESS, Project, Site, log, run_repro

PORT_COUNT, SERVER_PORT = 8192, 443


def open_connections(vm, listener):
    """Returns pairs of sockets, up to the first open that fails."""
    pairs = []
    try:
        while len(pairs) < PORT_COUNT:
            pairs.append((vm.connect_tcp(OUTSIDE_ADDRESS, SERVER_PORT, timeout_s=5), listener.accept()[0]))
    except TimeoutError:
        pass
    return pairs


def check():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Site() as site:
        project = Project(site)
        network = project.create_network("10.0.0.0/24")
        project.create_router(network)
        vm = project.create_vm(network, 0, snat_port_count=PORT_COUNT)
        site.wait_for_gateways()

        def migrate_port():
            time.sleep(1)
            site.cluster.run_command("port", "migrate", vm.id, "host-1", "--wait")
            site.cluster.wait_until_switches_recovered()
            time.sleep(1)

        listener = site.outside.listen_tcp(OUTSIDE_ADDRESS, SERVER_PORT)
        pairs = open_connections(vm, listener)
        assert len(pairs) == PORT_COUNT, len(pairs)
        if IS_CONTROL:
            migrate_port()
        for client, server in pairs:
            server.shutdown(socket.SHUT_WR)
            assert client.recv(1) == b""
        if not IS_CONTROL:
            migrate_port()
        for client, server in pairs:
            client.close()
            server.settimeout(10)
            assert server.recv(1) == b""
            server.close()
        time.sleep(40)
        log(
            "open sockets, VM and server:",
            [
                host.run("ss", "-Htn", "state", "connected", "exclude", "time-wait").stdout.count("\n")
                for host in (vm, site.outside)
            ],
        )
        log(site.cluster.run_command("connections", "--limit", 2, token=project.api.token, check=False).stdout)
        open_count = len(open_connections(vm, listener))
        if open_count < PORT_COUNT:
            return (
                f"expected all {PORT_COUNT} SNAT ports to be free 40 s after the last close; only {open_count} "
                f"connections opened, drops {project.get_drop_counts()}"
            )


run_repro(check)
