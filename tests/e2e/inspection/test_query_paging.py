"""However unevenly the records are spread, an answer is the filtered union of every host's, or names what it lacks."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.api import ApiClient, Json
from support.cluster import Cluster
from support.flow_logs import create_log, wait_for_flows
from support.packets import build_udp
from support.vm import Tenant, Vm, assert_delivered
from support.waiting import wait_until

HOST_IDS = ["host-0", "host-1", "host-2"]
# With these, the operator's first round asks each host for 10 records.
ABSENT_HOST_IDS = [f"absent-{index:03}" for index in range(200)]
ALLOWED_PORTS = (53, 54)
DENIED_PORT = 55


def open_flow(client: Vm, server: Vm, src_port: int, dst_port: int = ALLOWED_PORTS[0]) -> None:
    assert_delivered(client, server, build_udp(client.address, server.address, src_port, dst_port))


def query(api: ApiClient, path: str, body: Json | None = None) -> Json:
    answer = api.call("GET" if body is None else "POST", path, body)
    expected_host_ids = [] if "host_id" in path else ABSENT_HOST_IDS
    assert [host["host_id"] for host in answer["unanswered_hosts"]] == expected_host_ids
    return answer


def query_each_host(api: ApiClient, path: str, name: str) -> list[Json]:
    return [record for host_id in HOST_IDS for record in query(api, f"{path}&limit=1000&host_id={host_id}")[name]]


def list_src_ports(records: list[Json]) -> list[int]:
    return [record["source"]["l4_port"] for record in records]


def test_answers_equal_the_union_of_all_hosts(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(3)
    tenant, admin = Tenant(cluster), cluster.admin
    create_log(tenant.api, event="ACCEPT")
    group_id = tenant.create_security_group()
    for dst_port in ALLOWED_PORTS:
        tenant.create_rule(group_id, protocol="udp", dst_port=dst_port)
    vms = [tenant.create_vm(index, [group_id]) for index in range(3)]
    generator = random.Random(1)
    src_ports = iter(range(10000, 20000))
    for host_index, count in ((0, 120), (1, 5), (2, 90), (1, 150), (0, 3), (2, 40)):
        client, server = vms[host_index], vms[(host_index + 1) % 3]
        for _ in range(count):
            open_flow(client, server, next(src_ports), generator.choice(ALLOWED_PORTS))
        for _ in range(count // 4):
            client.send(build_udp(client.address, server.address, next(src_ports), DENIED_PORT))
    wait_for_flows(tenant.api, 408, event="open")
    wait_until(lambda: tenant.api.call("GET", "/v1/drops")["counts"] == {"policy_denied": 100}, "all are dropped")
    address = admin.call("GET", "/v1/hosts/host-0")["host"]["tunnel_address"].partition(":")[0]
    admin.call("POST", "/v1/hosts", {"hosts": [
        {"host_id": host_id, "tunnel_address": f"{address}:{20000 + index}", "draining": True}
        for index, host_id in enumerate(ABSENT_HOST_IDS)]})

    for condition in ("protocol=udp", "l4_port=53", f"address={vms[1].address}"):
        flows = sorted(query_each_host(admin, f"/v1/flows?event=open&{condition}", "flows"),
                       key=lambda flow: flow["time"])
        connections = list_src_ports(query_each_host(admin, f"/v1/connections?{condition}", "connections"))
        assert sorted(connections) == sorted(list_src_ports(flows))
        for limit in (1, 30, 100, 1000):
            path = f"/v1/flows?event=open&{condition}&limit={limit}"
            answer = query(admin, path)
            assert (answer["flows"], answer["has_more"]) == (flows[-limit:], limit < len(flows))
            answer = query(admin, f"/v1/connections?{condition}&limit={limit}")
            listed = set(list_src_ports(answer["connections"]))
            assert answer["count"] == len(connections) and len(listed) == min(limit, len(connections))
            assert listed <= set(connections)
        page = query(admin, f"/v1/flows?event=open&{condition}&limit=1000", {})
        assert (page["flows"], page["has_more"]) == (flows, False)

    drops = sorted(query_each_host(admin, "/v1/drops?reason=policy_denied", "drops"),
                   key=lambda drop: drop["unix_time_ns"])
    assert len(drops) > 30
    for limit in (1, 30, 1000):
        samples = query(admin, f"/v1/drops?reason=policy_denied&limit={limit}")["drops"]
        assert sorted(list_src_ports(samples)) == sorted(list_src_ports(drops[-limit:]))


def test_listing_names_a_host_that_fails_between_two_rounds(start_cluster: Callable[..., Cluster]) -> None:
    flow_count = 1000
    cluster = start_cluster(3)
    tenant = Tenant(cluster)
    group_id = tenant.create_open_security_group()
    client, server, _ = (tenant.create_vm(index, [group_id]) for index in range(3))
    for src_port in range(10000, 10000 + flow_count):
        open_flow(client, server, src_port)
    with ThreadPoolExecutor() as executor, cluster.keep_paused("switch-2"):  # Lengthens the first round.
        listing = executor.submit(tenant.api.call, "GET", f"/v1/connections?limit={flow_count}")
        time.sleep(0.5)
        cluster.kill_nodes("switch-0")
        answer = listing.result()
    host_ids = [host["host_id"] for host in answer["unanswered_hosts"]]
    assert len(answer["connections"]) == flow_count or "host-0" in host_ids
