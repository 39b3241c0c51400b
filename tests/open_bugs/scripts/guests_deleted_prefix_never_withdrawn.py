"""A network is renumbered: it gets a second SLAAC subnet, and the first is deleted. A guest then pings a routed peer.

--control keeps the first subnet.
"""

import time

from harness.guests import IS_CONTROL, create_guest, get_port, log, poll_until, run_repro, start_cluster
from support.ethernet import count_drops
from support.vm import Tenant
from support.waiting import wait_until


def check():
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    api, group = tenant.api, tenant.create_open_security_group()
    network_id = api.create_resource("network", name="renumbered")["id"]
    router_path = f"/v2.0/routers/{api.create_resource('router', name='router')['id']}"

    def add_routed_subnet(cidr):
        subnet_id = api.create_resource(
            "subnet", network_id=network_id, ip_version=6, cidr=cidr, ipv6_address_mode="slaac", ipv6_ra_mode="slaac"
        )["id"]
        api.call("PUT", f"{router_path}/add_router_interface", {"subnet_id": subnet_id})
        api.wait_until_enforced()
        return subnet_id

    api.call("PUT", f"{router_path}/add_router_interface", {"subnet_id": tenant.subnet6_id})
    old_subnet_id = add_routed_subnet("fd00:1::/64")
    guest = create_guest(tenant, 0, [group], configures=False, network_id=network_id)
    server = create_guest(tenant, 1, [group])
    server.configure_ipv6()
    wait_until(lambda: guest.can_ping(server.address6), "the peer answers")
    add_routed_subnet("fd99:2::/64")
    wait_until(lambda: "fd99:2:" in guest.run("ip", "-6", "address").stdout, "the guest has its new address")
    if not IS_CONTROL:
        api.call("PUT", f"{router_path}/remove_router_interface", {"subnet_id": old_subnet_id})
        api.delete_resource("subnet", old_subnet_id)
        api.wait_until_enforced()
    time.sleep(2)
    if poll_until(lambda: guest.can_ping(server.address6), 10):
        return None
    log("fixed IPs:", [each["ip_address"] for each in get_port(cluster, guest.id)["fixed_ips"]])
    log(guest.run("ip", "-6", "address", "show", "scope", "global").stdout)
    source = guest.run("ip", "route", "get", server.address6).stdout.split(" src ")[1].split()[0]
    return (
        f"expected the guest to stop using the deleted prefix within a second; 12 s later it still sends from "
        f"{source}, and {count_drops(tenant, 0, 'spoofed_source'):.0f} packets were dropped as spoofed_source"
    )


run_repro(check)
