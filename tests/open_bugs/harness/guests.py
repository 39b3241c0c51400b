"""Runs a check on a local cluster in private network and mount namespaces, with guests on Ethernet ports."""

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

from support.cluster import Cluster
from support.ethernet import (
    EthernetGuest,
    create_bound_port,
    run_ip,
)

IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
cleanup = ExitStack()


def log(*parts):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *parts, flush=True)


def poll_until(predicate, timeout_s):
    """Return the last result of `predicate`, which is false after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def start_cluster(host_count, *options):
    directory = Path(tempfile.mkdtemp(prefix="repro-"))
    cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
    cluster = Cluster(directory / "cluster")
    cluster.scratch_directory = directory
    cleanup.callback(cluster.destroy)
    cluster.start("--hosts", host_count, *options)
    return cluster


def create_guest(tenant, host_index, groups, attaches=True, configures=True, **fields):
    cluster = tenant.cluster
    guest = EthernetGuest(create_bound_port(tenant, host_index, groups, **fields), cluster.scratch_directory)
    cleanup.callback(guest.close)
    if attaches:
        cluster.run_command("port", "attach", guest.id, "--device", guest.host_device)
        if configures:
            guest.configure_ipv4()
    return guest


def get_port(cluster, port_id):
    return cluster.admin.get_resource("port", port_id)


def run_repro(check):
    """`check` returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("OS_", "EPOCHWALL_"))}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with cleanup:
            os.makedirs("/run/netns", exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
            run_ip("link", "set", "lo", "up")
            bug = check()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)
