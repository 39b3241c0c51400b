"""Real TCP connections through three gateways, which a BIRD peer reaches by ECMP."""

import itertools
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support import echo_peer
from support.cluster import Cluster
from support.echo_clients import ECHO_PORT, start_echo_server
from support.namespace_vm import Namespace, NamespaceVm
from support.network import PrivateNetwork
from support.outside import OUTSIDE_ADDRESS, Outside
from support.threads import stop_thread
from support.vm import Tenant
from support.waiting import wait_until

GATEWAYS = ["gateway-0", "gateway-1", "gateway-2"]


def count_echo_requests(namespace: Namespace) -> int:
    return int(namespace.run("nstat", "--ignore", "--noupdate", "--zeros", "IcmpInEchos").stdout.split()[-2])


class EchoClient:
    """Has enough connections that every gateway carries some in each direction."""

    def __init__(self, namespace: Namespace, source: str, address: str) -> None:
        self._process = namespace.start(sys.executable, echo_peer.__file__, "connect", source, address, ECHO_PORT, 48)
        self.observed_address = self._read_line()

    def start_exchange(self) -> None:
        print(file=self._process.stdin, flush=True)

    def finish_exchange(self) -> None:
        assert self._read_line() == "ok"

    def _read_line(self) -> str:
        assert self._process.stdout
        return self._process.stdout.readline().strip()


class Site:
    """A VM with a floating IP, one behind SNAT, and connections that they and the outside have opened."""

    def __init__(self, outside: Outside, stack: ExitStack) -> None:
        self.outside, self.cluster, self.tenant = outside, outside.cluster, Tenant(outside.cluster)
        self.group_id = self.tenant.create_open_security_group()
        self.vm, self.private_vm = (stack.enter_context(closing(NamespaceVm(self.tenant, 0, [self.group_id])))
                                    for _ in range(2))
        outside.create_router(self.tenant, enables_snat=True)
        self.floating_ip = outside.create_floating_ip(self.tenant, self.vm.id)
        self.public_address = self.floating_ip["floating_ip_address"]
        for vm in (self.vm, self.private_vm):
            self.cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        for namespace in (outside, self.vm):
            start_echo_server(namespace)
        self.wait_for_gateways(*GATEWAYS)
        self.clients = [EchoClient(outside, OUTSIDE_ADDRESS, self.public_address),
                        *(EchoClient(vm, vm.address, OUTSIDE_ADDRESS) for vm in (self.vm, self.private_vm))]

    def wait_for_gateways(self, *names: str) -> None:
        for name in names:
            wait_until(lambda: self.cluster.fetch_metrics(name)["epochwall_gateway_route_preference"] == 2,
                       f"{name} has its normal preference")
        self.outside.wait_for_next_hops(*names)

    def exchange_data(self) -> None:
        for client in self.clients:
            client.start_exchange()
        for client in self.clients:
            client.finish_exchange()

    def count_sent_packets(self, gateway: str, link: str) -> float:
        return self.cluster.fetch_metrics(gateway)[f'epochwall_switch_sent_packets_total{{link="{link}"}}']


@pytest.fixture
def site(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Site]:
    if os.geteuid() != 0 or not shutil.which("bird"):
        pytest.skip("gateways need root, and their tests BIRD")
    cluster = start_cluster(4, "--gateways", len(GATEWAYS), "--workers", 2)
    with ExitStack() as stack:
        outside = stack.enter_context(closing(Outside(cluster, tmp_path)))
        outside.connect_gateways()
        yield Site(outside, stack)


def test_connections_survive_each_failure_of_a_gateway(site: Site, private_network: PrivateNetwork) -> None:
    cluster, outside = site.cluster, site.outside
    assert [client.observed_address for client in site.clients[:2]] == [OUTSIDE_ADDRESS, site.public_address]
    site.exchange_data()
    for name in GATEWAYS:
        assert site.count_sent_packets(name, "tun") > 0
        assert cluster.fetch_metrics(name)["epochwall_switch_forwarded_packets_total"] > 0

    def check_failover(name: str) -> None:
        site.exchange_data()
        outside.wait_for_next_hops(*set(GATEWAYS) - {name})

    cluster.kill_nodes("gateway-0")
    check_failover("gateway-0")
    for path in ("/v1/connections", "/v1/rule-hits"):
        assert site.tenant.api.call("GET", path)["unanswered_hosts"] == []
    cluster.wipe_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    site.wait_for_gateways(*GATEWAYS)
    with cluster.keep_paused("gateway-1"):
        check_failover("gateway-1")
        # A packet that the router had sent before the withdrawal must not loop until its TTL ends.
        assert outside.gateways["gateway-1"].run("ip", "route", "get", site.public_address, check=False).returncode != 0
    site.wait_for_gateways(*GATEWAYS)
    private_network.isolate_nodes(cluster, "gateway-2")
    check_failover("gateway-2")
    private_network.heal()
    site.wait_for_gateways(*GATEWAYS)
    outside.set_uplink_lossy("gateway-0", True)
    check_failover("gateway-0")
    wait_until(lambda: "lost its default route" in cluster.run_command("status", check=False).stdout,
               "status reports the uplink")
    outside.set_uplink_lossy("gateway-0", False)
    site.wait_for_gateways(*GATEWAYS)
    cluster.run_command("gateway", "drain", "gateway-1", "--wait")
    check_failover("gateway-1")

    cluster.run_command("node", "restart", "--role", "gateway")
    site.exchange_data()

    # Nothing is left to fail over to.
    cluster.kill_nodes(*GATEWAYS)
    outside.wait_for_next_hops()
    cluster.start_nodes("gateway-1")
    site.exchange_data()


