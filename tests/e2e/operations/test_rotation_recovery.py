"""Rotations after an interruption or an expiry."""

import datetime
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from support.cli import Cli
from support.cluster import Cluster
from support.connection import Connection
from support.control_plane import find_etcd_leader
from support.deployment import Deployment
from support.etcd import MEMBERS, wait_for_stamp
from support.network import PrivateNetwork
from support.programs import BUILD_DIRECTORY
from support.traffic import Traffic
from support.vm import Tenant
from support.waiting import wait_until

LIFETIME_SECONDS = 30


def set_expiry(path: Path, authority_file: Path, expiry_time: float) -> bytes:
    """Sign the certificate in `path` again with only its expiry changed, and return it."""
    contents = path.read_bytes()
    old = x509.load_pem_x509_certificate(contents)
    builder = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number,
                                      old.not_valid_before, datetime.datetime.utcfromtimestamp(expiry_time),
                                      list(old.extensions))
    key = serialization.load_pem_private_key(authority_file.read_bytes(), None)
    assert isinstance(key, EllipticCurvePrivateKey)
    certificate = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    path.write_bytes(certificate + contents.split(b"-----END CERTIFICATE-----\n")[1])
    return certificate


def open_connection(cluster: Cluster) -> Connection:
    tenant = Tenant(cluster)
    groups = [tenant.create_open_security_group()]
    return Connection(tenant.create_vm(0, groups), tenant.create_vm(1, groups)).open()


def wait_until_without_problems(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, "status reports no problem")


def test_a_rotation_continues_after_an_interrupted_last_step(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    ca_file = cluster.directory / "ca.pem"
    with subprocess.Popen([BUILD_DIRECTORY / "bin/epochwall", "rotate", "ca",
                           "--state-dir", cluster.directory]) as rotation:
        for authority_count in (2, 1):
            wait_until(lambda: ca_file.read_text().count("BEGIN CERTIFICATE") == authority_count,
                       f"ca.pem has {authority_count} authorities", timeout=120)
        rotation.kill()
    assert rotation.returncode != 0
    expected_authority = ca_file.read_text()
    cluster.run_command("rotate", "ca")
    assert ca_file.read_text() == expected_authority
    wait_until_without_problems(cluster)


def test_an_expiring_authority_is_reported_and_can_be_replaced_afterwards(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(2)
    authority_file, expiry_time = cluster.directory / "secrets/ca.key", time.time() + LIFETIME_SECONDS
    (cluster.directory / "ca.pem").write_bytes(set_expiry(authority_file, authority_file, expiry_time))
    cluster.run_command("node", "reload")
    assert "certificate expires" in Cli(cluster).run_failing(1, "status").stdout
    assert "rotate ca" in Cli(cluster).run_failing(1, "rotate", "certificates").stderr
    cluster.run_command("node", "restart", "--role", "etcd")

    time.sleep(max(0, expiry_time + 1 - time.time()))
    cluster.run_command("rotate", "ca")
    wait_until_without_problems(cluster)
    open_connection(Cluster(cluster.directory))


def test_etcd_members_reach_each_other_after_their_replaced_certificates_expire(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    expiry_time = time.time() + LIFETIME_SECONDS
    set_expiry(cluster.directory / "nodes/etcd-2/identity.pem", cluster.directory / "secrets/ca.key", expiry_time)
    cluster.run_command("node", "restart", "etcd-2")
    wait_for_stamp(cluster, "etcd-2")
    cluster.run_command("rotate", "certificates")

    time.sleep(max(0, expiry_time + 1 - time.time()))
    cluster.run_command("node", "restart", "etcd-0")
    time.sleep(4)  # Each second, etcd-2 compares its revision with that of the first member that answers.
    assert "certificate has expired" not in cluster.read_log("etcd-0")


def test_etcd_members_that_started_with_expired_certificates_use_the_renewed_ones(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(0)
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        set_expiry(cluster.directory / "nodes" / name / "identity.pem", cluster.directory / "secrets/ca.key",
                   time.time() - 1)
    cluster.start_nodes(*MEMBERS)
    time.sleep(1)  # A member loads its certificate after it has begun to listen.
    cluster.run_command("rotate", "certificates")
    cluster.wait_until_healthy(*MEMBERS)
    cluster.admin.create_resource("network")


def test_renewing_a_relay_keeps_its_links_to_expired_switches(
        private_network: PrivateNetwork, tmp_path: Path, adopt_cluster: Callable[[Path], Cluster]) -> None:
    deployment = Deployment(tmp_path, 0, adopt_cluster)
    operator, expiry_time = deployment.operator, time.time() + LIFETIME_SECONDS
    for path in operator.directory.rglob("switch-*/identity.pem"):
        set_expiry(path, operator.directory / "secrets/ca.key", expiry_time)
    deployment.start()
    connection = open_connection(operator)
    time.sleep(max(0, expiry_time + 1 - time.time()))

    operator.run_command("rotate", "certificates")
    deployment.copy_directories()
    with Traffic([connection]) as traffic:
        for relay in operator.get_nodes("relay"):
            operator.run_command("node", "reload", "--state-dir", deployment.machines[relay["machine"]].directory)
        time.sleep(8)  # A reloaded node checks its links within 5 s, and a lease lasts 2 s.
    assert traffic.count_lost_packets() == 0


def test_a_rotation_continues_while_a_member_is_still_exiting(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1)
    leader = find_etcd_leader(cluster)  # It exits slowly, because it first hands over.
    with subprocess.Popen([BUILD_DIRECTORY / "bin/epochwall", "rotate", "ca",
                           "--state-dir", cluster.directory]) as rotation:
        wait_until(lambda: "received signal" in cluster.read_log(leader), f"{leader} is stopping", timeout=120,
                   interval=0.005)
        rotation.kill()
    cluster.run_command("rotate", "ca")
    wait_until_without_problems(cluster)
