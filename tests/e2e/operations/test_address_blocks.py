"""Local clusters that share a loopback but not /tmp, and so cannot see each other's claims."""

import socket
from collections.abc import Callable
from contextlib import ExitStack
from ipaddress import IPv4Address

from support.cluster import Cluster, lock_address_block
from support.network import PrivateNetwork

BLOCKS = [IPv4Address("127.8.0.0") + (index << 14) for index in range(960)]


def test_new_cluster_avoids_blocks_that_are_locked_or_have_sockets(private_network: PrivateNetwork,
                                                                   start_cluster: Callable[..., Cluster]) -> None:
    unused_blocks = BLOCKS[::120]
    with ExitStack() as stack:
        for index, block in enumerate(BLOCKS):
            if block in unused_blocks:
                continue
            holder = lock_address_block(str(block)) if index % 2 else socket.create_server((str(block + 9), 1024))
            assert holder is not None
            stack.enter_context(holder)
        assert IPv4Address(start_cluster(1).manifest["address_block"]) in unused_blocks
