"""Switches of the previous release enforce no limit and count no usage."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.connection import open_replicated_connection
from support.programs import BUILD_DIRECTORY
from support.qos import create_bandwidth_policy, fetch_port_counts
from support.upgrade import wait_until_upgraded
from support.vm import Tenant


def test_limits_wait_for_the_upgrade_and_then_apply_to_old_ports(start_cluster: Callable[..., Cluster],
                                                                 previous_build_directory: Path) -> None:
    cluster = start_cluster(2, build_directory=previous_build_directory)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, 1)
    cluster.build_directory = BUILD_DIRECTORY
    for role in ("etcd", "relay", "controller"):
        cluster.run_command("node", "restart", "--role", role)
    cluster.run_command("node", "restart", "switch-0")
    refusal = cluster.admin.request("POST", "/v2.0/qos/policies", {"policy": {}})
    assert refusal.status == 409 and "upgrade" in str(refusal.body)
    connection.assert_flowing()
    assert [host["host_id"] for host in tenant.api.call("GET", "/v1/usage")["unanswered_hosts"]][-1] == "host-1"

    cluster.run_command("node", "restart", "switch-1")
    wait_until_upgraded(cluster)
    policy_id = create_bandwidth_policy(cluster.admin, max_kbps=1, max_burst_kbps=1)
    cluster.admin.update_resource("network", tenant.network_id, qos_policy_id=policy_id)
    cluster.admin.wait_until_enforced()
    # The first packet uses the tokens of 10 s.
    connection.assert_delivered(True, payload=bytes(1300))
    assert not connection.try_send(True)
    assert fetch_port_counts(tenant.api, connection.client.id, "egress")["packets"] == 2
