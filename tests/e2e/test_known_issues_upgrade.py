"""Known issues of the rolling upgrade from the previous release."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.known_issues import check_promise, known_issue
from support.packets import build_icmp
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant, assert_delivered

EXTENDED_ECHO_REQUEST = 42
EXTENDED_ECHO_REPLY = 43


@known_issue
def test_an_upgraded_responder_answers_an_extended_echo_request(start_cluster: Callable[..., Cluster],
                                                                previous_build_directory: Path) -> None:
    cluster = start_cluster(3, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    group_ids = [tenant.create_security_group() for _ in range(2)]
    for group_id, icmp_type in zip(group_ids, (EXTENDED_ECHO_REPLY, EXTENDED_ECHO_REQUEST)):
        tenant.create_rule(group_id, protocol="icmp", port_range_min=icmp_type)

    def is_new_query_answered() -> bool:
        querier, responder = (tenant.create_vm(index, [group_ids[index]]) for index in range(2))
        assert_delivered(querier, responder,
                         build_icmp(querier.address, responder.address, EXTENDED_ECHO_REQUEST, 0, 7 << 16))
        reply = build_icmp(responder.address, querier.address, EXTENDED_ECHO_REPLY, 0, 7 << 16)
        responder.send(reply)
        return querier.is_received(reply, 2)

    assert is_new_query_answered()
    cluster.build_directory = BUILD_DIRECTORY
    cluster.run_command("node", "restart", *cluster.get_node_names("etcd", "relay", "controller"))
    cluster.run_command("node", "restart", "switch-1")
    check_promise(is_new_query_answered(), "the querier's switch dropped the reply")
