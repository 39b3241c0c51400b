"""BusyBox's udhcpc, which announces a maximum message size of 576, asks for a lease in a subnet with 48 host routes.

--control uses 20 routes.
"""

from harness.guests import IS_CONTROL, create_guest, log, run_repro, start_cluster
from support.vm import Tenant

ROUTE_COUNT = 20 if IS_CONTROL else 48


def check():
    cluster = start_cluster(1)
    tenant = Tenant(cluster)
    routes = [{"destination": f"192.168.{index}.0/24", "nexthop": "10.0.0.200"} for index in range(ROUTE_COUNT)]
    response = tenant.api.request("PUT", f"/v2.0/subnets/{tenant.subnet_id}", {"subnet": {"host_routes": routes}})
    if response.status == 400:
        return log("the routes were refused:", response.body)
    assert response.status == 200, response.body
    guest = create_guest(tenant, 0, [tenant.create_open_security_group()], configures=False)
    # It does not request option 121.
    result = guest.run("busybox", "udhcpc", "-i", "eth0", "-fnq", "-t", 5, "-T", 1, "-s", "/bin/true", check=False)
    log("dhclient gets", guest.run_dhclient()["new_ip_address"])
    if result.returncode != 0:
        return f"expected a lease in a subnet with {ROUTE_COUNT} host routes; got '{result.stderr.splitlines()[-1]}'"


run_repro(check)
