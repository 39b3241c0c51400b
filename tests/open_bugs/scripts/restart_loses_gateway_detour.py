"""A planned restart loses the inbound packets of a host that a gateway reaches through a detour.

--node NAME selects the restarted node (default gateway-0). --one-way cuts only the gateway's packets to the host.
--control keeps the cut and omits the restart. --no-cut keeps the restart and omits the cut.
--kill replaces the planned restart by SIGKILL and a start 0.4 s later.
"""

import contextlib
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.scenario import get_drop_counts, run_scenario
from support.namespace_vm import Namespace
from support.network import enter_namespace
from support.routers import Router
from support.vm import Tenant

PEER = ("198.51.100.1", 53)
NODE = sys.argv[sys.argv.index("--node") + 1] if "--node" in sys.argv else "gateway-0"


def attach_peer(cluster, stack, gateway):
    """Return a socket of PEER in the external namespace of `gateway`."""
    outside = stack.enter_context(contextlib.closing(Namespace()))
    outside.run("ip", "link", "set", "lo", "up")
    outside.run("ip", "address", "add", f"{PEER[0]}/32", "dev", "lo")
    cluster.run_command("gateway", "attach", gateway, "--netns", outside.name)
    with enter_namespace(outside.name):
        peer = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    peer.bind(PEER)
    return peer


def check_stream(cluster, network, is_control):
    with contextlib.ExitStack() as stack:
        peers = [attach_peer(cluster, stack, f"gateway-{index}") for index in range(2)]
        public_id = cluster.admin.create_resource("network", **{"router:external": True})["id"]
        cluster.admin.create_resource("subnet", network_id=public_id, ip_version=4, cidr="203.0.113.0/24")
        tenant = Tenant(cluster)
        tenant.api.update_resource("router", Router(tenant).id, external_gateway_info={"network_id": public_id})
        group_id = tenant.create_open_security_group()
        client, neighbor = (tenant.create_vm(index, [group_id]) for index in range(2))
        address, _ = (tenant.api.create_resource("floatingip", floating_network_id=public_id,
                                                 port_id=vm.id)["floating_ip_address"] for vm in (client, neighbor))
        tenant.api.wait_until_enforced()
        cluster.wait_until_switches_recovered()
        time.sleep(2)
        if "--no-cut" not in sys.argv:
            network.cut_links(cluster, ["gateway-0"], ["switch-0"], one_way="--one-way" in sys.argv)
        time.sleep(2)
        received, send_times = set(), []
        client.socket.settimeout(2)

        def receive_datagrams():
            with contextlib.suppress(TimeoutError):
                while True:
                    received.add(int.from_bytes(client.socket.recv(200)[-4:], "big"))

        def restart_node():
            for _ in range(3):
                time.sleep(1.5)
                if "--kill" in sys.argv and not is_control:
                    cluster.kill_nodes(NODE)
                    time.sleep(0.4)
                    cluster.start_nodes(NODE)
                elif not is_control:
                    cluster.run_command("node", "restart", NODE)
            time.sleep(1.5)

        with ThreadPoolExecutor(2) as executor:
            executor.submit(receive_datagrams)
            restarts = executor.submit(restart_node)
            while not restarts.done():
                with contextlib.suppress(OSError):  # The route may be withdrawn.
                    peers[0].sendto(len(send_times).to_bytes(4, "big"), (address, 5000))
                    send_times.append(time.monotonic())
                time.sleep(0.002)
            restarts.result()
        lost = sorted(set(range(len(send_times))) - received)
        starts = [index for index in lost if index - 1 not in lost]
        ends = [index for index in lost if index + 1 not in lost]
        gaps_ms = [round(1000 * (send_times[end] - send_times[start])) for start, end in zip(starts, ends)]
        return not lost, (f"{len(lost)} of {len(send_times)} datagrams were lost, in gaps of {gaps_ms} ms; "
                          f"drops: {get_drop_counts(tenant)}")


run_scenario(check_stream, "--hosts", 4, "--gateways", 2)
