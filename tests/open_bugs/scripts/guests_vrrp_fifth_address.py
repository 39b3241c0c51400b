"""One VRRP instance has five addresses. Four are for another interface, and the fifth is the ports' shared address.

--control lists the shared address first.
"""

import time

from harness.guests import IS_CONTROL, create_guest, run_repro, start_cluster
from harness.keepalived_steps import has_address, start_keepalived
from support.ethernet import count_drops
from support.vm import Tenant
from support.waiting import wait_until

VIRTUAL_IP = "10.0.200.1"


def check():
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    master, standby = (
        create_guest(tenant, index, [group], allowed_address_pairs=[{"ip_address": VIRTUAL_IP}]) for index in (0, 1)
    )
    addresses = [f"192.0.2.{index} dev lo" for index in range(1, 5)]
    addresses.insert(0 if IS_CONTROL else 4, VIRTUAL_IP)
    start_keepalived(cluster, master, "\n".join(addresses), 150)
    start_keepalived(cluster, standby, "\n".join(addresses), 100)
    wait_until(lambda: has_address(master, VIRTUAL_IP), "the master has the address")
    time.sleep(8)
    if has_address(standby, VIRTUAL_IP):
        return (
            f"expected one master; after 8 s both guests have the address, and "
            f"{count_drops(tenant, 0, 'no_route'):.0f} advertisements were dropped as no_route"
        )


run_repro(check)
