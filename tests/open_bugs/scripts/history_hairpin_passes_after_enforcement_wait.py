"""Packets between two projects' floating IPs are delivered after the wait for their denial has returned.

--control does not pause the receiver's switch.
"""

import contextlib
import socket
import time

from harness.histories import run_scenario
from support.namespace_vm import Namespace
from support.packets import build_udp
from support.routers import Router
from support.vm import Tenant

PACKET_COUNT = 50


@contextlib.contextmanager
def attach_outside(cluster):
    """Yield a tenant with a router, a function that gives a VM a floating IP, and the outside's namespace."""
    with contextlib.closing(Namespace()) as outside:
        outside.run("ip", "link", "set", "lo", "up")
        cluster.run_command("gateway", "attach", "gateway-0", "--netns", outside.name)
        public_id = cluster.admin.create_resource("network", **{"router:external": True})["id"]
        cluster.admin.create_resource("subnet", network_id=public_id, ip_version=4, cidr="203.0.113.0/24")
        tenant = Tenant(cluster)
        tenant.api.update_resource("router", Router(tenant).id, external_gateway_info={"network_id": public_id})
        yield tenant, lambda vm: tenant.api.create_resource(
            "floatingip", floating_network_id=public_id, port_id=vm.id)["floating_ip_address"], outside


def check_enforcement(cluster, network, is_control):
    with attach_outside(cluster) as (tenant, add_floating_ip, _):
        public_id = tenant.api.call("GET", "/v2.0/networks?router:external=true")["networks"][0]["id"]
        group_id = tenant.create_open_security_group()
        server = tenant.create_vm(1, [group_id])
        address = add_floating_ip(server)
        other = Tenant(cluster)
        other.api.update_resource("router", Router(other).id, external_gateway_info={"network_id": public_id})
        client = other.create_vm(0, [other.create_security_group("client")])
        other.api.create_resource("floatingip", floating_network_id=public_id, port_id=client.id)
        other.api.wait_until_enforced()
        cluster.wait_until_switches_recovered()
        client.send(build_udp(client.address, address, 20000, 53))
        reply = build_udp(server.address, socket.inet_ntoa(server.receive().data[12:16]), 53, 20000, b"reply")
        server.send(reply)
        assert client.receive()
        time.sleep(2)
        if not is_control:
            cluster.pause_nodes("switch-0")
        for _ in range(PACKET_COUNT):
            server.send(reply)
        time.sleep(0.1)
        tenant.create_rule(group_id, protocol="udp", dst_port=53, action="deny", priority=0)
        print("the wait returned:", tenant.api.wait_until_enforced())
        client.receive_all(0.5)
        if not is_control:
            cluster.resume_nodes("switch-0")
        count = len(client.receive_all(2))
        server.send(reply)
        assert not client.receive_all(1), "the connection is not denied"
        return [f"{count} of {PACKET_COUNT} packets were delivered over 0.5 s after the wait"] * bool(count)


run_scenario(check_enforcement, "no packet of a denied connection after the wait", "--hosts", 5, "--gateways", 1)
