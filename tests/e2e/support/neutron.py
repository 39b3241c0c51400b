"""Adds Neutron's API server, without agents, to a Cloud. It is in the region `old`."""

import json
from pathlib import Path
from typing import Any

from .api import Json, get_path
from .cluster import Cluster
from .openstack_cloud import UNPACKED_ROOT, Cloud

# Neutron's migrations do not support SQLite.
SERVER_SCRIPT = """
import neutron.cmd.eventlet.server, sqlalchemy
from neutron.db.migration.models import head
head.get_metadata().create_all(sqlalchemy.create_engine("sqlite:///neutron.db"))
neutron.cmd.eventlet.server.main()
"""


class Neutron:
    def __init__(self, cloud: Cloud) -> None:
        self.cloud = cloud
        self.url = f"http://{cloud.address}:9696"
        cloud.write_config("neutron", {
            "DEFAULT": {"bind_host": cloud.address, "core_plugin": "ml2", "service_plugins": "router,qos,log",
                        "transport_url": "fake:/", "api_workers": 0, "rpc_workers": 0, "state_path": cloud.directory,
                        "notify_nova_on_port_status_changes": False, "notify_nova_on_port_data_changes": False,
                        "api_paste_config": next(UNPACKED_ROOT.glob("**/neutron*/api-paste.ini"))},
            "ml2": {"extension_drivers": "port_security,qos", "mechanism_drivers": "openvswitch"},
            "oslo_concurrency": {"lock_path": cloud.directory / "locks"},
            "database": {"connection": cloud.create_database("neutron")},
            "keystone_authtoken": {"interface": "public", "auth_type": "password", **cloud.get_service_auth()}})
        cloud.start_process("neutron", "-c", SERVER_SCRIPT, "--config-file", "neutron.conf")
        cloud.create_entity("region", id="old")
        cloud.register_service("network", self.url, region="old")
        cloud.wait_until_listening("neutron", 9696)

    def write_clouds_file(self, path: Path) -> None:
        path.write_text(json.dumps({"clouds": {"old": {"region_name": "old", "auth": self.cloud.get_service_auth()}}}))

    def call(self, method: str, path: str, body: Any = None) -> Any:
        return self.cloud.send(method, self.url + path, body).body

    def create_resource(self, kind: str, **fields: Any) -> Json:
        return self.call("POST", get_path(kind), {kind: fields})[kind]


class NeutronImport:
    """Creates the resources of one project in Neutron, and imports them."""

    def __init__(self, neutron: Neutron, cluster: Cluster, project_id: str, clouds_file: Path) -> None:
        self.neutron = neutron
        self.cluster = cluster
        self.project_id = project_id
        self.clouds_file = clouds_file
        neutron.write_clouds_file(clouds_file)

    def create_resource(self, kind: str, **fields: Any) -> str:
        return self.neutron.create_resource(kind, project_id=self.project_id, **fields)["id"]

    def create_routed_network(self, public_network_id: str, snat_address: str, **gateway: Any) -> tuple[str, str]:
        """Return the IDs of the network and its router."""
        network_id = self.create_resource("network", mtu=1400)
        subnet_id = self.create_resource("subnet", network_id=network_id, ip_version=4, cidr="10.0.0.0/24")
        router_id = self.create_resource("router", external_gateway_info={
            "network_id": public_network_id, "external_fixed_ips": [{"ip_address": snat_address}], **gateway})
        self.neutron.call("PUT", get_path("router", router_id) + "/add_router_interface", {"subnet_id": subnet_id})
        return network_id, router_id

    def run_import(self, *options: str, exit_code: int = 0) -> list[str]:
        """Return the omissions."""
        result = self.cluster.run_command("import", "neutron", self.clouds_file, "--project", self.project_id, "--json",
                                          *options, check=False)
        assert result.returncode == exit_code, result.stdout + result.stderr
        return json.loads(result.stdout)["omissions"]
