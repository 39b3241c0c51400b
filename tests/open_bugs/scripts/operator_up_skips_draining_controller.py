"""Sends SIGTERM to a controller that has an idle client, as an interrupted `node restart` does, and runs `up`.

--control waits until the controller has exited.
"""

import signal
import time

from harness.deployments import IS_CONTROL, create_root_directory, run_logged, run_repro, start_cluster


def check():
    with create_root_directory() as root:
        cluster = start_cluster(root / "cluster", "--hosts", 1, "--workers", 1)
        cluster.admin.send("GET", "/v1/health", url=cluster.admin.urls[0])
        cluster.signal_nodes(signal.SIGTERM, "controller-0")
        time.sleep(4 if IS_CONTROL else 0.05)
        exit_code = run_logged(cluster, "up", "--timeout", 20, check=False).returncode
        time.sleep(4)
        if not cluster.is_healthy("controller-0"):
            return f"expected `up` to start controller-0; it exited with {exit_code}, and controller-0 is stopped"


run_repro(check)
