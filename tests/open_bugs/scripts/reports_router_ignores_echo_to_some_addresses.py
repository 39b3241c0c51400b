"""A guest pings its router's external address, and the IPv6 default gateway that the router advertisement named.

--control pings the addresses of the router's interfaces.
"""

from harness.public_reports import IS_CONTROL, attach_guest, connect_outside, run_repro, start_cluster
from support.outside import OUTSIDE_ADDRESS
from support.vm import Tenant
from support.waiting import wait_until


def check():
    cluster = start_cluster("--hosts", 3, "--gateways", 1)
    outside, tenant = connect_outside(cluster), Tenant(cluster)
    router = tenant.api.get_resource("router", outside.create_router(tenant, enables_snat=True).id)
    guest = attach_guest(tenant, 0, [tenant.create_open_security_group()])
    route = wait_until(lambda: guest.run("ip", "-6", "route", "show", "default").stdout, "a default route exists")
    addresses = [router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"], f"{route.split()[2]}%eth0"]
    if IS_CONTROL:
        addresses = [
            tenant.api.get_resource("subnet", subnet_id)["gateway_ip"]
            for subnet_id in (tenant.subnet_id, tenant.subnet6_id)
        ]
    assert guest.can_ping(OUTSIDE_ADDRESS, 2)
    silent_addresses = [address for address in addresses if not guest.can_ping(address, 2)]
    print(*cluster.run_command("drops", token=tenant.api.token).stdout.splitlines()[-2:], sep="\n")
    if silent_addresses:
        return f"expected an echo reply from each address of the router; got none from {silent_addresses}"


run_repro(check)
