"""A local cluster as the Networking service of the real Keystone and Nova, with Nova's fake driver."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

from support.api import ApiClient
from support.cluster import Cluster
from support.ethernet import get_tap_name, run_adopter, run_ip
from support.nova import Nova
from support.openstack_cloud import Cloud
from support.waiting import wait_until

IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *values, flush=True)


def run_repro(check):
    """`check` gets an ExitStack, and returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("OS_", "EPOCHWALL_")) and not name.lower().endswith("_proxy")
        }
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with ExitStack() as stack:
            bug = check(stack)
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)


class NovaWithServiceUser(Nova):
    """Has the section [service_user], which Nova's installation guide requires."""

    def _write_configs(self, ca_file):
        super()._write_configs(ca_file)
        options = {"send_service_user_token": True, "auth_type": "password", **self.cloud.get_service_auth()}
        with open(self.cloud.directory / "nova.conf", "a") as config:
            config.write("[service_user]\n" + "".join(f"{key} = {value}\n" for key, value in options.items()))


class Site:
    def __init__(self, stack, host_ids):
        self.stack = stack
        directory = Path(tempfile.mkdtemp(prefix="repro-"))
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        self.cloud = cloud = Cloud(directory)
        stack.callback(cloud.close)
        cloud.start()
        self.cluster = cluster = Cluster(directory / "cluster")
        stack.callback(cluster.destroy)
        cluster.start("--hosts", 2, "--keystone", cloud.clouds_file)
        for host_id in host_ids:
            cluster.run_command("node", "add", "switch", "--host-id", host_id)
        cloud.register_service("network", cluster.admin.urls[0])
        self.nova = NovaWithServiceUser(cloud, cluster.admin.ca_file, host_ids)
        stack.enter_context(run_adopter(cluster))
        self.member = cloud.create_user(cloud.create_project(), "member")
        self.api = ApiClient(cluster.admin.urls, cluster.admin.ca_file, self.member.token)
        self.network_id = self.api.create_resource("network", name="net")["id"]
        self.api.create_resource("subnet", network_id=self.network_id, cidr="10.0.0.0/16", ip_version=4)
        log("the services run")

    def boot_instance(self):
        """Returns the instance's ID once its port is ACTIVE."""
        instance_id = self.nova.create_instance(self.member, networks=[{"uuid": self.network_id}])
        wait_until(
            lambda: f"{instance_id} waits for 1" in self.cloud.read_log("nova"),
            "Nova waits for the port",
            timeout=120,
            interval=0.3,
        )
        [port] = self.api.call("GET", f"/v2.0/ports?device_id={instance_id}")["ports"]
        run_ip("link", "add", get_tap_name(port), "type", "veth", "peer", "name", "guest0")
        self.stack.callback(run_ip, "link", "delete", "guest0")  # That ends the device's holder.
        run_ip("link", "set", "guest0", "up")
        wait_until(lambda: self.api.get_resource("port", port["id"])["status"] == "ACTIVE", "the port is ACTIVE", 30)
        return instance_id

    def get_instance(self, instance_id):
        return self.nova.call("GET", f"/servers/{instance_id}")["server"]
