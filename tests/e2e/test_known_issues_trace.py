"""README.md's known issues of `trace`."""

from collections.abc import Callable

from support.cluster import Cluster
from support.connection import Connection
from support.known_issues import check_promise, known_issue
from support.vm import Tenant
from support.waiting import wait_until

VIRTUAL_ADDRESS = "10.0.200.1"


@known_issue
def test_trace_names_the_owner_that_retains_the_connection(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(4)
    tenant = Tenant(cluster)
    server = tenant.create_vm(0, [tenant.create_open_security_group()])
    group_id = tenant.create_security_group()
    _, second_owner = (tenant.create_vm(index, [group_id], allowed_address_pairs=[{"ip_address": VIRTUAL_ADDRESS}])
                       for index in (1, 2))
    cluster.wait_until_switches_recovered()
    flow = Connection(second_owner, server, "udp")
    flow.addresses = VIRTUAL_ADDRESS, server.address
    flow.open()
    with cluster.keep_paused("switch-2"):  # Only the server's entry is lost, as in a wipe before replication.
        wait_until(lambda: tenant.api.call("DELETE", "/v1/connections?all=true")["responder_count"], "it is deleted")
    cluster.wait_until_switches_recovered()
    output = cluster.run_command("trace", server.id, VIRTUAL_ADDRESS, "--protocol", "udp", "--src-port", 80,
                                 "--dst-port", flow.src_port, "--json").stdout
    wait_until(lambda: flow.try_send(from_client=False), "second_owner receives the reply")
    check_promise(second_owner.id in output, "trace does not name second_owner")