def test_flows_leave_a_gateway_that_cannot_forward(site: Site, private_network: PrivateNetwork) -> None:
    cluster = site.cluster
    with private_network.partition(cluster, ["gateway-0"], cluster.get_node_names("switch"), one_way=True):
        site.outside.wait_for_next_hops("gateway-1", "gateway-2")
        site.exchange_data()
    site.wait_for_gateways(*GATEWAYS)
    with stop_thread(cluster.get_process_id("gateway-1"), "worker-1"):
        site.outside.wait_for_next_hops("gateway-0", "gateway-2")
        site.exchange_data()
        wait_until(lambda: "worker thread" in cluster.run_command("status", check=False).stdout,
                   "status reports the worker")
    site.wait_for_gateways(*GATEWAYS)


def test_connections_flow_while_either_end_is_cut_off_from_the_relays(site: Site,
                                                                      private_network: PrivateNetwork) -> None:
    cluster = site.cluster
    relays, udp_ports = cluster.get_node_names("relay"), itertools.count(1)
    for names in (GATEWAYS, ["switch-0"]):
        with private_network.partition(cluster, names, relays):
            for _ in range(2):  # Each edit outdates the leases of the cut-off end.
                site.tenant.create_rule(site.group_id, action="deny", protocol="udp", dst_port=next(udp_ports))
                site.exchange_data()
            site.outside.wait_for_next_hops(*GATEWAYS)
        cluster.wait_until_healthy(*names)


def test_a_deny_reaches_the_outside_although_the_host_is_cut_off(site: Site, private_network: PrivateNetwork) -> None:
    def count_requests() -> list[int]:
        return [count_echo_requests(namespace) for namespace in (site.outside, site.vm)]

    for namespace, source, address in ((site.vm, site.vm.address, OUTSIDE_ADDRESS),
                                       (site.outside, OUTSIDE_ADDRESS, site.public_address)):
        namespace.start("ping", "-q", "-i", 0.01, "-I", source, address)
    wait_until(lambda: min(count_requests()) > 10, "both ends receive requests")
    with private_network.partition(site.cluster, ["switch-0"], site.cluster.get_node_names("relay")):
        rule_ids = [site.tenant.create_rule(site.group_id, direction, action="deny", remote_ip_prefix=OUTSIDE_ADDRESS)
                    for direction in ("ingress", "egress")]
        counts = count_requests()
        time.sleep(1)
        assert count_requests() == counts
    for rule_id in rule_ids:
        site.tenant.delete_rule(rule_id)
    site.exchange_data()


def test_a_paused_gateway_discards_what_has_queued(site: Site) -> None:
    def count_stale_packets() -> float:
        return site.cluster.fetch_metrics("gateway-0")['epochwall_switch_drops_total{reason="stale_packet"}']

    namespace = site.outside.gateways["gateway-0"]
    namespace.run("ip", "route", "add", site.public_address, "dev", "ew-gateway-0")
    ping = ["ping", "-q", "-i", 0.01, "-c", 20, "-W", 0.1, site.public_address]
    with site.cluster.keep_paused("gateway-0"):
        namespace.run(*ping, check=False)
        time.sleep(1.5)
    wait_until(lambda: count_stale_packets() >= 20, "the gateway has discarded the requests")
    assert count_echo_requests(site.vm) == 0
    site.exchange_data()


def test_a_gateway_with_an_outdated_cache_misdelivers_nothing(site: Site, private_network: PrivateNetwork) -> None:
    cluster, namespace = site.cluster, site.outside.gateways["gateway-0"]
    cluster.kill_nodes("gateway-0")
    site.tenant.api.update_resource("floatingip", site.floating_ip["id"], port_id=site.private_vm.id)
    site.tenant.api.wait_until_enforced()
    with private_network.partition(cluster, ["gateway-0"], cluster.get_node_names("relay")):
        cluster.start_nodes("gateway-0")
        wait_until(lambda: "ew-gateway-0" in namespace.run("ip", "route", "show", site.outside.public_prefix).stdout,
                   "gateway-0 announces the prefix")
        assert cluster.fetch_metrics("gateway-0")["epochwall_gateway_route_preference"] == 1
        site.outside.wait_for_next_hops("gateway-1", "gateway-2")
        namespace.run("ping", "-q", "-i", 0.01, "-c", 20, "-W", 0.5, site.public_address, check=False)
        assert cluster.fetch_metrics("gateway-0")["epochwall_switch_forwarded_packets_total"] > 0
        site.outside.run("ping", "-c", 1, "-w", 30, "-I", OUTSIDE_ADDRESS, site.public_address)
        assert count_echo_requests(site.vm) == 0
    site.wait_for_gateways(*GATEWAYS)
    # The replies may leave through other gateways, from which this namespace is unreachable.
    request_count = count_echo_requests(site.private_vm)
    namespace.start("ping", "-q", "-i", 0.05, site.public_address)
    wait_until(lambda: count_echo_requests(site.private_vm) > request_count, "gateway-0 reaches the new port")
    assert count_echo_requests(site.vm) == 0


def test_a_gateway_that_starts_without_an_uplink_takes_no_flow(site: Site) -> None:
    cluster, name, namespace = site.cluster, "gateway-1", site.outside.gateways["gateway-1"]
    site.outside.set_uplink_lossy(name, True)
    wait_until(lambda: not namespace.run("ip", "route", "show", "default").stdout, "the default route is gone")
    cluster.kill_nodes(name)
    namespace.run("ip", "link", "delete", f"ew-{name}")
    cluster.start_nodes(name)
    cluster.run_command("gateway", "attach", name, "--netns", namespace.name)
    wait_until(lambda: "has no default route" in cluster.run_command("status", check=False).stdout,
               "status reports the uplink")
    site.exchange_data()
    assert site.count_sent_packets(name, "tun") == 0
