"""A TCP 5-tuple with a fixed source port, as NFS uses, is reused after a virtual IP has changed its owner.

An owner with a connection fails, and its successor connects from the same port.
Every VM is the kernel's own stack. With --control the last connection has another source port. --previous runs 0.3.0.
"""

import os
import socket
import sys
import time
from contextlib import suppress

from harness.traffic import (
    IS_CONTROL,
    attach_vm,
    claim_address,
    get_drop_counts,
    is_stream_flowing,
    log,
    run_repro,
    start_cluster,
)
from support.vm import Tenant

CLIENT_PORT, SERVER_PORT = 700, 2049
TIMEOUT_SECONDS = float(os.environ.get("TIMEOUT_SECONDS", 15))


def check(_):
    uses_previous_release = "--previous" in sys.argv
    cluster = start_cluster(3, release="0.3.0" if uses_previous_release else None)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    peer, last_port = attach_vm(tenant, 2, group_id), CLIENT_PORT + IS_CONTROL

    def attach_owners(address):
        """The first, as the older port, is the active owner."""
        owners = [
            attach_vm(tenant, index, group_id, allowed_address_pairs=[{"ip_address": address}]) for index in range(2)
        ]
        for owner in owners:
            owner.run_ip(f"address add {address}/32 dev {owner.device}")
        cluster.wait_until_switches_recovered()
        return owners

    def open_stream(host, address, port, listener):
        """Returns both sockets, or None after TIMEOUT_SECONDS."""
        client = host.bind_socket(socket.SOCK_STREAM, address, port, TIMEOUT_SECONDS)
        with suppress(TimeoutError):
            client.connect(listener.getsockname())
            stream = client, listener.accept()[0]
            assert is_stream_flowing(*stream)
            time.sleep(0.5)
            return stream

    owners = attach_owners("10.0.9.2")
    listener = peer.listen_tcp(peer.address, SERVER_PORT)
    old_stream = open_stream(owners[0], "10.0.9.2", CLIENT_PORT, listener)
    assert old_stream
    owners[0].run_ip(f"link set {owners[0].device} down")
    if not uses_previous_release:
        claim_address(tenant, owners[1].id, "10.0.9.2")
    new_stream = open_stream(owners[1], "10.0.9.2", last_port, listener)
    log("drops:", get_drop_counts(tenant))
    return not new_stream, f"expected the allowed connection to open within {TIMEOUT_SECONDS} s"


run_repro(check)
