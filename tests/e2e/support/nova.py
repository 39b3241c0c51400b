"""Adds Placement, Glance and Nova, with its fake driver, to a Cloud."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .api import Json
from .openstack_cloud import UNPACKED_ROOT, Cloud, User
from .waiting import wait_until


class Nova:
    def __init__(self, cloud: Cloud, ca_file: str, host_ids: Sequence[str]) -> None:
        """`ca_file` verifies the Networking API."""
        self.cloud = cloud
        self.url = f"http://{cloud.address}:8774/v2.1"
        self._write_configs(ca_file)
        with ThreadPoolExecutor() as pool:
            database = pool.submit(cloud.run_commands, "nova", "nova.cmd.manage", [
                ["api_db", "sync"], ["cell_v2", "map_cell0", "--database_connection", cloud.create_database("cell0")],
                ["cell_v2", "create_cell"], ["db", "sync"]])
            cloud.start_process("placement", "/usr/bin/placement-api", "--host", cloud.address, "--port", 8778)
            cloud.register_service("placement", f"http://{cloud.address}:8778")
            cloud.register_service("compute", self.url)
            self.image_id = self._start_glance()
            database.result()
        cloud.wait_until_listening("placement", 8778)
        cloud.start_process("nova", "-P", Path(__file__).with_name("nova_services.py"), *host_ids)
        cloud.wait_until_listening("nova", 8774)
        self.call("POST", "/flavors", {"flavor": {"id": "tiny", "name": "tiny", "ram": 64, "vcpus": 1, "disk": 1}})

    def _write_configs(self, ca_file: str) -> None:
        cloud = self.cloud
        login = {"auth_type": "password", **cloud.get_service_auth()}
        middleware = {"keystone_authtoken": {"interface": "public", **login}}
        cloud.write_config("placement", {
            "placement_database": {"connection": cloud.create_database("placement"), "sync_on_startup": True},
            **middleware})
        cloud.write_config("glance", {
            "DEFAULT": {"bind_host": cloud.address, "workers": 0},
            "database": {"connection": cloud.create_database("glance")},
            "glance_store": {"filesystem_store_datadir": cloud.directory / "images"},
            "paste_deploy": {"flavor": "keystone", "config_file": next(UNPACKED_ROOT.rglob("glance-api-paste.ini"))},
            **middleware})
        cloud.write_config("nova", {
            "DEFAULT": {"my_ip": cloud.address, "osapi_compute_listen": cloud.address, "state_path": cloud.directory,
                        "transport_url": "fake:/", "compute_driver": "fake.FakeLiveMigrateDriver"},
            "wsgi": {"api_paste_config": next(UNPACKED_ROOT.glob("**/nova*/api-paste.ini"))},
            "oslo_concurrency": {"lock_path": cloud.directory / "locks"},
            "api_database": {"connection": cloud.create_database("nova_api")},
            "database": {"connection": cloud.create_database("nova")},
            "placement": login, "neutron": {"cafile": ca_file, **login}, **middleware})

    def _start_glance(self) -> str:
        """Return the ID of an image."""
        cloud = self.cloud
        url = f"http://{cloud.address}:9292"
        cloud.run_commands("glance", "glance.cmd.manage", [["db_sync"]])
        cloud.start_process("glance", "-m", "glance.cmd.api", "--config-file", "glance.conf")
        cloud.register_service("image", url)
        cloud.wait_until_listening("glance", 9292)
        image_id = cloud.send("POST", f"{url}/v2/images", {
            "name": "empty", "disk_format": "raw", "container_format": "bare", "visibility": "public"}).body["id"]
        cloud.send("PUT", f"{url}/v2/images/{image_id}/file", bytes(1024))
        return image_id

    def call(self, method: str, path: str, body: Any = None, token: str | None = None) -> Any:
        return self.cloud.send(method, self.url + path, body, token).body

    def create_instance(self, user: User, **fields: Any) -> str:
        return self.call("POST", "/servers", {"server": {
            "name": "instance", "imageRef": self.image_id, "flavorRef": "tiny", **fields}}, user.token)["server"]["id"]

    def get_instance(self, instance_id: str) -> Json:
        instance = self.call("GET", f"/servers/{instance_id}")["server"]
        assert instance["status"] != "ERROR", instance.get("fault")
        return instance

    def wait_until_active(self, instance_id: str) -> Json:
        def find_active_instance() -> Json | None:
            instance = self.get_instance(instance_id)
            return instance if instance["status"] == "ACTIVE" and not instance["OS-EXT-STS:task_state"] else None

        return wait_until(find_active_instance, "the instance is active", timeout=120, interval=0.3)

    def count_events(self, name: str, port_id: str) -> int:
        return self.cloud.read_log("nova").count(f"Creating event network-vif-{name}:{port_id}")
