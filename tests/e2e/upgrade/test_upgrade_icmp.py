"""ICMP queries between a switch of the previous release and an upgraded one."""

import itertools
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.packets import build_icmp
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant, assert_delivered

DESTINATION_UNREACHABLE = 3
EXTENDED_ECHO_REQUEST = 42
EXTENDED_ECHO_REPLY = 43


def test_an_extended_echo_request_is_answered_throughout_the_upgrade(start_cluster: Callable[..., Cluster],
                                                                     previous_build_directory: Path) -> None:
    cluster = start_cluster(3, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    querier_group_id, responder_group_id = (tenant.create_security_group() for _ in range(2))
    tenant.create_rule(querier_group_id, protocol="icmp", port_range_min=EXTENDED_ECHO_REPLY)
    tenant.create_rule(responder_group_id, protocol="icmp", port_range_min=EXTENDED_ECHO_REQUEST)
    pairs = []
    steps: list[list[str]] = [[], [*cluster.get_node_names("etcd", "relay", "controller"), "switch-1"], ["switch-0"]]
    for upgraded_names in steps:
        if upgraded_names:
            cluster.build_directory = BUILD_DIRECTORY
            cluster.run_command("node", "restart", *upgraded_names)
        pairs += [(tenant.create_vm(index, [querier_group_id]), tenant.create_vm(1 - index, [responder_group_id]))
                  for index in range(2)]
        for (querier, responder), identifier in itertools.product(pairs, (7, 0)):
            query = build_icmp(querier.address, responder.address, EXTENDED_ECHO_REQUEST, 0, identifier << 16)
            reply = build_icmp(responder.address, querier.address, EXTENDED_ECHO_REPLY, 0, identifier << 16)
            for sender, receiver, packet in ((querier, responder, query), (responder, querier, reply)):
                assert_delivered(sender, receiver, packet)
                assert_delivered(receiver, sender,
                                 build_icmp(receiver.address, sender.address, DESTINATION_UNREACHABLE, 0, 0, packet))
