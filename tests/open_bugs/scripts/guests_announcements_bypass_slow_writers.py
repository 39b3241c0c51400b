"""Three veth guests with a slow IPv6 firewall bring their links up, on a network with 256 claimed addresses.

Another project has a flow on that host. --control gives the guests no firewall.
"""

import time

from harness.flows import DelayRecord
from harness.guests import IS_CONTROL, create_guest, run_repro, start_cluster
from support.ethernet import create_bound_port
from support.vm import Tenant

ADDRESS_COUNT = 256
SLOW_GUEST_COUNT = 3
MAX_DELAY_S = 1.0
# Each packet passes 600,000 rules, as in tests/e2e/devices/test_slow_vm.py.
SLOW_RULESET = f"""table ip6 vm {{
    chain blocklist {{ {"".join(f"ip6 saddr 2001:db8::{index} drop; " for index in range(100))} }}
    chain services {{ {"jump blocklist; " * 100} }}
    chain input {{ type filter hook input priority 0; {"jump services; " * 60} }}
}}"""


def check():
    cluster = start_cluster(3, "--workers", 1)
    neighbor, tenant = Tenant(cluster), Tenant(cluster)
    group = neighbor.create_open_security_group()
    first, second = (create_guest(neighbor, index, [group]) for index in (0, 1))
    owners = [create_bound_port(tenant, 2, [], allowed_address_pairs=[{"ip_address": "fd00:5::/64"}]) for _ in range(2)]
    addresses = [f"fd00:5::{index + 1:x}" for index in range(ADDRESS_COUNT)]
    tenant.api.call("PUT", f"/v2.0/ports/{owners[1]['id']}/claim_addresses", {"addresses": addresses})
    slow_guests = [create_guest(tenant, 0, [], configures=False) for _ in range(SLOW_GUEST_COUNT)]
    for slow_guest in slow_guests:
        slow_guest.run("ip", "link", "set", "eth0", "down")
        if not IS_CONTROL:
            slow_guest.run("nft", SLOW_RULESET)
    time.sleep(2)
    record = DelayRecord(first, second)
    time.sleep(0.5)
    for slow_guest in slow_guests:
        slow_guest.run("ip", "link", "set", "eth0", "up")
    time.sleep(10)
    lost_count, delay_s = record.finish()
    if lost_count or delay_s > MAX_DELAY_S:
        return (
            f"expected a slow firewall to delay another project by at most three writes; its flow was delayed by "
            f"up to {delay_s:.2f} s, and lost {lost_count} datagrams"
        )


run_repro(check)
