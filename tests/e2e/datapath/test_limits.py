"""QoS limits. Each check is a bound that holds at any speed of the machine."""

import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from conftest import run_cluster
from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection, open_replicated_connection
from support.namespace_vm import AttachVm, Stream
from support.qos import create_bandwidth_policy, fetch_port_counts
from support.stock_clients import OpenStackCommand
from support.vm import Tenant
from support.waiting import wait_until

PACKET_SIZE = 125  # One kilobit.


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(3, "--workers", 3) as shared_cluster:
        yield shared_cluster


def send_packets(connection: Connection, packet_count: int) -> None:
    """From the client of a TCP connection over IPv4."""
    packet = connection.build_packet(True, payload=bytes(PACKET_SIZE - 40))
    for _ in range(packet_count // 50):
        connection.client.send_burst([packet] * 50)


def assert_limited(tenant: Tenant, connection: Connection, direction: str, rate: int, burst: int) -> None:
    """Send until the limit drops packets. `rate` and `burst` are in packets, and the limit is new."""
    port_id = (connection.client if direction == "egress" else connection.server).id
    initial = fetch_port_counts(tenant.api, port_id, direction)
    start_time = time.monotonic()
    sent_count = received_count = 0

    def count_new_packets(field: str) -> int:
        return fetch_port_counts(tenant.api, port_id, direction)[field] - initial[field]

    def is_accounted_for() -> bool:
        nonlocal received_count
        received_count += len(connection.server.receive_all(0))
        return received_count + count_new_packets("limited_packets") == sent_count

    def exceeds_limit() -> bool:
        nonlocal sent_count
        packet_count = max(sent_count, 200)  # Doubles, so that a slow machine reaches the rate too.
        send_packets(connection, packet_count)
        sent_count += packet_count
        wait_until(is_accounted_for, "each packet is delivered or counted as limited")
        return received_count < sent_count

    wait_until(exceeds_limit, "the limit drops a packet")
    assert burst <= received_count <= burst + rate * (time.monotonic() - start_time)
    assert count_new_packets("packets") == received_count


def assert_unlimited(connection: Connection) -> None:
    send_packets(connection, 300)
    assert all(connection.server.receive() for _ in range(300))


def test_the_stock_client_sets_and_removes_limits(cluster: Cluster, tenant: Tenant, cli: Cli) -> None:
    connection = open_replicated_connection(tenant, 1)
    operator, member = OpenStackCommand(cluster, None), OpenStackCommand(cluster, tenant.api.token)

    def wait_until_enforced() -> None:
        cluster.admin.wait_until_enforced(cluster.admin.call("GET", "/v1/history?limit=1")["history"][0]["epoch"])

    policy, rule, rule_types = operator.run(
        "network qos policy create --share slow -f json",
        "network qos rule create --type bandwidth-limit --max-kbps 1 --max-burst-kbits 100 --egress slow -f json",
        "network qos rule type list -f json")
    assert {item["Type"] for item in rule_types} == {"bandwidth_limit", "packet_rate_limit"}
    port, = member.run(f"port set --qos-policy slow {connection.client.id}",
                       f"port show {connection.client.id} -f json")
    assert port["qos_policy_id"] == policy["id"]
    wait_until_enforced()
    assert_limited(tenant, connection, "egress", rate=1, burst=100)
    assert "qos_limit" in cli.run("drops")
    trace = cli.run("trace", connection.client.id, connection.server.id, "--dst-port", 80)
    assert trace.endswith("The source's egress is limited to 1000 bits/s, with a burst of 100000.\n")

    rules, = operator.run(f"network qos rule set --ingress --max-burst-kbits 200 slow {rule['id']}",
                          "network qos rule list slow -f json", f"port unset --qos-policy {connection.client.id}",
                          f"network set --qos-policy slow {tenant.network_id}")
    assert [(item["Max Kbps"], item["Direction"]) for item in rules] == [(1, "ingress")]
    wait_until_enforced()
    assert_limited(tenant, connection, "ingress", rate=1, burst=200)
    assert "only the operator" in member.execute(f"network set --no-qos-policy {tenant.network_id}").stderr

    operator.run(f"network set --no-qos-policy {tenant.network_id}", f"network qos rule delete slow {rule['id']}",
                 "network qos policy delete slow")
    wait_until_enforced()
    assert_unlimited(connection)


@pytest.mark.parametrize("direction", ["egress", "ingress"])
def test_a_packet_rate_limit_applies_once_it_is_reported_as_enforced(tenant: Tenant, direction: str) -> None:
    connection = open_replicated_connection(tenant, 1)
    operator = tenant.cluster.admin
    policy_id = operator.call("POST", "/v2.0/qos/policies", {"policy": {}})["policy"]["id"]
    operator.update_resource("network", tenant.network_id, qos_policy_id=policy_id)
    operator.call("POST", f"/v2.0/qos/policies/{policy_id}/packet_rate_limit_rules",
                  {"packet_rate_limit_rule": {"max_kpps": 1, "direction": direction}})
    operator.wait_until_enforced()
    assert_limited(tenant, connection, direction, rate=1000, burst=800)
    trace = tenant.api.call(
        "GET", f"/v1/trace?port={connection.client.id}&destination={connection.server.id}&dst_port=80")
    assert trace["limits"] == [{"direction": direction, "unit": "packets", "rate": 1000, "burst": 800}]


@pytest.mark.parametrize("direction", ["egress", "ingress"])
def test_tcp_streams_share_a_ports_bandwidth(tenant: Tenant, attach_vm: AttachVm, direction: str) -> None:
    group_id = tenant.create_open_security_group()
    receiver, sender = (attach_vm(index, [group_id]) for index in (0, 1))
    byte_rate, burst_bytes = 1_000_000, 100_000
    policy_id = create_bandwidth_policy(tenant.cluster.admin, max_kbps=byte_rate // 125,
                                        max_burst_kbps=burst_bytes // 125, direction=direction)
    limited_vm = sender if direction == "egress" else receiver
    tenant.api.update_resource("port", limited_vm.id, qos_policy_id=policy_id)
    tenant.api.wait_until_enforced()
    start_time = time.monotonic()
    streams = [Stream(receiver, sender, port) for port in range(7001, 7005)]
    wait_until(lambda: sum(stream.get_progress()[1] for stream in streams) > 2 * byte_rate, "the streams advance")
    payload_bytes = sum(stream.get_progress()[1] for stream in streams)
    counts = fetch_port_counts(tenant.api, limited_vm.id, direction)
    assert payload_bytes < counts["bytes"] <= burst_bytes + byte_rate * (time.monotonic() - start_time)
    tenant.api.update_resource("port", limited_vm.id, qos_policy_id=None)
    for stream in streams:
        stream.finish_and_verify()


def test_limits_survive_a_migration_a_restart_a_rollback_and_a_restore(start_cluster: Callable[..., Cluster],
                                                                       tmp_path: Path) -> None:
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    connection = open_replicated_connection(tenant, 1)
    policy_id = create_bandwidth_policy(cluster.admin, max_kbps=1, max_burst_kbps=100)
    binding = ("PUT", f"/v2.0/networks/{tenant.network_id}", {"network": {"qos_policy_id": policy_id}})
    dry_run = tenant.api.call("POST", "/v1/transactions?dry_run=true",
                              {"operations": [dict(zip(("method", "path", "body"), binding))]})
    assert dry_run["denied_connection_count"] == 0 and not dry_run["unanswered_hosts"]
    assert_unlimited(connection)
    limited_epoch = tenant.api.run_transaction(binding)["epoch"]
    cluster.run_command("backup", tmp_path / "backup")

    def remove_limit() -> None:
        tenant.api.update_resource("network", tenant.network_id, qos_policy_id=None)
        tenant.api.wait_until_enforced()
        assert_unlimited(connection)

    tenant.migrate_vm(connection.client, 2)
    assert_limited(tenant, connection, "egress", rate=1, burst=100)
    cluster.run_command("node", "restart", "switch-2")
    assert_limited(tenant, connection, "egress", rate=1, burst=100)
    remove_limit()
    assert policy_id in json.dumps(Cli(cluster, tenant.api.token).run_json("diff", limited_epoch))
    cluster.run_command("rollback", limited_epoch, "--wait", token=tenant.api.token)
    assert_limited(tenant, connection, "egress", rate=1, burst=100)
    remove_limit()
    cluster.admin.call("DELETE", f"/v2.0/qos/policies/{policy_id}")
    packet_count = fetch_port_counts(tenant.api, connection.client.id, "egress")["packets"]
    cluster.run_command("restore", tmp_path / "backup")
    tenant.create_open_security_group()  # Waits for an epoch after the restore.
    assert fetch_port_counts(tenant.api, connection.client.id, "egress")["packets"] == packet_count
    assert_limited(tenant, connection, "egress", rate=1, burst=100)
