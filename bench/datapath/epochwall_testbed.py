"""A whole local cluster, with the tag, the shared-memory table and replicas as they are by default."""

import ipaddress
import itertools
import json
import random
import socket
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from guests import SERVICE_PORTS, Guest, GuestPair, run_command
from load_driver import CHEAP_PEER_PORT, Layout, Report, Testbed
from support.cluster import Cluster
from support.flow_logs import create_log
from support.namespace_vm import NamespaceVm
from support.packets import SYN, build_tcp
from support.programs import BUILD_DIRECTORY
from support.vm import Tenant

BULK_SIZE = 250
HOLDER_COUNT = 3
FIRST_CHEAP_PEER_ADDRESS = "127.201.0.1"


def split_into_batches(items: Sequence, size: int) -> list[Sequence]:
    return [items[start:start + size] for start in range(0, len(items), size)]


def has_option(build_directory: Path, option: str) -> bool:
    return option in run_command(f"{build_directory}/bin/epochwall up --help")


def get_config_path(cluster: Cluster, name: str) -> Path:
    return cluster.directory / "nodes" / name / "config.json"


def restart_with_settings(cluster: Cluster, names: Sequence[str], fields: Mapping[str, object]) -> None:
    for name in names:
        path = get_config_path(cluster, name)
        config = json.loads(path.read_text())
        config["switch"].update(fields)
        path.write_text(json.dumps(config))
    cluster.restart_nodes(*names)
    cluster.wait_until_switches_recovered()


