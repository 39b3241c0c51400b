"""ECN through the tunnel (RFC 6040). The test replaces the peer switch and the underlay."""

import socket
from collections.abc import Callable

from support.cluster import Cluster
from support.packets import SYN, build_tcp, insert_checksum
from support.tunnel import build_opening_datagram, parse_tenant_number, read_tunnel_address
from support.vm import UDP_SEGMENT, Tenant
from support.waiting import DEFAULT_TIMEOUT

NOT_ECT, ECT_1, ECT_0, CE = range(4)
# The RFC's figure 4: for each outer field, the results for the four inner ones.
DECAPSULATED: dict[int, list[int | None]] = {
    NOT_ECT: [NOT_ECT, ECT_1, ECT_0, CE], ECT_0: [NOT_ECT, ECT_1, ECT_0, CE],
    ECT_1: [NOT_ECT, ECT_1, ECT_1, CE], CE: [None, CE, CE, CE]}


def build_syn(source: str, destination: str, src_port: int, ecn: int) -> bytes:
    """The packet has a DSCP too."""
    packet, traffic_class = build_tcp(source, destination, src_port, 80, SYN), 0x04 | ecn
    if packet[0] >> 4 == 6:
        return packet[:1] + bytes([traffic_class << 4]) + packet[2:]
    header = packet[:1] + bytes([traffic_class]) + packet[2:10] + bytes(2) + packet[12:20]
    return insert_checksum(header, 10) + packet[20:]


def test_ecn_is_copied_to_the_outer_header_and_marks_reach_the_vm(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group = tenant.create_open_security_group()
    local, remote = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    cluster.run_command("node", "stop", "switch-1")
    switch_address, peer_address = (read_tunnel_address(cluster, name) for name in cluster.get_node_names("switch"))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as peer:
        peer.bind(peer_address)
        peer.settimeout(DEFAULT_TIMEOUT)
        peer.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        for addresses in ((local.address, remote.address), (local.address6, remote.address6)):
            for ecn in range(4):
                local.send(build_syn(*addresses, 1000 + ecn, ecn))
                tenant_number = None
                while tenant_number is None:
                    datagram, control_data, _, _ = peer.recvmsg(2000, 100)
                    tenant_number = parse_tenant_number(datagram)
                assert control_data == [(socket.IPPROTO_IP, socket.IP_TOS, bytes([ecn]))]

        assert tenant_number is not None
        for outer, results in DECAPSULATED.items():
            datagrams = [build_opening_datagram(
                cluster, (peer_address, switch_address), remote.port["epoch"],
                (remote.port_number, local.port_number), local.port["epoch"], tenant_number,
                build_syn(remote.address, local.address, 2000 + inner, inner))
                for inner in range(4)]
            peer.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, outer)
            peer.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(datagrams[0]))
            peer.sendto(b"".join(datagrams), switch_address)
            assert [packet.data for packet in local.receive_all()] == [
                build_syn(remote.address, local.address, 2000 + inner, result)
                for inner, result in enumerate(results) if result is not None]
    assert cluster.fetch_metrics("switch-0")['epochwall_switch_drops_total{reason="congestion_mark"}'] == 1
