"""`apply` while a backup is restored."""

import json
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support.cluster import Cluster
from support.large_group import create_large_group
from support.programs import run_epochwall
from support.vm import Tenant


@contextmanager
def intercept_first_request(cluster: Cluster, method: str, callback: Callable[[], object]) -> Iterator[str]:
    """Yield the URL of a proxy for the API that calls `callback` before it forwards the first request with `method`."""
    lock, pending_callbacks = threading.Lock(), [callback]

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            if self.command == method:
                with lock:
                    if pending_callbacks:
                        pending_callbacks.pop()()
            headers = {name: self.headers[name] for name in ("X-Auth-Token", "Idempotency-Key") if name in self.headers}
            response = cluster.admin.request(self.command, self.path, body, headers)
            contents = b"" if response.body is None else json.dumps(response.body).encode()
            self.send_response(response.status)
            for name, value in response.headers.items():
                if name.lower().startswith("x-epochwall"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(contents)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(contents)

        do_GET = do_POST = do_DELETE = do_OPTIONS = forward_request

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "nodes/controller-0/identity.pem")
    address = cluster.get_node("controller-0")["address"]
    with ThreadingHTTPServer((address, 0), Handler) as proxy:
        proxy.socket = context.wrap_socket(proxy.socket, server_side=True)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"https://{address}:{proxy.server_port}"
        finally:
            proxy.shutdown()


def advance_epoch(cluster: Cluster, min_epoch: int) -> None:
    while cluster.admin.create_resource("address_group")["epoch"] < min_epoch:
        pass


def test_apply_detects_a_concurrent_import_that_reverts_its_group(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster, clone = start_cluster(1), start_cluster(1)
    project = cluster.admin  # An import invalidates the tokens of other projects.
    group_id = clone.admin.create_resource("security_group", name="web", default_rules=False)["id"]
    rule_id = clone.admin.create_resource("security_group_rule", security_group_id=group_id, direction="ingress")["id"]
    advance_epoch(cluster, clone.admin.get_resource("security_group", group_id)["epoch"])
    group = project.create_resource("security_group", id=group_id, name="web", default_rules=False)
    advance_epoch(clone, group["epoch"] + 1)
    clone.run_command("backup", tmp_path / "clone")  # Its epoch exceeds the plan's, and its group's does not.
    path = tmp_path / "policy.json"
    path.write_text(json.dumps({"security_groups": {"web": {"rules": [{"protocol": "tcp", "dst_port": 443}]}}}))

    with intercept_first_request(
            cluster, "POST", lambda: cluster.run_command("restore", tmp_path / "clone", "--other-cluster")) as url:
        run_epochwall("apply", "-f", path, environment={
            "OS_ENDPOINT": url, "OS_TOKEN": project.token, "OS_CACERT": project.ca_file})
    rules = project.get_resource("security_group", group_id)["security_group_rules"]
    assert rule_id not in [rule["id"] for rule in rules], "apply exited with 0, but left a rule that the file lacks"
    assert sorted((rule["ethertype"], rule["protocol"], rule["port_range_min"]) for rule in rules) == [
        ("IPv4", "tcp", 443), ("IPv6", "tcp", 443)]


def test_apply_fails_if_a_restore_precedes_its_deletion_of_a_large_group(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(1)
    tenant = Tenant(cluster)
    create_large_group(tenant)
    cluster.run_command("backup", tmp_path / "backup")
    path = tmp_path / "policy.json"
    path.write_text(json.dumps({"security_groups": {"web": {"rules": []}}}))

    with intercept_first_request(cluster, "DELETE", lambda: cluster.run_command("restore", tmp_path / "backup")) as url:
        result = run_epochwall("apply", "-f", path, "--prune", "--timeout", 120, check=False, environment={
            "OS_ENDPOINT": url, "OS_TOKEN": tenant.api.token, "OS_CACERT": tenant.api.ca_file})
    assert tenant.api.call("GET", "/v2.0/security-groups?name=web")["security_groups"] == []
    assert result.returncode == 3, result.stdout + result.stderr
