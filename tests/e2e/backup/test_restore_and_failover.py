"""Known issues of failovers and restores in the control plane."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from support.api import ApiClient
from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import find_active_controller, find_etcd_leader
from support.etcd import MEMBERS
from support.known_issues import check_promise, intermittent_known_issue
from support.slow_disk import delay_syncs
from support.vm import Tenant
from support.waiting import wait_until

MAX_ROUND_COUNT = 8


def wait_for_connection_count(tenant: Tenant, host_id: str, expected_count: int) -> None:
    def has_expected_count() -> bool:
        listing = tenant.api.call("GET", f"/v1/connections?host_id={host_id}")
        return not listing["unanswered_hosts"] and listing["count"] == expected_count

    wait_until(has_expected_count, f"{host_id} lists {expected_count} connections")


def test_a_retried_deletion_keeps_its_counts_after_a_switch_restart(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    # On a stalled machine the deletion may store its response before the failover. That needs another round.
    for round_index in range(MAX_ROUND_COUNT):
        Connection(client, server).open()
        wait_for_connection_count(tenant, "host-0", 1)
        deletion = ("DELETE", "/v1/connections?all=true", None, {"Idempotency-Key": f"key-{round_index}"})
        active = find_active_controller(cluster)
        # The paused switch keeps the deletion waiting.
        with ThreadPoolExecutor(1) as pool, cluster.keep_paused("switch-1"):
            pool.submit(tenant.api.send, *deletion, url=f"https://{cluster.get_node(active)['service_address']}")
            wait_for_connection_count(tenant, "host-0", 0)
            cluster.kill_nodes(active)
        cluster.restart_nodes("switch-0")
        wait_for_connection_count(tenant, "host-0", 0)
        retry = tenant.api.request(*deletion)
        if "Idempotent-Replayed" not in retry.headers:
            break
        cluster.start_nodes(active)
        cluster.wait_until_switches_recovered()
    assert "Idempotent-Replayed" not in retry.headers, "no failover interrupted a deletion"
    assert retry.status == 200, retry.body
    assert retry.body["initiator_count"] == 1, f"the retry omits the first attempt's deletion: {retry.body}"


def test_an_import_keeps_a_token_that_nobody_revoked(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    def import_backup(backup_file: Path) -> None:
        source.run_command("backup", backup_file)
        standby.run_command("restore", backup_file, "--other-cluster", "--keep-tokens")

    source, standby = start_cluster(0), start_cluster(0)
    tokens_path = f"/v1/projects/{source.admin.create_project().project_id}/tokens"
    import_backup(tmp_path / "first")
    source_token = source.admin.call("POST", tokens_path)["token"]
    standby_token = standby.admin.call("POST", tokens_path)["token"]
    standby.admin.call("DELETE", f"{tokens_path}/{standby_token['id']}")
    import_backup(tmp_path / "second")
    client = ApiClient(standby.admin.urls, standby.admin.ca_file, source_token["token"])
    status = client.request("GET", "/v2.0/networks").status
    assert status == 200


@intermittent_known_issue  # etcd's election timeouts are random.
def test_edits_resume_after_the_etcd_leader_fails_with_slow_syncs(start_cluster: Callable[..., Cluster]) -> None:
    sync_milliseconds = 250
    timeout = 1 + 8 * sync_milliseconds / 1000  # The promised 1 s, plus the syncs of one election and one edit.
    cluster = start_cluster(0)
    cluster.admin.create_resource("network")
    leader = find_etcd_leader(cluster)
    first, second = sorted(set(MEMBERS) - {leader})
    with (ThreadPoolExecutor(1) as pool, delay_syncs(cluster, first, sync_milliseconds),
          delay_syncs(cluster, second, sync_milliseconds)):
        cluster.kill_nodes(leader)
        edit = pool.submit(cluster.admin.create_resource, "network")
        is_committed = edit in wait([edit], timeout).done
    edit.result()
    check_promise(is_committed, f"no edit was committed within {timeout} s of the leader's failure")
