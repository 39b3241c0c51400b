"""Outbound packets that waited at a paused or killed gateway leave after later packets of their connection."""

import contextlib
import socket
import sys
import threading
import time

from harness.histories import run_scenario
from support.namespace_vm import Namespace
from support.network import enter_namespace
from support.packets import build_udp
from support.routers import Router
from support.vm import Tenant, enlarge_receive_buffer
from support.waiting import wait_until

PEER = ("198.51.100.1", 5000)
FLOW_COUNT = 16


def check_order(cluster, network, is_control):
    with contextlib.closing(Namespace()) as outside:
        outside.run("ip", "link", "set", "lo", "up")
        outside.run("ip", "address", "add", f"{PEER[0]}/32", "dev", "lo")
        for name in cluster.get_node_names("gateway"):
            cluster.run_command("gateway", "attach", name, "--netns", outside.name)
        public_id = cluster.admin.create_resource("network", **{"router:external": True})["id"]
        cluster.admin.create_resource("subnet", network_id=public_id, ip_version=4, cidr="203.0.113.0/24")
        tenant = Tenant(cluster)
        tenant.api.update_resource("router", Router(tenant).id, external_gateway_info={"network_id": public_id})
        vms = [tenant.create_vm(index % 4, [tenant.create_security_group()]) for index in range(FLOW_COUNT)]
        with enter_namespace(outside.name):
            peer = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        enlarge_receive_buffer(peer)
        peer.bind(PEER)
        peer.settimeout(1)
        arrivals = []

        def receive_datagrams():
            with contextlib.suppress(TimeoutError):
                while True:
                    arrivals.append(tuple(map(int, peer.recv(100).split())))

        def send_datagrams():
            for sequence in range(400):
                for index, vm in enumerate(vms):
                    vm.send(build_udp(vm.address, PEER[0], 40000 + index, PEER[1], b"%d %d" % (index, sequence)))
                time.sleep(0.01)

        threads = [threading.Thread(target=target) for target in (receive_datagrams, send_datagrams)]
        for thread in threads:
            thread.start()
        wait_until(lambda: len(arrivals) > 50 * FLOW_COUNT, "the flows pass")
        if "--kill" in sys.argv:
            cluster.kill_nodes("gateway-0")
            time.sleep(0.7)
            cluster.start_nodes("gateway-0")
        elif not is_control:
            with cluster.keep_paused("gateway-0"):
                time.sleep(0.7)
        for thread in threads:
            thread.join()
        peer.close()
        highest, late_count = {}, 0
        for index, sequence in arrivals:
            late_count += sequence < highest.get(index, 0)
            highest[index] = max(sequence, highest.get(index, 0))
        print(f"{len(arrivals)} of {400 * FLOW_COUNT} datagrams arrived")
        return [f"{late_count} datagrams arrived after later ones of their flow"] if late_count else []


run_scenario(check_order, "each flow in order", "--hosts", 4, "--gateways", 2)
