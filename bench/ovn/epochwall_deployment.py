"""A local Epochwall cluster as `epochwall up` makes it: replicated, durable and with TLS on every link."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from layout import RULE_PORTS, TenantLayout, get_port_address
from support.api import ApiClient, Response
from support.cluster import Cluster


class EpochwallDeployment:
    def __init__(self, cluster: Cluster, tenants: list[TenantLayout]) -> None:
        self._cluster = cluster
        self._host_count = len(cluster.get_nodes("switch"))
        self._address_groups = [self._create_tenant(tenant) for tenant in tenants]
        self.add_address_and_wait(0, "192.0.2.1")

    def add_address(self, tenant_index: int, address: str) -> None:
        self._send_edit(tenant_index, address)

    def add_address_and_wait(self, tenant_index: int, address: str) -> None:
        result = self._cluster.admin.wait_until_enforced(self._send_edit(tenant_index, address).epoch)
        assert result["enforced_host_count"] == self._host_count, result

    def list_process_ids(self) -> list[int]:
        return [self._cluster.get_process_id(name)
                for name in self._cluster.get_node_names("etcd", "controller", "relay", "switch")]

    def _send_edit(self, tenant_index: int, address: str) -> Response:
        api, group_id = self._address_groups[tenant_index]
        response = api.send("PUT", f"/v2.0/address-groups/{group_id}/add_addresses", {"addresses": [address]})
        assert response.status == 200, response
        return response

    def _create_tenant(self, tenant: TenantLayout) -> tuple[ApiClient, str]:
        api = self._cluster.admin.create_project()
        network_id = api.create_resource("network", name="network")["id"]
        subnet_id = api.create_resource("subnet", network_id=network_id, ip_version=4, cidr="10.0.0.0/16")["id"]
        address_group_id = api.create_resource("address_group", name="clients", addresses=tenant.addresses)["id"]
        group_id = api.create_resource("security_group", name="group")["id"]
        api.call("POST", "/v2.0/security-group-rules", {"security_group_rules": [
            {"security_group_id": group_id, "direction": "ingress", "protocol": "tcp", "port_range_min": port,
             "port_range_max": port, "remote_address_group_id": address_group_id}
            for port in RULE_PORTS]})
        self._cluster.admin.call("POST", "/v2.0/ports", {"ports": [
            {"project_id": api.project_id, "network_id": network_id, "security_groups": [group_id],
             "fixed_ips": [{"subnet_id": subnet_id, "ip_address": get_port_address(index)}],
             "binding:host_id": f"host-{host}", "binding:profile": {"udp_address": "127.0.0.1:9"}}
            for index, host in enumerate(tenant.port_hosts)]})
        return api, address_group_id


@contextmanager
def run_epochwall(host_count: int, tenants: list[TenantLayout]) -> Iterator[EpochwallDeployment]:
    with tempfile.TemporaryDirectory(prefix="epochwall-ovn-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start("--hosts", host_count)
            yield EpochwallDeployment(cluster, tenants)
        finally:
            cluster.stop()
