"""An Ethernet guest sends unicast UDP to port 67 of an outside server, and answers a peer whose source port is 67.

--control uses port 69.
"""

from harness.public_reports import (
    IS_CONTROL,
    attach_guest,
    connect_outside,
    create_socket,
    receive_datagrams,
    run_repro,
    start_cluster,
)
from support.outside import OUTSIDE_ADDRESS
from support.vm import Tenant

PORT = 69 if IS_CONTROL else 67


def check():
    cluster = start_cluster("--hosts", 3, "--gateways", 1)
    outside, tenant = connect_outside(cluster), Tenant(cluster)
    outside.create_router(tenant, enables_snat=True)
    guest = attach_guest(tenant, 0, [tenant.create_open_security_group()])
    address = outside.create_floating_ip(tenant, guest.id)["floating_ip_address"]
    peer, server = create_socket(outside, address=(OUTSIDE_ADDRESS, PORT)), create_socket(guest, address=("", 7000))
    problems = []
    peer.sendto(b"request", (address, 7000))
    server.sendto(b"reply", server.recvfrom(100)[1])
    if not receive_datagrams(peer, 1):
        problems.append("the reply in an allowed flow was dropped")
    # A monitoring probe: a DHCPINFORM for a client of the outside server, with another hardware address.
    inform = (
        bytes.fromhex("01010600 12345678 00000000 c6336409")
        + bytes(12)
        + bytes.fromhex("02005e100001")
        + bytes(202)
        + bytes.fromhex("63825363 350108 ff")
    )
    create_socket(guest).sendto(inform, (OUTSIDE_ADDRESS, PORT))
    if not receive_datagrams(peer, 1):
        problems.append("a unicast DHCPINFORM did not reach the outside server")
    print(*cluster.run_command("drops", token=tenant.api.token).stdout.splitlines()[-2:], sep="\n")
    if problems:
        return f"expected both datagrams to arrive at port {PORT}; " + ", and ".join(problems)


run_repro(check)
