"""Epochwall with Ethernet ports and `--tunnel-protection header`, with or without the kernel flow cache.

    guest --veth-- switch 0 ==veth== switch 1 --veth-- guest
"""

import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from epochwall_testbed import EpochwallTestbed
from guests import GENERATOR_MAC_ADDRESS, Guest, GuestPair, add_namespace, configure_guest, run_command
from load_driver import Layout, Report, Testbed
from support.flow_cache import link_cached_build
from support.programs import BUILD_DIRECTORY
from support.veth_underlay import run_veth_underlay


class EthernetHosts:
    def __init__(self, stack: ExitStack, worker_count: int, is_cached: bool) -> None:
        directory = stack.enter_context(link_cached_build()) if is_cached else BUILD_DIRECTORY
        self.underlay = stack.enter_context(run_veth_underlay(directory, worker_count))
        self.testbed = EpochwallTestbed(self.underlay.operator, Layout(worker_count, 1, has_udp_ports=False))
        self.testbed.allow_services()

    def add_port(self, host_index: int, peer: str, **fields: object) -> Report:
        testbed = self.testbed
        port = testbed.cluster.admin.create_resource(
            "port", project_id=testbed.api.project_id, network_id=testbed.network_id,
            security_groups=[testbed.group_id], **{"binding:host_id": f"host-{host_index}"}, **fields)
        self.underlay.attach_device(host_index, port, peer)
        return port

    def wait_until_ready(self) -> None:
        self.testbed.cluster.admin.wait_until_enforced()
        time.sleep(0.5)  # The flow cache looks for new devices every 250 ms.


@dataclass(kw_only=True)
class EthernetTestbed(Testbed):
    policy: EpochwallTestbed  # It has the tenant and its security group.


@contextmanager
def run_ethernet_hosts(layout: Layout, is_cached: bool) -> Iterator[Testbed]:
    """Each host has one port, whose address pairs cover its VMs. Host 1 has those of all peers."""
    with ExitStack() as stack:
        hosts = EthernetHosts(stack, layout.worker_count, is_cached)
        interfaces = [f"vm{uuid.uuid4().hex[:12]}" for _ in range(2)]
        for host_index, indexes in enumerate([range(1), range(1, layout.peer_count + 1)]):
            hosts.add_port(host_index, interfaces[host_index], fixed_ips=[{"ip_address": f"10.200.0.{1 + host_index}"}],
                           allowed_address_pairs=[{"ip_address": f"10.0.{index}.0/24",
                                                   "mac_address": GENERATOR_MAC_ADDRESS} for index in indexes])
            run_command(f"ip link set {interfaces[host_index]} up")
        hosts.wait_until_ready()
        yield EthernetTestbed(hosts.testbed.directory, layout.list_ethernet_hosts(interfaces), layout,
                              lambda: hosts.underlay.machines[0].get_process_id("switch-0"), open_rate=30_000,
                              policy=hosts.testbed)


@contextmanager
def connect_ethernet_guests(worker_count: int, pair_count: int, is_cached: bool) -> Iterator[list[GuestPair]]:
    with ExitStack() as stack:
        def attach_guest(host_index: int) -> Guest:
            namespace = add_namespace(stack)
            port = hosts.add_port(host_index, f"eth0 netns {namespace.name}")
            return configure_guest(namespace, port["fixed_ips"][0]["ip_address"], prefix_length=8)

        hosts = EthernetHosts(stack, worker_count, is_cached)
        pairs = [(attach_guest(0), attach_guest(1)) for _ in range(pair_count)]
        hosts.wait_until_ready()
        yield pairs
