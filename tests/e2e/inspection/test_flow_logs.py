"""Flow logs, from the API's resource to the switches' files and `epochwall flows`."""

import json
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.api import Json
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import edit_configs
from support.flow_logs import LOGS_PATH, create_log, search_flows, wait_for_flows
from support.packets import ACK, RST, SYN
from support.stock_clients import OpenStackCommand
from support.vm import Tenant
from support.waiting import wait_until


class WebPair:
    """The client may connect to L4 port 80 of the server, by `rule_id`."""

    def __init__(self, tenant: Tenant) -> None:
        self.group_id = tenant.create_security_group("web")
        self.rule_id = tenant.create_rule(self.group_id, protocol="tcp", dst_port=80)
        self.client = tenant.create_vm(0, [tenant.create_security_group("clients")], name="client")
        self.server = tenant.create_vm(1, [self.group_id], name="server")

    def open_connection(self) -> Connection:
        return Connection(self.client, self.server).open()

    def send_denied_syns(self, count: int) -> None:
        for _ in range(count):
            self.client.send(Connection(self.client, self.server, dst_port=22).build_packet(True, SYN))


def read_lines(directory: Path) -> list[Json]:
    return [json.loads(line) for path in sorted(directory.glob("*/*.jsonl")) for line in path.read_text().splitlines()]


def test_openstack_client_logs_connections_and_finds_the_edit_that_cut_one(
        cluster: Cluster, tenant: Tenant, cli: Cli) -> None:
    pair = WebPair(tenant)
    command = OpenStackCommand(cluster, tenant.api.token)
    types, log, logs = command.run(
        "network loggable resources list -f json",
        "network log create web-log --resource-type security_group --resource web --event ALL -f json",
        "network log list -f json")
    assert types == [{"Supported types": "security_group"}]
    assert (log["Resource"], log["Enabled"], [each["Name"] for each in logs]) == (pair.group_id, True, ["web-log"])
    tenant.api.wait_until_enforced(tenant.api.call("GET", f"{LOGS_PATH}/{log['ID']}")["log"]["epoch"])

    finished, idle = pair.open_connection(), pair.open_connection()
    finished.assert_delivered(from_client=False, payload=b"x" * 100)
    finished.assert_delivered(from_client=True, flags=RST | ACK)
    [closed] = wait_for_flows(tenant.api, 1, event="close")
    assert closed["source"] == {"address": pair.client.address, "l4_port": finished.src_port,
                                "port_id": pair.client.id, "port_name": "client",
                                "port_number": int(pair.client.port["binding:vif_details"]["port_number"])}
    assert (closed["destination"]["port_id"], closed["destination"]["l4_port"]) == (pair.server.id, 80)
    assert (closed["reason"], closed["protocol"], closed["host_id"]) == ("reset", "tcp", "host-0")
    assert (closed["packets"], closed["reply_packets"], closed["reply_bytes"]) == (3, 2, 180)
    assert closed["verdict"]["ingress_rule_id"] == pair.rule_id
    assert closed["start_time"] < closed["last_packet_time"] <= closed["time"]

    tenant.api.create_resource("port", network_id=tenant.network_id)
    tenant.api.delete_resource("security_group_rule", pair.rule_id)
    epoch = tenant.api.last_epoch
    tenant.create_rule(pair.group_id, protocol="udp")
    [cut] = wait_for_flows(tenant.api, 1, epoch=epoch)
    assert (cut["event"], cut["reason"], cut["source"]["l4_port"]) == ("cut", "no_ingress_rule", idle.src_port)
    assert (cut["first_epoch"], cut["epoch"], cut["admission"]["ingress_rule_id"]) == (epoch, epoch, pair.rule_id)
    assert cut["edit"]["request"] == f"DELETE /v2.0/security-group-rules/{pair.rule_id}"
    [line] = cli.run("flows", "--event", "cut", "--port", "server", "--l4-port", idle.src_port).splitlines()
    assert f"epoch {epoch} (DELETE /v2.0/security-group-rules/{pair.rule_id})  no_ingress_rule" in line

    cli.run("rollback", epoch - 1, "--wait")
    [resumed] = wait_for_flows(tenant.api, 1, event="resume")
    assert (resumed["edit"]["request"], resumed["verdict"]["ingress_rule_id"]) == ("POST /v1/rollback", pair.rule_id)

    [log] = command.run("network log set web-log --disable", "network log show web-log -f json")
    tenant.api.wait_until_enforced(tenant.api.call("GET", f"{LOGS_PATH}/{log['ID']}")["log"]["epoch"])
    pair.open_connection()
    assert command.run("network log delete web-log", "network log list -f json") == [[]]
    assert [flow["event"] for flow in cli.run_json("flows")["flows"]] == ["open", "open", "close", "cut", "resume"]


