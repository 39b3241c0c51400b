"""An instance's port is unbound while Nova answers 503. The active controller is killed, and Nova returns.

--control kills no controller.
"""

import json
import shutil
import signal
import tempfile
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.api_cluster import IS_CONTROL, Cluster, Tenant, Vm, run_repro, wait_until
from support.openstack_cloud import Cloud

event_names = []
is_nova_down = threading.Event()


class NovaHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        status = 503 if is_nova_down.is_set() else 200
        if status == 200:
            event_names.extend(event["name"] for event in events)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def check_events(cluster):
    vm = Vm(Tenant(cluster), 0, "10.0.0.10")
    path = f"/v2.0/ports/{vm.port_id}"
    cluster.request("PUT", path, {"port": {"device_owner": "compute:nova", "device_id": str(uuid.uuid4())}})
    assert wait_until(lambda: event_names[-1:] == ["network-vif-plugged"], timeout_s=30), event_names
    is_nova_down.set()
    cluster.request("PUT", path, {"port": {"binding:host_id": ""}})
    time.sleep(2)
    if not IS_CONTROL:
        status = cluster.run("status", check=False, quiet=True).stdout
        cluster.send_signal(signal.SIGKILL, status.partition("active: ")[2].split()[0])
    assert cluster.request("GET", path)["port"]["status"] == "DOWN"
    is_nova_down.clear()
    if not wait_until(lambda: event_names[-1] == "network-vif-unplugged", timeout_s=40):
        return (
            "expected network-vif-unplugged for the port, which is DOWN; 40 s after its return, Nova has only "
            f"{event_names}"
        )


def check():
    cloud = Cloud(Path(tempfile.mkdtemp(prefix="cloud-")))
    try:
        cloud.start()
        threading.Thread(
            target=ThreadingHTTPServer((cloud.address, 8774), NovaHandler).serve_forever, daemon=True
        ).start()
        cloud.register_service("compute", f"http://{cloud.address}:8774/v2.1")
        with Cluster("--hosts", 2, "--keystone", cloud.clouds_file) as cluster:
            return check_events(cluster)
    finally:
        cloud.close()
        shutil.rmtree(cloud.directory, ignore_errors=True)


run_repro(check)
