"""Two VMs share a virtual IP that has a floating IP. The second claims it while the first has TCP connections.

One connection is from the outside, and one from a VM of the network. --control omits the claim.
"""

import socket

from harness.traffic import (
    IS_CONTROL,
    OUTSIDE_ADDRESS,
    Outside,
    attach_vm,
    claim_address,
    get_drop_counts,
    is_stream_flowing,
    log,
    run_repro,
    start_cluster,
)
from support.vm import Tenant


def check(_):
    cluster = start_cluster(4, "--gateways", 1)
    tenant = Tenant(cluster)
    outside = Outside(tenant)
    group_id = tenant.create_open_security_group()
    reservation = tenant.api.create_resource(
        "port", network_id=tenant.network_id, fixed_ips=[{"subnet_id": tenant.subnet_id}]
    )
    address = reservation["fixed_ips"][0]["ip_address"]
    owners = [attach_vm(tenant, index, group_id, allowed_address_pairs=[{"ip_address": address}]) for index in range(2)]
    for owner in owners:
        owner.run_ip(f"address add {address}/32 dev {owner.device}")
    inside = attach_vm(tenant, 2, group_id)
    public_address = outside.create_floating_ip(reservation["id"])
    claim_address(tenant, owners[0].id, address)
    outside.wait_for_gateways()
    listeners = [owner.listen_tcp(address, 443) for owner in owners]
    streams = {}
    for name, host, source, destination in (
        ("internal", inside, inside.address, address),
        ("external", outside, OUTSIDE_ADDRESS, public_address),
    ):
        client = host.bind_socket(socket.SOCK_STREAM, source)
        client.connect((destination, 443))
        streams[name] = client, listeners[0].accept()[0]
        assert is_stream_flowing(*streams[name])
    if not IS_CONTROL:
        claim_address(tenant, owners[1].id, address)
    assert is_stream_flowing(*streams["internal"]), "the internal connection did not stay with its owner"
    is_flowing = is_stream_flowing(*streams["external"], timeout_s=15)
    log("drops:", get_drop_counts(tenant))
    return not is_flowing, (
        "expected both connections to stay with the owner of their handshake; the internal one did, "
        f"and the external one {'did too' if is_flowing else 'passed nothing for 15 s'}"
    )


run_repro(check)
