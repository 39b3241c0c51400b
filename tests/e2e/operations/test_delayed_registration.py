"""A command's change of the relay set that a controller executes late."""

import itertools
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest

from support.cluster import Cluster
from support.network import PrivateNetwork
from support.waiting import wait_until

PROXY_ADDRESS = "127.0.0.2"


def forward_stream(source: socket.socket, destination: socket.socket, on_second_chunk: Callable[[], None]) -> None:
    with suppress(OSError):
        for index, chunk in enumerate(iter(lambda: source.recv(65536), b"")):
            if index == 1:
                on_second_chunk()
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def forward_connection(client: socket.socket, endpoint: tuple[str, int], on_second_chunk: Callable[[], None]) -> None:
    with socket.create_connection(endpoint, source_address=(PROXY_ADDRESS, 0)) as server:
        responses = threading.Thread(target=forward_stream, args=(server, client, lambda: None))
        responses.start()
        forward_stream(client, server, on_second_chunk)
        responses.join()


def test_a_delayed_request_does_not_unregister_an_added_relay(private_network: PrivateNetwork,
                                                              start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    address, port = cluster.get_node("controller-0")["service_address"].split(":")
    cluster.admin.urls.pop(0)
    connection_indexes = itertools.count()
    was_paused = threading.Event()

    class ProxyHandler(BaseRequestHandler):
        def handle(self) -> None:
            is_first_write = next(connection_indexes) == 1  # After GET /v1/relays.

            def pause_after_handshake() -> None:
                if is_first_write:
                    cluster.pause_nodes("controller-0")
                    was_paused.set()

            forward_connection(self.request, (address, int(port)), pause_after_handshake)

    with ThreadingTCPServer((PROXY_ADDRESS, 0), ProxyHandler) as proxy:
        private_network.redirect_connections(address, int(port), PROXY_ADDRESS, proxy.server_address[1])
        threading.Thread(target=proxy.serve_forever).start()
        try:
            cluster.run_command("node", "add", "relay")
        finally:
            cluster.resume_nodes("controller-0")
            proxy.shutdown()
        assert was_paused.is_set()
        time.sleep(3)  # controller-0 forwards the request to the active controller.
    assert "relay-3" in [relay["name"] for relay in cluster.admin.call("GET", "/v1/relays")["relays"]]


@pytest.mark.parametrize("arguments", [("up",), ("node", "remove", "relay-0")])
def test_a_cluster_command_keeps_a_concurrent_relay_change(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], arguments: tuple[str, ...]) -> None:
    cluster = start_cluster(1)
    relays = cluster.admin.call("GET", "/v1/relays")["relays"]
    cluster.run_command("relay", "add", "extra", "--address", cluster.get_node("relay-0")["address"] + ":5799")
    address, port = cluster.get_node("controller-0")["service_address"].split(":")
    cluster.admin.urls.pop(0)
    connection_indexes = itertools.count()

    class ProxyHandler(BaseRequestHandler):
        def handle(self) -> None:
            if next(connection_indexes) == 1:  # After GET /v1/relays.
                cluster.admin.call("PUT", "/v1/relays", {"relays": relays})
            forward_connection(self.request, (address, int(port)), lambda: None)

    with ThreadingTCPServer((PROXY_ADDRESS, 0), ProxyHandler) as proxy:
        private_network.redirect_connections(address, int(port), PROXY_ADDRESS, proxy.server_address[1])
        threading.Thread(target=proxy.serve_forever).start()
        try:
            cluster.run_command(*arguments)
        finally:
            proxy.shutdown()
    expected_relays = [relay for relay in relays if relay["name"] not in arguments]
    assert cluster.admin.call("GET", "/v1/relays")["relays"] == expected_relays


def test_up_does_not_unbind_a_concurrently_migrated_port(private_network: PrivateNetwork,
                                                         start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    # As after a disaster recovery, the removed host-1 has a port, and the address of the unregistered host-2.
    cluster.run_command("node", "remove", "switch-1")
    cluster.run_command("host", "remove", "host-2")
    tunnel_address = cluster.get_node("switch-2")["tunnel_address"]
    cluster.admin.call("POST", "/v1/hosts", {"host": {"host_id": "host-1", "tunnel_address": tunnel_address}})
    network = cluster.admin.create_resource("network")
    port_id = cluster.admin.create_resource("port", network_id=network["id"], **{"binding:host_id": "host-1"})["id"]
    wait_until(lambda: any(host["host_id"] == "host-1" and not host["reachable"]
                           for host in cluster.admin.call("GET", "/v1/hosts")["hosts"]), "host-1 is unreachable")
    address, port = cluster.get_node("controller-0")["service_address"].split(":")
    cluster.admin.urls.pop(0)
    connection_indexes = itertools.count()

    class ProxyHandler(BaseRequestHandler):
        def handle(self) -> None:
            if next(connection_indexes) == 4:  # After GET and PUT /v1/relays, and the lists of hosts and ports.
                cluster.admin.call("PUT", f"/v2.0/ports/{port_id}", {"port": {"binding:host_id": "host-0"}})
            forward_connection(self.request, (address, int(port)), lambda: None)

    with ThreadingTCPServer((PROXY_ADDRESS, 0), ProxyHandler) as proxy:
        private_network.redirect_connections(address, int(port), PROXY_ADDRESS, proxy.server_address[1])
        threading.Thread(target=proxy.serve_forever).start()
        try:
            cluster.run_command("up")
        finally:
            proxy.shutdown()
    assert cluster.admin.get_resource("port", port_id)["binding:host_id"] == "host-0"
