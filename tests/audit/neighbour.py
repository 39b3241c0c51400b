"""A tenant that fills the tables of hosts 0 and 1, or floods them. Its packets are neither recorded nor judged."""
import itertools
import socket
import struct
import time

from .plan import NEIGHBOUR_ADDRESSES, UDP, Plan, get_neighbour_link_address

UDP_SEGMENT = 103
BATCH_SIZE = 50
# A port number, an IPv4 header and a UDP header, without checksums.
FRAME_FORMAT = struct.Struct("!Q" + "BxH4xBB2x4s4s" + "HHH2x")


def run_neighbour(plan: Plan, vm_links: dict[int, tuple[str, int]], port_numbers: dict[str, int]) -> None:
    """Host 0's VM sends on each of its flows in turn. Host 1's never reads its socket."""
    links = {host: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for host in vm_links.keys() & {0, 1}}
    for host, link in links.items():
        link.bind(get_neighbour_link_address(host))
    parameters = plan.parameters
    if 0 in links:
        links[0].setsockopt(socket.SOL_UDP, UDP_SEGMENT, FRAME_FORMAT.size)
        header = (port_numbers[plan.make_id("neighbour", 0)], 0x45, 28, 64, UDP,
                  *map(socket.inet_aton, NEIGHBOUR_ADDRESSES))
        batches = (b"".join(FRAME_FORMAT.pack(*header, 1 + index % 60000, 1 + index // 60000, 8)
                            for index in range(first, first + BATCH_SIZE))
                   for first in range(0, parameters.neighbour_flow_count, BATCH_SIZE))
        start_time, duration = time.monotonic(), plan.end_time - time.time()
        for batch_index, batch in enumerate(itertools.cycle(batches)):
            if (elapsed := time.monotonic() - start_time) > duration:
                return
            if (delay := batch_index * BATCH_SIZE / parameters.neighbour_packet_rate - elapsed) > 0:
                time.sleep(delay)
            links[0].sendto(batch, vm_links[0])
    time.sleep(max(0.0, plan.end_time - time.time()))
