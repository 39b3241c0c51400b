"""A local cluster beside Keystone."""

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
from support.openstack_cloud import Cloud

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


def create_directory(stack):
    directory = Path(tempfile.mkdtemp(prefix="repro-"))
    stack.callback(shutil.rmtree, directory, ignore_errors=True)
    return directory


def start_cluster(stack, *options):
    cluster = Cluster(create_directory(stack) / "cluster")
    stack.callback(cluster.destroy)
    cluster.start(*options)
    return cluster


def start_cloud(stack, cloud_class=Cloud):
    cloud = cloud_class(create_directory(stack))
    stack.callback(cloud.close)
    cloud.start()
    return cloud


def create_client(cluster, token):
    return ApiClient(cluster.admin.urls, cluster.admin.ca_file, token)
