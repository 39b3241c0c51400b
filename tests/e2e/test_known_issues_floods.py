"""Known issues of the isolation between tenants' receive queues."""

from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.vm import Tenant


@known_issue
def test_flood_that_begins_during_a_pause_costs_a_neighbour_no_packet(tenant: Tenant) -> None:
    flood, victim = (Connection(owner.create_vm(0, [group]), owner.create_vm(1, [group]), "udp").open()
                     for owner in (tenant, Tenant(tenant.cluster)) for group in [owner.create_open_security_group()])
    flood_packet, victim_packet = (flow.build_packet(from_client=True, payload=bytes(1300)) for flow in (flood, victim))
    with tenant.cluster.keep_paused("switch-0"):
        for _ in range(30_000):  # More than the largest receive buffer holds.
            flood.client.send(flood_packet)
        victim.client.send(victim_packet)
    check_promise(victim.server.is_received(victim_packet, 2), "the neighbour's packet was lost")