class EpochwallTestbed(Testbed):
    """Every VM is in one group, which allows TCP port 80 from an address group that covers them all."""

    def __init__(self, cluster: Cluster, layout: Layout) -> None:
        super().__init__(cluster.directory, [], layout, lambda: cluster.get_process_id("switch-0"))
        self.cluster = cluster
        self.tenant = Tenant(cluster)
        self.api = self.tenant.api
        cluster.admin.call("PUT", f"/v2.0/quotas/{self.api.project_id}", {"quota": {"connections_per_host": 4_000_000}})
        self.network_id = self.api.create_resource("network", name="load")["id"]
        if layout.is_routed:
            assert layout.peer_count < 256, f"peer_count is {layout.peer_count}, and a router has at most 256 subnets"
            self.router_id = self.api.create_resource("router")["id"]
            self.first_network_id = self.api.create_resource("network", name="host 0")["id"]
        else:
            self.api.create_resource("subnet", network_id=self.network_id, ip_version=4, cidr="10.0.0.0/8")
        self.group_id = self.tenant.create_security_group()
        self.address_group_id = self.api.create_resource("address_group", addresses=["10.0.0.0/8"])["id"]
        self.tenant.create_rule(self.group_id, protocol="tcp", dst_port=80,
                                remote_address_group_id=self.address_group_id)
        switches = cluster.get_nodes("switch")[:1 if layout.has_cheap_peers else layout.peer_count + 1]
        self.hosts = [self._create_host(index, switch) for index, switch in enumerate(switches) if layout.has_udp_ports]
        cluster.admin.wait_until_enforced()
        cluster.wait_until_switches_recovered()
        if layout.has_cheap_peers:
            self._add_cheap_peers()

    def enlarge_policy(self, rule_count: int, prefix_count: int) -> None:
        """Add rules that outrank the allowing one but match no connection, and prefixes that cannot be merged."""
        generator = random.Random(1)
        prefixes = [f"{ipaddress.ip_address(number << 9)}/24"
                    for number in generator.sample(range(11 << 15, 100 << 15), prefix_count + rule_count)]
        for batch in split_into_batches(prefixes[rule_count:], 10_000):
            self.add_addresses(batch)
        rules = [{"security_group_id": self.group_id, "direction": "ingress", "protocol": "tcp",
                  "port_range_min": 1 + index % 80, "port_range_max": 100 + index, "remote_ip_prefix": prefix,
                  "priority": index % 1000, "action": generator.choice(["allow", "deny"])}
                 for index, prefix in enumerate(prefixes[:rule_count])]
        for batch in split_into_batches(rules, BULK_SIZE):
            self.api.call("POST", "/v2.0/security-group-rules", {"security_group_rules": batch})
        self.api.wait_until_enforced()

    def prepare_prefixes(self, count: int) -> list[str]:
        """Return new prefixes. A new port owns the first, because otherwise adding them would make no entry stale."""
        block = f"101.{self.api.last_epoch % 256}"
        addresses = [f"{block}.{1 + index // 128}.{index % 128 * 2}" for index in range(count)]
        subnet = self.api.create_resource("subnet", network_id=self.network_id, ip_version=4, cidr=f"{block}.0.0/16")
        self.api.create_resource("port", network_id=self.network_id,
                                 fixed_ips=[{"subnet_id": subnet["id"], "ip_address": addresses[0]}])
        self.api.wait_until_enforced()
        return [f"{address}/32" for address in addresses]

    def add_addresses(self, prefixes: Sequence[str]) -> None:
        self.api.call("PUT", f"/v2.0/address-groups/{self.address_group_id}/add_addresses", {"addresses": prefixes})

    def allow_services(self) -> None:
        self.api.create_resource(
            "security_group_rule", security_group_id=self.group_id, direction="ingress", protocol="tcp",
            port_range_min=SERVICE_PORTS[0], port_range_max=SERVICE_PORTS[-1], remote_ip_prefix="10.0.0.0/8")

    def get_metric(self, name: str) -> float:
        return self.cluster.fetch_metrics("switch-0")[f"epochwall_{name}"]

    def count_flow_records(self) -> tuple[float, float]:
        """Return how many the first switch has written, and how many it has omitted."""
        metrics = self.cluster.fetch_metrics("switch-0")
        return (metrics.get("epochwall_switch_flow_records_total", 0),
                sum(count for name, count in metrics.items() if "omitted_flow_records" in name))

    def attach_guest(self, stack: ExitStack, host_index: int) -> Guest:
        vm = NamespaceVm(self.tenant, host_index, [self.group_id])
        stack.callback(vm.close)
        self.cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        return Guest(vm, vm.device, vm.address)

    def _add_cheap_peers(self) -> None:
        """Register hosts without a process. They are draining, so that the three real ones stay the holders."""
        admin, vms = self.cluster.admin, self.layout.list_cheap_peers(FIRST_CHEAP_PEER_ADDRESS)
        host_ids = [f"peer-{index}" for index in range(len(vms))]
        admin.call("POST", "/v1/hosts", {"hosts": [
            {"host_id": host_id, "tunnel_address": f"{vm['tunnel_address']}:{CHEAP_PEER_PORT}"}
            for host_id, vm in zip(host_ids, vms)]})
        ports = admin.call("POST", "/v2.0/ports", {"ports": [{
            "project_id": self.api.project_id, "network_id": self.network_id, "security_groups": [self.group_id],
            "fixed_ips": [{"ip_address": vm["address"]}], "binding:host_id": host_id,
        } for host_id, vm in zip(host_ids, vms)]})["ports"]
        for host_id in host_ids:
            admin.call("PUT", f"/v1/hosts/{host_id}", {"host": {"draining": True}})
        for vm, port in zip(vms, ports):
            vm.update(port_number=int(port["binding:vif_details"]["port_number"]), binding=port["epoch"])
        self.hosts += self.layout.group_cheap_peers(vms)
        self.cluster.wait_until_switches_recovered()
        config = json.loads(get_config_path(self.cluster, "switch-0").read_text())
        self.peers = {
            "format": "epochwall", "switch_address": config["switch"]["tunnel_address"], "port": CHEAP_PEER_PORT,
            "cluster_id": config["cluster_id"], "key_file": config["switch"]["tunnel_key_file"],
            "protection": config["switch"].get("tunnel_protection", ""), **self._fetch_tenant_and_stamp(vms[0])}

    def _fetch_tenant_and_stamp(self, server: Report) -> dict[str, int]:
        """The API does not show a tenant's number, but the VNI of a SYN to `server` does."""
        def parse_endpoint(text: str) -> tuple[str, int]:
            address, port = text.split(":")
            return address, int(port)

        client = self.hosts[0]["vms"][0]
        with socket.socket(type=socket.SOCK_DGRAM) as hypervisor, socket.socket(type=socket.SOCK_DGRAM) as peer:
            hypervisor.bind(parse_endpoint(self.layout.list_shard_addresses()[0]))
            peer.bind((server["tunnel_address"], CHEAP_PEER_PORT))
            peer.settimeout(1)
            syn = client["port_number"].to_bytes(8) + build_tcp(client["address"], server["address"], 1, 80, SYN)
            for _ in range(20):
                hypervisor.sendto(syn, parse_endpoint(self.hosts[0]["vm_link"]))
                with suppress(TimeoutError):
                    if tenant := int.from_bytes((datagram := peer.recv(2000))[4:7]):
                        return {"tenant": tenant, "stamp": int.from_bytes(datagram[26:32])}
        raise TimeoutError(f"switch-0 sent no SYN to {server['tunnel_address']}")

    def _create_host(self, host_index: int, switch: Report) -> Report:
        addresses = self.layout.list_vm_addresses(host_index)
        network_id = self.first_network_id if self.layout.is_routed and host_index == 0 else self.network_id
        if self.layout.is_routed:
            subnet = self.api.create_resource("subnet", network_id=network_id, cidr=f"10.0.{host_index}.0/24")
            self.api.call("PUT", f"/v2.0/routers/{self.router_id}/add_router_interface", {"subnet_id": subnet["id"]})
        udp_addresses = dict(zip(addresses, itertools.cycle(self.layout.list_shard_addresses())))
        ports = self.cluster.admin.call("POST", "/v2.0/ports", {"ports": [{
            "project_id": self.api.project_id, "network_id": network_id, "security_groups": [self.group_id],
            "fixed_ips": [{"ip_address": address}], "binding:host_id": switch["host_id"],
            "binding:profile": {"udp_address": udp_address},
        } for address, udp_address in udp_addresses.items()]})["ports"]
        numbers = {address: int(port["binding:vif_details"]["port_number"])
                   for address, port in zip(udp_addresses, ports)}
        return {"vm_link": switch["vm_link"],
                "vms": [{"address": address, "port_number": numbers[address], "binding": ports[0]["epoch"]}
                        for address in addresses]}


