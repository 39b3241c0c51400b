"""A request of which several copies exist takes effect once, or never."""

import http.server
import json
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import find_active_controller
from support.etcd import replace_every_etcd_disk, wait_for_switches
from support.programs import run_epochwall
from support.vm import Tenant
from support.waiting import wait_until


def test_repeated_deletion_spares_newer_connections(tenant: Tenant) -> None:
    group_id = tenant.create_open_security_group()
    client, server = tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])
    deletion = ("DELETE", "/v1/connections?l4_port=80", None, {"Idempotency-Key": "key"})
    Connection(client, server).open()
    response = tenant.api.request(*deletion)
    assert response.body["initiator_count"] == 1
    reconnection = Connection(client, server).open()
    replay = tenant.api.request(*deletion)
    reconnection.assert_flowing()
    assert (replay.body, replay.headers["Idempotent-Replayed"]) == (response.body, "true")


def test_deletion_without_a_stored_response_counts_its_earlier_attempt(start_cluster: Callable[..., Cluster],
                                                                       tmp_path: Path) -> None:
    tenant = Tenant(start_cluster(2))
    group_id = tenant.create_open_security_group()
    Connection(tenant.create_vm(0, [group_id]), tenant.create_vm(1, [group_id])).open()
    tenant.cluster.run_command("backup", tmp_path / "backup")
    deletion = ("DELETE", "/v1/connections?l4_port=80", None, {"Idempotency-Key": "key"})
    assert tenant.api.request(*deletion).body["initiator_count"] == 1
    replace_every_etcd_disk(tenant.cluster)
    tenant.cluster.run_command("restore", tmp_path / "backup", "--keep-tokens")
    tenant.cluster.start_nodes(*tenant.cluster.get_node_names("controller"))
    wait_for_switches(tenant.cluster, tenant.api.create_resource("network")["epoch"])
    retry = tenant.api.request(*deletion)
    assert "Idempotent-Replayed" not in retry.headers
    assert (retry.body["initiator_count"], retry.body["responder_count"]) == (1, 1)


@pytest.mark.parametrize("parameter, kind", [("rule", "security_group_rule"), ("port", "port")])
def test_interrupted_deletion_is_completed_after_its_resource_is_deleted(start_cluster: Callable[..., Cluster],
                                                                         parameter: str, kind: str) -> None:
    cluster = start_cluster(2)
    tenant = Tenant(cluster)
    group_id = tenant.create_security_group(allow_egress=False)
    rule_id = tenant.create_rule(group_id, direction="egress", protocol="tcp")
    client = tenant.create_vm(0, [group_id])
    Connection(client, tenant.create_vm(1, [tenant.create_open_security_group()])).open()
    resource_id = rule_id if parameter == "rule" else client.id
    deletion = ("DELETE", f"/v1/connections?{parameter}={resource_id}", None, {"Idempotency-Key": "key"})
    active = find_active_controller(cluster)
    # The paused holder keeps the deletion waiting.
    with ThreadPoolExecutor(1) as pool, cluster.keep_paused("switch-1"):
        attempt = pool.submit(tenant.api.send, *deletion, url=f"https://{cluster.get_node(active)['service_address']}")
        wait_until(lambda: tenant.api.call("GET", "/v1/connections?host_id=host-0")["count"] == 0,
                   "the deletion has reached the client's host")
        cluster.kill_nodes(active)
        assert attempt.exception() is not None
    tenant.api.delete_resource(kind, resource_id)
    retry = tenant.api.request(*deletion)
    assert retry.status == 200, retry.body


def test_refused_deletion_stays_refused(tenant: Tenant) -> None:
    deletion = ("DELETE", "/v1/connections?network=later", None, {"Idempotency-Key": "key"})
    assert tenant.api.request(*deletion).status == 404
    tenant.api.create_resource("network", name="later")
    assert tenant.api.request(*deletion).status == 404


def run_with_scripted_controllers(directory: Path, controller_count: int, get_status: Callable[[str], int | None],
                                  *arguments: object) -> int:
    """Return the command's exit code. `get_status` takes a request's method, and returns None to disconnect."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if status := get_status(self.command):
                body = json.dumps({"projects": [{"id": "project"}], "tenant": {"tenant_id": "project"},
                                   "NeutronError": {"message": "scripted"}}).encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        do_DELETE = do_OPTIONS = do_POST = do_GET

    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key],
                   check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with ExitStack() as stack:
        urls = []
        for _ in range(controller_count):
            server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(server.shutdown)
            urls.append(f"https://127.0.0.1:{server.server_port}")
        result = run_epochwall(*arguments, check=False, environment={
            "OS_ENDPOINT": ",".join(urls), "OS_CACERT": str(certificate), "OS_TOKEN": "token"})
    return result.returncode


@pytest.mark.parametrize("statuses, expected_exit_code", [
    ([401], 1), ([429, 401], 1), ([None, 409], 1), ([None, 401], 3), ([503, 401], 3), ([507], 3)])
def test_exit_code_1_means_that_no_attempt_had_an_effect(tmp_path: Path, statuses: list[int | None],
                                                         expected_exit_code: int) -> None:
    remaining_statuses = list(statuses)
    exit_code = run_with_scripted_controllers(
        tmp_path, 1, lambda method: remaining_statuses.pop(0) if method == "DELETE" else 200,
        "delete-connections", "--all")
    assert (exit_code, remaining_statuses) == (expected_exit_code, [])


def test_write_to_a_distant_controller_is_sent_once(tmp_path: Path) -> None:
    methods = []

    def get_status(method: str) -> int:
        methods.append(method)
        time.sleep(1 if method == "POST" else 0.5)
        return 409 if method == "POST" else 200

    assert run_with_scripted_controllers(tmp_path, 2, get_status, "token", "create") == 1
    assert methods.count("POST") == 1
