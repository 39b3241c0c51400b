"""Answers that must not depend on the client's library, or on whether it has repeated a request."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.network import PrivateNetwork
from support.vm import Tenant


@pytest.mark.parametrize("user_agent",
                         ["curl/7.88", pytest.param("openstacksdk/4.10.0 keystoneauth1/5.0", marks=known_issue)])
def test_a_group_lists_its_deny_rules_for_every_client(start_cluster: Callable[..., Cluster], user_agent: str) -> None:
    tenant = Tenant(start_cluster(1))
    group_id = tenant.create_security_group()
    rule_id = tenant.create_rule(group_id, action="deny")
    response = tenant.api.request("GET", f"/v2.0/security-groups/{group_id}", None, {"User-Agent": user_agent})
    rule_ids = [rule["id"] for rule in response.body["security_group"]["security_group_rules"]]
    check_promise(rule_id in rule_ids, "security_group_rules omits the deny rule")


@pytest.mark.parametrize("write", ["by_project", "by_operator", "shared_group"])
def test_a_wait_for_a_repeated_revocation_covers_the_first(
        private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], write: str) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group()
    client, server = tenant.create_vm(0, [tenant.create_open_security_group()]), tenant.create_vm(0, [group_id])
    shared_id = cluster.admin.create_resource("address_group", shared=True, addresses=[client.address])["id"]
    tenant.create_rule(group_id, remote_address_group_id=shared_id)
    cluster.wait_until_switches_recovered()
    connection = Connection(client, server).open()
    caller = tenant.api if write == "by_project" else cluster.admin
    with private_network.partition(cluster, ["switch-0"], cluster.get_node_names("relay")):
        for index in range(2):
            if write != "shared_group":
                caller.update_resource("port", server.id, security_groups=[])
            elif index == 0:
                caller.call("PUT", f"/v2.0/address-groups/{shared_id}/remove_addresses",
                            {"addresses": [client.address]})
            else:  # A repeated removal would be refused.
                caller.update_resource("address_group", shared_id, name="empty")
        status = caller.wait_until_enforced()
        assert status["fenced_hosts"] == ["host-0"]
        assert not connection.try_send(from_client=True), f"a denied packet passed after {status}"