def test_history_rules_out_other_edits_that_arrive_with_the_cut(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    pair = WebPair(tenant)
    create_log(tenant.api)
    cluster.wait_until_switches_recovered()
    pair.open_connection()
    wait_for_flows(tenant.api, 1)
    cluster.kill_nodes("switch-0")
    tenant.api.create_resource("port", network_id=tenant.network_id)
    first_epoch = tenant.api.last_epoch
    tenant.api.delete_resource("security_group_rule", pair.rule_id)
    epoch = tenant.api.last_epoch
    tenant.api.create_resource("security_group_rule", security_group_id=pair.group_id, direction="ingress",
                               protocol="udp")
    cluster.start_nodes("switch-0")
    [cut] = wait_for_flows(tenant.api, 1, event="cut")
    assert (cut["first_epoch"], cut["epoch"], cut["edit"]["epoch"]) == (epoch, epoch, epoch)
    assert search_flows(tenant.api, epoch=first_epoch)["flows"] == []


def test_every_denied_connection_is_found_and_only_by_its_project(cluster: Cluster, tenant: Tenant, cli: Cli) -> None:
    pair = WebPair(tenant)
    other_tenant = Tenant(cluster)
    other_pair = WebPair(other_tenant)
    rule_id = tenant.create_rule(pair.group_id, protocol="tcp", dst_port=22, action="deny")
    create_log(tenant.api, event="DROP", target_id=pair.server.id)
    create_log(other_tenant.api)
    pair.open_connection()
    pair.send_denied_syns(200)
    other_pair.send_denied_syns(1)
    flows = wait_for_flows(tenant.api, 200)
    assert {(flow["event"], flow["verdict"]["ingress_rule_id"]) for flow in flows} == {("deny", rule_id)}
    assert len(cli.run("flows", "--all", "--rule", rule_id).splitlines()) == 200
    assert "Older records are not shown" in cli.run("flows")

    assert wait_for_flows(other_tenant.api, 1)[0]["source"]["port_id"] == other_pair.client.id
    for query in f"project_id={tenant.api.project_id}", f"port={pair.server.id}", f"rule={rule_id}":
        assert other_tenant.api.request("GET", "/v1/flows?" + query).status in (403, 404)
    for field, resource_id in ("target_id", pair.server.id), ("resource_id", pair.group_id):
        body = {"log": {"resource_type": "security_group", field: resource_id}}
        assert other_tenant.api.request("POST", LOGS_PATH, body).status == 404
    assert len(search_flows(cluster.admin, project_id=tenant.api.project_id)["flows"]) == 200
    assert {tenant.api.project_id, other_tenant.api.project_id} <= {
        flow["project_id"] for flow in search_flows(cluster.admin)["flows"]}


def test_follow_prints_each_new_record_once(cluster: Cluster, tenant: Tenant) -> None:
    pair = WebPair(tenant)
    create_log(tenant.api)
    with subprocess.Popen([cluster.build_directory / "bin/epochwall", "flows", "--follow"], text=True,
                          stdout=subprocess.PIPE, env=cluster.get_environment(tenant.api.token)) as process:
        try:
            assert process.stdout
            for _ in range(3):
                src_port = pair.open_connection().src_port
                assert f"open    tcp {pair.client.address}:{src_port} (client)" in process.stdout.readline()
        finally:
            process.kill()


def test_trace_history_rollback_and_dry_runs_cover_logs(tenant: Tenant, cli: Cli) -> None:
    pair = WebPair(tenant)

    def list_logged_ports() -> list[int]:
        return [port for port in (22, 80) if cli.run_json("trace", "client", "server", "--dst-port", port)["is_logged"]]

    body = {"log": {"resource_type": "security_group"}}
    tenant.api.call("POST", "/v1/transactions?dry_run=true",
                    {"operations": [{"method": "POST", "path": LOGS_PATH, "body": body}]})
    assert list_logged_ports() == []
    log = create_log(tenant.api, name="accepts", event="ACCEPT", resource_id=pair.group_id)
    assert list_logged_ports() == [80]
    tenant.api.call("DELETE", f"{LOGS_PATH}/{log['id']}")
    assert "- log accepts" in cli.run("history", "--limit", 1)
    cli.run("rollback", log["epoch"], "--wait")
    pair.open_connection()
    wait_for_flows(tenant.api, 1)
    assert [each["id"] for each in tenant.api.call("GET", LOGS_PATH)["logs"]] == [log["id"]]


def test_trace_shows_that_a_ping_to_a_router_is_not_logged(tenant: Tenant, cli: Cli) -> None:
    WebPair(tenant)
    router_id = tenant.api.create_resource("router")["id"]
    tenant.api.call("PUT", f"/v2.0/routers/{router_id}/add_router_interface", {"subnet_id": tenant.subnet_id})
    create_log(tenant.api)
    trace = cli.run_json("trace", "client", "10.0.0.1", "--protocol", "icmp")
    assert (trace["logged_events"], trace["is_logged"]) == (["ACCEPT", "DROP"], False)


def test_records_and_counts_survive_restarts_a_migration_and_a_restore(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    pair = WebPair(tenant)
    create_log(tenant.api, target_id=pair.server.id)
    cluster.wait_until_switches_recovered()
    connection = pair.open_connection()
    cluster.run_command("node", "restart", "switch-0")
    connection.assert_flowing()
    wait_for_flows(tenant.api, 1)
    cluster.restart_nodes("switch-0")
    cluster.wait_until_switches_recovered()
    connection.assert_flowing()
    tenant.migrate_vm(pair.client, 2)
    opened, closed = wait_for_flows(tenant.api, 2)
    assert (closed["reason"], closed["packets"], closed["reply_packets"]) == ("port_unbound", 4, 3)
    assert closed["start_time"] == opened["time"]

    cluster.wait_until_switches_recovered()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    cluster.wait_until_switches_recovered()
    connection.wait_until_flowing()
    assert search_flows(tenant.api)["flows"] == [opened, closed]
    tenant.delete_rule(pair.rule_id)
    [cut] = wait_for_flows(tenant.api, 1, event="cut")
    assert (cut["host_id"], cut["edit"]["epoch"]) == ("host-2", tenant.api.last_epoch)
    assert [line["event"] for line in read_lines(Path(cluster.get_node("switch-0")["state_dir"]) / "flows")] == [
        "open", "close"]


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", tmp_path], capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_rate_limit_and_full_disk_count_records_and_drop_no_packet(
        small_disk: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    edit_configs(cluster, "switch", lambda config: config["switch"].update(
        flow_log={"directory": str(small_disk / config["switch"]["host_id"]), "records_per_second": 5}))
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    pair = WebPair(tenant)
    create_log(tenant.api)

    def count_records() -> int:
        body = search_flows(tenant.api)
        return len(body["flows"]) + body["omitted_count"] + body["pending_omitted_count"]

    subprocess.run(["fallocate", "--length=1m", small_disk / "other"], check=True)
    for _ in range(3):
        pair.open_connection()
    wait_until(lambda: count_records() == 3, "the records are counted")
    assert search_flows(tenant.api)["flows"] == []
    assert "flow records are omitted" in cluster.run_command("status", check=False).stdout
    assert cluster.is_healthy("switch-0")
    (small_disk / "other").unlink()
    wait_until(lambda: search_flows(tenant.api)["omitted_count"] == 3, "a line counts the records")

    pair.send_denied_syns(300)
    pair.open_connection()
    wait_until(lambda: count_records() == 304, "every record is written or counted")
    assert "the switches have omitted" in cluster.run_command("flows", token=tenant.api.token).stderr
    metrics = cluster.fetch_metrics("switch-0")
    assert metrics['epochwall_switch_omitted_flow_records_total{reason="write_error"}'] == 3
    omitted_count = metrics['epochwall_switch_omitted_flow_records_total{reason="rate_limit"}']
    assert omitted_count > 0 and omitted_count + metrics["epochwall_switch_flow_records_total"] == 301


def test_filters_take_the_id_of_a_deleted_rule_or_port(cluster: Cluster, tenant: Tenant) -> None:
    pair = WebPair(tenant)
    create_log(tenant.api)
    connection = pair.open_connection()
    tenant.delete_rule(pair.rule_id)
    assert tenant.api.call("GET", f"/v1/connections?rule={pair.rule_id}")["blocked_count"] == 1
    tenant.api.delete_resource("port", pair.server.id)
    for name, value in (("rule", pair.rule_id), ("port", pair.server.id)):
        for api in (tenant.api, cluster.admin):
            [opened] = wait_for_flows(api, 1, event="open", **{name: value})
            assert opened["source"]["l4_port"] == connection.src_port
        assert Tenant(cluster).api.request("GET", f"/v1/flows?{name}={value}").status == 404


def test_search_for_an_edit_names_a_host_whose_cuts_are_deferred(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    edit_configs(cluster, "switch", lambda config: config["switch"].update(flow_log={"records_per_second": 1}))
    cluster.wait_until_switches_recovered()
    tenant = Tenant(cluster)
    pair = WebPair(tenant)
    create_log(tenant.api, event="DROP")
    for _ in range(100):
        pair.open_connection()
    tenant.delete_rule(pair.rule_id)
    answer = search_flows(tenant.api, epoch=tenant.api.last_epoch)
    assert 0 < len(answer["flows"]) < 100
    assert [host["host_id"] for host in answer["unanswered_hosts"]] == ["host-0"]


def test_rule_that_is_created_after_a_restore_is_named_as_admitting(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    pair = WebPair(tenant)
    create_log(tenant.api)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("restore", tmp_path / "backup")
    cluster.wait_until_switches_recovered()
    for dst_port, rule_id in ((80, pair.rule_id), (81, tenant.create_rule(pair.group_id, protocol="tcp", dst_port=81))):
        Connection(pair.client, pair.server, dst_port=dst_port).open()
        [listed] = tenant.api.call("GET", f"/v1/connections?l4_port={dst_port}")["connections"]
        [opened] = wait_for_flows(tenant.api, 1, l4_port=dst_port)
        assert listed["admission"]["ingress_rule_id"] == opened["admission"]["ingress_rule_id"] == rule_id
