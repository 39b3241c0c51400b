"""Every packet of two tenants' external connections is recorded while nodes fail, and judged against the promises."""

import os
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.external_history import DENIAL_DEADLINE
from support.external_site import Site, create_site
from support.network import PrivateNetwork

HOST_COUNT = 5


@pytest.fixture
def site(private_network: PrivateNetwork, start_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Site]:
    if os.geteuid() != 0 or not shutil.which("bird"):
        pytest.skip("gateways need root, and their tests BIRD")
    with create_site(start_cluster(HOST_COUNT, "--gateways", 2, "--workers", 2), tmp_path) as created_site:
        yield created_site


def test_faults_of_hosts_keep_translations_and_orientations(site: Site) -> None:
    cluster, record = site.cluster, site.record
    with record.run():
        with record.inject_fault("edits", is_lossy=False):
            site.assign_address("a-second")
            site.toggle_rules()
        with record.inject_fault("handover", is_lossy=False):
            cluster.run_command("node", "restart", "switch-0")
        with record.inject_fault("two wipes", is_lossy=True):
            cluster.restart_nodes("switch-0", "switch-1", wipe=True)
        with record.inject_fault("migration from a dead host during a denial", is_lossy=True):
            record.deny_toggled_port()
            cluster.kill_nodes("switch-0")
            site.migrate_vms(0, 2)
            cluster.start_nodes("switch-0")
        record.allow_toggled_port()
        time.sleep(DENIAL_DEADLINE)
    site.assert_promises_kept()
