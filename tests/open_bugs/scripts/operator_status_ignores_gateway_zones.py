"""Reads the zones of `status` while the only gateway is in zone-0, and then kills that zone.

--control has a second gateway in zone-1.
"""

import time

from harness.deployments import IS_CONTROL, create_root_directory, poll_until, run_logged, run_repro, start_cluster
from support.namespace_vm import Namespace
from support.outside import OUTSIDE_ADDRESS
from support.routers import Router
from support.vm import Tenant


def check():
    outside = Namespace()
    try:
        with create_root_directory() as root:
            cluster = start_cluster(
                root / "cluster", "--hosts", 6, "--zones", 3, "--workers", 1, "--gateways", 2 if IS_CONTROL else 1
            )
            outside.run("ip", "link", "set", "lo", "up")
            outside.run("ip", "address", "add", f"{OUTSIDE_ADDRESS}/32", "dev", "lo")
            for name in cluster.get_node_names("gateway"):
                cluster.run_command("gateway", "attach", name, "--netns", outside.name)
            network_id = cluster.admin.create_resource("network", **{"router:external": True})["id"]
            cluster.admin.create_resource("subnet", network_id=network_id, ip_version=4, cidr="203.0.113.0/24")
            tenant = Tenant(cluster)
            vm = tenant.create_vm(1, [tenant.create_open_security_group()])
            tenant.api.update_resource("router", Router(tenant).id, external_gateway_info={"network_id": network_id})
            address = tenant.api.create_resource("floatingip", floating_network_id=network_id, port_id=vm.id)[
                "floating_ip_address"
            ]

            def is_reachable():
                outside.run("ping", "-c", 1, "-W", 0.2, "-I", OUTSIDE_ADDRESS, address, check=False)
                return bool(vm.receive_all(0.1))

            assert poll_until(is_reachable, 20)
            cluster.wait_until_replicated()
            claim = "zone-0: 2 hosts; its loss can be survived"
            is_claimed = poll_until(lambda: claim in run_logged(cluster, "status", check=False).stdout, 30)
            cluster.kill_nodes(*(node["name"] for node in cluster.manifest["nodes"] if node.get("zone") == "zone-0"))
            time.sleep(3)
            if is_claimed and not poll_until(is_reachable, 10):
                return (
                    "`status` said that the loss of zone-0 can be survived; a floating IP in zone-1 is now unreachable"
                )
    finally:
        outside.close()


run_repro(check)
