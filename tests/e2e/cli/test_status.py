"""`status` with a partial view of the control plane."""

import json
import ssl
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster
from support.programs import run_epochwall
from support.waiting import wait_until


def test_status_finds_the_active_controller_through_any_one_endpoint(cluster: Cluster) -> None:
    cluster.wait_until_switches_recovered()
    for url in cluster.admin.urls:
        result = run_epochwall("status", "--json", environment={
            "OS_ENDPOINT": url, "OS_CACERT": cluster.admin.ca_file, "OS_TOKEN": cluster.admin.token})
        report = json.loads(result.stdout)
        assert report["active_controller"] and report["switches"]["host_count"] == len(cluster.get_nodes("switch"))


def test_status_through_any_one_endpoint_reports_a_dead_relay(start_cluster: Callable[..., Cluster]) -> None:
    def fetch_relays(url: str) -> Any:
        result = run_epochwall("status", "--json", check=False, environment={
            "OS_ENDPOINT": url, "OS_CACERT": cluster.admin.ca_file, "OS_TOKEN": cluster.admin.token})
        return json.loads(result.stdout)["relays"]

    cluster = start_cluster(0)
    cluster.kill_nodes("relay-2")
    project = cluster.admin.create_project()
    for url in cluster.admin.urls:
        wait_until(lambda: fetch_relays(url) == {"relay-0": True, "relay-1": True, "relay-2": False},
                   f"status through {url} names the dead relay")
        assert project.send("GET", "/v1/health/active", url=url).status == 401


def test_status_through_one_endpoint_reports_the_other_controllers(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    cluster.kill_nodes("controller-2")

    def fetch_controllers() -> Any:
        return json.loads(run_epochwall("status", "--json", check=False, environment={
            "OS_ENDPOINT": cluster.admin.urls[0], "OS_CACERT": cluster.admin.ca_file,
            "OS_TOKEN": cluster.admin.token}).stdout)["controllers"]

    expected = {"controller-0": True, "controller-1": True, "controller-2": False}
    wait_until(lambda: fetch_controllers() == expected, "status names controller-2")


@pytest.mark.parametrize("is_link_reopened", [True, False])
def test_status_reports_only_a_relay_that_stays_unreachable(tmp_path: Path, is_link_reopened: bool) -> None:
    """A relay's link is reopened after a certificate rotation."""
    relay = {"name": "relay-0", "reachable": False, "certificate_expiry": None}
    bodies = {"/v1/health": {"controller": "controller-0", "active": True, "ready": True, "problem": "",
                             "certificate_expiry": None, "etcd_members": [], "relays": [relay]},
              "/v1/hosts": {"hosts": []},
              "/v1/status": {"problems": [], "earliest_certificate_expiry": None}}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = json.dumps(bodies[self.path]).encode()
            relay["reachable"] = is_link_reopened
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key],
                   check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        result = run_epochwall("status", "--json", check=False, environment={
            "OS_ENDPOINT": f"https://127.0.0.1:{server.server_port}", "OS_CACERT": str(certificate),
            "OS_TOKEN": "token"})
        server.shutdown()
    assert json.loads(result.stdout)["relays"] == {"relay-0": is_link_reopened}
    assert result.returncode == (0 if is_link_reopened else 1)
