"""The main path through every daemon. Sanitizer builds run this file."""

from support.connection import Connection
from support.vm import Tenant


def test_rule_edits_reach_a_live_connection(tenant: Tenant) -> None:
    group = tenant.create_security_group()
    client, server = tenant.create_vm(0, [group]), tenant.create_vm(1, [group])
    Connection(client, server).assert_refused()

    rule = tenant.create_rule(group, protocol="tcp", dst_port=80)
    connection = Connection(client, server).open()
    connection.assert_flowing()

    tenant.cluster.restart_nodes("switch-1")
    connection.wait_until_flowing()

    tenant.delete_rule(rule)
    connection.assert_blocked()
