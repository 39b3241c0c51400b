"""What the operator's token and a node's certificate give access to, and their rotation on a local cluster."""

import json
import ssl
import subprocess
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

from support.api import ApiClient, Json
from support.cluster import Cluster
from support.vm import Tenant


def fetch_with_identity(cluster: Cluster, identity_file: Path, controller: str, path: str) -> tuple[int, Json]:
    context = ssl.create_default_context(cafile=cluster.admin.ca_file)
    context.load_cert_chain(identity_file)
    with closing(HTTPSConnection(cluster.get_node(controller)["service_address"], context=context)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, json.load(response)


def test_switch_certificate_reads_only_the_attachments_of_its_host(cluster: Cluster, tenant: Tenant,
                                                                   tmp_path: Path) -> None:
    port = cluster.admin.create_resource("port", **{"name": "web", "project_id": tenant.api.project_id,
                                                    "network_id": tenant.network_id, "binding:host_id": "host-1"})
    own, other, relay = (cluster.directory / f"nodes/{name}/identity.pem"
                         for name in ("switch-1", "switch-2", "relay-1"))
    self_signed = tmp_path / "identity.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=switch-1/OU=switch",
                    "-keyout", self_signed, "-out", self_signed], check=True, capture_output=True)
    path = "/v1/attachment?port=web"
    for controller in cluster.get_node_names("controller"):
        attachment = fetch_with_identity(cluster, own, controller, path)[1]["attachment"]
        assert attachment["addresses"] == [fixed_ip["ip_address"] for fixed_ip in port["fixed_ips"]]
        assert len(attachment["subnets"]) == 2
        for identity_file, target, expected_status in (
                (other, path, 404), (other, path + "%26binding:host_id=host-1", 404), (relay, path, 401),
                (self_signed, path, 401), (own, "/v1/attachment", 400), (own, "/v2.0/ports", 401)):
            assert fetch_with_identity(cluster, identity_file, controller, target)[0] == expected_status, target


def test_operator_token_is_rotated(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    old_admin = cluster.admin
    creation = ("POST", "/v1/projects", {"project": {"name": "kept"}}, {"Idempotency-Key": "key"})
    project = ApiClient(old_admin.urls, old_admin.ca_file, old_admin.send(*creation).body["project"]["token"])
    cluster.run_command("rotate", "operator-token")
    admin = Cluster(cluster.directory).admin
    for url in admin.urls:
        assert [api.send("GET", "/v2.0/networks", url=url).status for api in (old_admin, admin, project)] == [
            401, 200, 200]
    assert admin.create_project().call("GET", "/v2.0/networks") == {"networks": []}
    # The replay must not present a secret that was derived from the new token, and so is not the project's.
    replay = admin.send(*creation)
    assert (replay.status, replay.body["project"]["token"]) == (201, None)
    assert "source openrc again" in cluster.run_command("status", check=False).stderr


def test_rotation_names_the_nodes_that_are_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    authority = (cluster.directory / "ca.pem").read_text()
    cluster.kill_nodes("switch-1", *cluster.get_node_names("etcd"))
    result = cluster.run_command("rotate", "ca", check=False)
    assert result.returncode == 3 and all(name in result.stderr for name in cluster.get_node_names("etcd"))
    assert (cluster.directory / "ca.pem").read_text() == authority

    assert "switch-1: does not answer" in cluster.run_command("rotate", "tunnel-key", check=False).stderr
    assert "complete" in cluster.run_command("rotate", "tunnel-key", "--skip-node", "switch-1").stdout
