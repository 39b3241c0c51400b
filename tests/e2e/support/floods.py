"""Floods of one tenant beside another's flow."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.vm import Tenant
from support.waiting import wait_until


def open_flow(tenant: Tenant) -> Connection:
    group_id = tenant.create_open_security_group()
    return Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id]), "udp").open()


def create_interleaved_ports(tenants: list[Tenant], port_count: int = 2400, gap_size: int = 0) -> list[int]:
    """Gives each entry of `tenants` `port_count` ports on host-0, and returns the port numbers of the first.

    After each round over `tenants`, a further tenant's unbound ports use up `gap_size` port numbers.
    """
    cluster = tenants[0].cluster
    bindings = [(tenant, "host-0") for tenant in tenants]
    if gap_size:
        bindings += [(Tenant(cluster), "")] * gap_size
    ports = []
    for _ in range(port_count // 400):
        ports += cluster.admin.call("POST", "/v2.0/ports?fields=binding:vif_details", {"ports": [
            {"project_id": owner.api.project_id, "network_id": owner.network_id, "security_groups": [],
             "binding:host_id": host_id} for owner, host_id in bindings] * 400})["ports"]
    wait_until(lambda: cluster.fetch_metrics("switch-0")["epochwall_switch_applied_epoch"] >= cluster.admin.last_epoch,
               "switch-0 has every port")
    cluster.wait_until_switches_recovered()
    return [int(port["binding:vif_details"]["port_number"]) for port in ports[::len(bindings)]]


def receive_backlog(flow: Connection, send_packet: Callable[[bytes], None]) -> set[bytes]:
    """Return what reaches the server until a further packet does, which follows all that the switches had queued."""
    marker_packet = flow.build_packet(from_client=True)
    packets: set[bytes] = set()

    def try_send_marker() -> bool:
        send_packet(marker_packet)
        packets.update(packet.data for packet in flow.server.receive_all())
        return marker_packet in packets

    wait_until(try_send_marker, "a packet behind the backlog arrives")
    return packets


def is_isolated_after_a_first_flood(cluster: Cluster, send_batch: Callable[[bytes], None], victim: Connection) -> bool:
    """`send_batch` sends 40 packets of the flood, and the given one of `victim`. A pause stands for an overload."""
    for _ in range(2):
        filler_packet, last_packet = (victim.build_packet(from_client=True) for _ in range(2))
        with cluster.keep_paused("switch-0"):
            for _ in range(1000):  # More than the largest receive buffer holds.
                send_batch(filler_packet)
            send_batch(last_packet)
        received_packets = receive_backlog(victim, send_batch)
    return last_packet in received_packets
