"""The VM that has claimed a shared IPv6 address dies. Another owner boots with that address configured.

--control lets the first VM be the active owner by its age, without a claim.
"""

import time

from harness.guests import IS_CONTROL, create_guest, poll_until, run_repro, start_cluster
from support.ethernet import run_ip
from support.vm import Tenant
from support.waiting import wait_until

ADDRESS = "fd00::200"


def check():
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client = create_guest(tenant, 0, [group])
    client.configure_ipv6()
    first, second = (
        create_guest(tenant, index, [group], allowed_address_pairs=[{"ip_address": ADDRESS}]) for index in (1, 2)
    )
    second.run("ip", "link", "set", "eth0", "down")
    first.run("ip", "address", "add", f"{ADDRESS}/64", "dev", "eth0", "nodad")
    if not IS_CONTROL:
        tenant.api.call("PUT", f"/v2.0/ports/{first.id}/claim_addresses", {"addresses": [ADDRESS]})
    wait_until(lambda: client.can_ping(ADDRESS), "the first VM answers")
    run_ip("link", "delete", first.host_device)

    # The first two are Linux's defaults. The third announces an address once its detection has ended.
    second.run(
        "sysctl",
        "-q",
        *(
            f"net.ipv6.conf.eth0.{setting}"
            for setting in ("accept_dad=1", "router_solicitation_delay=1", "ndisc_notify=1")
        ),
    )
    time.sleep(2)
    second.run("sh", "-c", f"ip link set eth0 up && ip address add {ADDRESS}/64 dev eth0")
    if poll_until(lambda: client.can_ping(ADDRESS), 10):
        return None
    state = second.run("ip", "-o", "address", "show", "to", ADDRESS).stdout.partition("scope global")[2].split("\\")[0]
    return (
        f"expected the only VM with {ADDRESS} to claim it; 10 s later it is unreachable, and is '{state.strip()}' "
        "in the guest"
    )


run_repro(check)
