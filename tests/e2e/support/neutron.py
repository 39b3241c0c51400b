"""Adds Neutron's API server, without agents, to a Cloud. It is in the region `old`."""

import json
from pathlib import Path
from typing import Any

from .api import Json, get_path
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
            "DEFAULT": {"bind_host": cloud.address, "core_plugin": "ml2", "service_plugins": "router,qos",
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
