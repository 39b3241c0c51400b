"""A whole local cluster, with the tag, the shared-memory table and replicas as they are by default."""

import ipaddress
import json
import random
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from load_driver import VMS_PER_HOST, Report, Testbed, allocate_shard_addresses, get_vm_address
from support.cluster import Cluster
from support.vm import Tenant

BULK_SIZE = 250


def split_into_batches(items: Sequence, size: int) -> list[Sequence]:
    return [items[start:start + size] for start in range(0, len(items), size)]


class EpochwallTestbed(Testbed):
    """Every VM is in one group, which allows TCP port 80 from an address group that covers them all."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster.directory, [], allocate_shard_addresses(), lambda: cluster.get_process_id("switch-0"),
                         [cluster.get_process_id(name) for name in cluster.get_node_names("switch")[1:]])
        self.cluster = cluster
        self.peak_rates: dict[float, float] = {}  # By Zipf exponent.
        self.tenant = Tenant(cluster)
        self.api = self.tenant.api
        cluster.admin.call("PUT", f"/v2.0/quotas/{self.api.project_id}", {"quota": {"connections_per_host": 4_000_000}})
        self.network_id = self.api.create_resource("network", name="load")["id"]
        self.subnet_id = self.api.create_resource(
            "subnet", network_id=self.network_id, ip_version=4, cidr="10.0.0.0/8")["id"]
        self.group_id = self.tenant.create_security_group()
        self.address_group_id = self.api.create_resource("address_group", addresses=["10.0.0.0/8"])["id"]
        self.tenant.create_rule(self.group_id, protocol="tcp", dst_port=80,
                                remote_address_group_id=self.address_group_id)
        self.hosts = [self._create_host(index, switch) for index, switch in enumerate(cluster.get_nodes("switch"))]
        cluster.admin.wait_until_enforced()
        cluster.wait_until_switches_recovered()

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

    def add_addresses(self, prefixes: Sequence[str]) -> None:
        self.api.call("PUT", f"/v2.0/address-groups/{self.address_group_id}/add_addresses", {"addresses": prefixes})

    def configure_switches(self, **fields: int | None) -> None:
        """Set `fields` of every switch's SwitchConfig, and restart them. None selects the default."""
        names = self.cluster.get_node_names("switch")
        for name in names:
            path = self.cluster.directory / "nodes" / name / "config.json"
            config = json.loads(path.read_text())
            config["switch"].update(fields)
            path.write_text(json.dumps(config))
        self.cluster.restart_nodes(*names)
        self.peer_process_ids = [self.cluster.get_process_id(name) for name in names[1:]]
        self.cluster.wait_until_switches_recovered()

    @contextmanager
    def use_switch_settings(self, **fields: int) -> Iterator[None]:
        self.configure_switches(**fields)
        yield
        self.configure_switches(**dict.fromkeys(fields))

    def get_metric(self, name: str) -> float:
        return self.cluster.fetch_metrics("switch-0")[f"epochwall_{name}"]

    def _create_host(self, host_index: int, switch: Report) -> Report:
        addresses = [get_vm_address(host_index, index) for index in range(VMS_PER_HOST)]
        ports = self.cluster.admin.call("POST", "/v2.0/ports", {"ports": [{
            "project_id": self.api.project_id, "network_id": self.network_id, "security_groups": [self.group_id],
            "fixed_ips": [{"subnet_id": self.subnet_id, "ip_address": address}], "binding:host_id": switch["host_id"],
            "binding:profile": {"udp_address": self.shard_addresses[index % len(self.shard_addresses)]},
        } for index, address in enumerate(addresses)]})["ports"]
        return {"vm_link": switch["vm_link"], "vms": [
            {"address": address, "port_number": int(port["binding:vif_details"]["port_number"])}
            for address, port in zip(addresses, ports)]}


@contextmanager
def run_epochwall(host_count: int) -> Iterator[EpochwallTestbed]:
    with tempfile.TemporaryDirectory(prefix="epochwall-datapath-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start("--hosts", host_count)
            yield EpochwallTestbed(cluster)
        finally:
            cluster.destroy()
