"""Live flows to an address that several ports own through allowed address pairs."""

import pytest

from support.connection import Connection
from support.vm import Tenant

VIRTUAL_ADDRESS = "10.0.200.1"


@pytest.mark.parametrize("owner_host_index", [0, 1], ids=["same_host", "two_hosts"])
@pytest.mark.parametrize("change", [{"admin_state_up": False}, {"binding:host_id": ""}, {"allowed_address_pairs": []},
                                    None], ids=["disabled", "unbound", "address_removed", "deleted"])
def test_live_udp_flow_reaches_the_standby(tenant: Tenant, owner_host_index: int,
                                           change: dict[str, object] | None) -> None:
    server_group = tenant.create_security_group(allow_egress=False)
    tenant.create_rule(server_group)
    client = tenant.create_vm(0, [tenant.create_security_group()])
    owner, standby = (tenant.create_vm(index, [server_group], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                      for index in (owner_host_index, 2))
    flow = Connection(client, owner, "udp")
    flow.addresses = client.address, VIRTUAL_ADDRESS
    flow.open()

    if change is None:
        tenant.cluster.admin.delete_resource("port", owner.id)
    else:
        tenant.cluster.admin.update_resource("port", owner.id, **change)
    tenant.cluster.admin.wait_until_enforced()
    flow.server = standby
    flow.open()
