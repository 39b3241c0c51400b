"""Flow logs in a cluster of the previous release."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import open_replicated_connection
from support.flow_logs import LOGS_PATH, create_log, search_flows, wait_for_flows
from support.programs import BUILD_DIRECTORY
from support.upgrade import wait_until_upgraded
from support.vm import Tenant


def test_logs_need_a_finished_upgrade_and_then_cover_older_connections(start_cluster: Callable[..., Cluster],
                                                                       previous_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, 1)
    cluster.build_directory = BUILD_DIRECTORY
    for role in "etcd", "relay", "controller":
        cluster.run_command("node", "restart", "--role", role)
    refusal = tenant.api.request("POST", LOGS_PATH, {"log": {"resource_type": "security_group"}})
    assert (refusal.status, refusal.body["NeutronError"]["type"]) == (409, "UpgradeInProgress")
    body = search_flows(tenant.api)
    assert not body["flows"] and not body["unanswered_hosts"]

    cluster.run_command("node", "restart", "--role", "switch")
    wait_until_upgraded(cluster)
    create_log(tenant.api)
    tenant.api.update_resource("port", connection.server.id, security_groups=[])
    [cut] = wait_for_flows(tenant.api, 1)
    assert (cut["event"], cut["source"]["l4_port"]) == ("cut", connection.src_port)