@contextmanager
def run_epochwall(layout: Layout, build_directory: Path = BUILD_DIRECTORY,
                  is_polling: bool = False, flow_record_rate: int = 0) -> Iterator[EpochwallTestbed]:
    """With a `flow_record_rate`, every connection is logged, and each switch writes that many records a second."""
    with tempfile.TemporaryDirectory(prefix="epochwall-datapath-") as directory:
        cluster = Cluster(Path(directory), build_directory)
        try:
            cluster.start("--hosts", 1 + max(0 if layout.has_cheap_peers else layout.peer_count, HOLDER_COUNT),
                          "--workers", layout.get_worker_count(1))
            if layout.worker_count != layout.get_worker_count(1):
                restart_with_settings(cluster, ["switch-0"], {"workers": layout.worker_count})
            if is_polling:
                restart_with_settings(cluster, cluster.get_node_names("switch")[:layout.peer_count + 1],
                                      {"busy_poll_microseconds": 10_000})
            if flow_record_rate:
                restart_with_settings(cluster, cluster.get_node_names("switch"),
                                      {"flow_log": {"records_per_second": flow_record_rate, "max_mebibytes": 256}})
            testbed = EpochwallTestbed(cluster, layout)
            if flow_record_rate:
                create_log(testbed.api)
            yield testbed
        finally:
            Cluster(cluster.directory).destroy()  # With this build, whose options are known.


@contextmanager
def connect_epochwall_guests(worker_count: int, pair_count: int, build_directory: Path = BUILD_DIRECTORY,
                             is_polling: bool = False) -> Iterator[list[GuestPair]]:
    layout = Layout(worker_count, peer_count=1)
    with run_epochwall(layout, build_directory, is_polling) as testbed, ExitStack() as stack:
        testbed.allow_services()
        yield [(testbed.attach_guest(stack, 0), testbed.attach_guest(stack, 1)) for _ in range(pair_count)]
