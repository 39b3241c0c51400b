"""A port gets an address pair with its own fixed IP and a second MAC address, while its guest uses the port's.

--control gives the pair another IP address.
"""

import time

from harness.guests import IS_CONTROL, create_guest, get_port, log, run_repro, start_cluster
from support.namespace_vm import Stream
from support.vm import Tenant

VIRTUAL_MAC_ADDRESS = "00:00:5e:00:01:33"


def check():
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    client, server = create_guest(tenant, 0, [group]), create_guest(tenant, 1, [group])
    stream = Stream(client, server)
    stream.wait_for_more(100_000)
    pair = {"ip_address": "10.0.9.9" if IS_CONTROL else server.address, "mac_address": VIRTUAL_MAC_ADDRESS}
    response = tenant.api.request("PUT", f"/v2.0/ports/{server.id}", {"port": {"allowed_address_pairs": [pair]}})
    if response.status in (400, 409):
        return log("the pair was refused:", response.body)
    assert response.status == 200, response.body
    tenant.api.wait_until_enforced()
    time.sleep(1)
    start_count = stream.get_progress()[1]
    time.sleep(3)
    byte_count = stream.get_progress()[1] - start_count
    is_reachable = client.can_ping(server.address, 2)
    client.run("ip", "neighbor", "flush", "all")
    client.can_ping(server.address)
    log("ARP answer:", client.get_neighbor(server.address), "port's MAC address:", server.mac_address)
    log("status:", get_port(cluster, server.id)["status"])
    if byte_count == 0 or not is_reachable:
        return (
            f"expected an added address pair to cut nothing; the established stream carried {byte_count} bytes in "
            f"3 s, and ping was answered: {is_reachable}"
        )


run_repro(check)
