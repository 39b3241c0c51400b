"""A jump host's port gets the address pairs 0.0.0.0/1 and 128.0.0.0/1.

--control gives it the same addresses as one pair, 0.0.0.0/0.
"""

from harness.public_reports import IS_CONTROL, attach_guest, connect_outside, run_repro, start_cluster
from support.outside import OUTSIDE_ADDRESS
from support.vm import Tenant

PREFIXES = ["0.0.0.0/0"] if IS_CONTROL else ["0.0.0.0/1", "128.0.0.0/1"]


def check():
    cluster = start_cluster("--hosts", 3, "--gateways", 1)
    outside, tenant = connect_outside(cluster), Tenant(cluster)
    outside.create_router(tenant, enables_snat=True)
    groups = [tenant.create_open_security_group()]
    jump_host, server, client = (attach_guest(tenant, index, groups) for index in range(3))
    jump_address, server_address = (
        outside.create_floating_ip(tenant, guest.id)["floating_ip_address"] for guest in (jump_host, server)
    )
    paths = {
        "outside to jump host": (outside, jump_address),
        "jump host to outside": (jump_host, OUTSIDE_ADDRESS),
        "outside to another VM": (outside, server_address),
        "another VM to outside": (client, OUTSIDE_ADDRESS),
    }

    def list_broken_paths():
        return [
            name
            for name, (source, address) in paths.items()
            if source.run("ping", "-c", 1, "-W", 1, address, check=False).returncode
        ]

    assert not list_broken_paths()
    response = tenant.api.request(
        "PUT",
        f"/v2.0/ports/{jump_host.id}",
        {"port": {"allowed_address_pairs": [{"ip_address": prefix} for prefix in PREFIXES]}},
    )
    assert response.status in (200, 400, 409), response.body
    tenant.api.wait_until_enforced()
    if broken_paths := list_broken_paths():
        return f"expected external traffic to continue, as with 0.0.0.0/0, or a refusal; these failed: {broken_paths}"


run_repro(check)
