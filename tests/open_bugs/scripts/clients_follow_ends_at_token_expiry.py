"""The Keystone token of flows --follow and drops --follow expires. With --control it lasts an hour."""

import subprocess
import time

from harness.openstack import IS_CONTROL, run_repro, start_cloud, start_cluster
from support.programs import BUILD_DIRECTORY

TOKEN_LIFETIME_S = 3600 if IS_CONTROL else 8


def check(stack):
    cloud = start_cloud(stack)
    cluster = start_cluster(stack, "--hosts", 2, "--keystone", cloud.clouds_file)
    cloud.register_service("network", cluster.admin.urls[0])
    user = cloud.create_user(cloud.create_project(), "admin")
    cloud.stop_process("keystone")
    with open(cloud.directory / "keystone.conf", "a") as config:
        config.write(f"[token]\nexpiration = {TOKEN_LIFETIME_S}\n")
    cloud.start_keystone()
    cloud.log_in(user.name, {"project": {"id": user.project_id}})  # The first request is slow.

    processes = {}
    for command in ("flows", "drops"):
        processes[command] = subprocess.Popen(
            [BUILD_DIRECTORY / "bin/epochwall", command, "--follow", "--json"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            env=cloud.get_environment(user, cluster.admin.ca_file),
        )
        stack.callback(processes[command].kill)
    time.sleep(4)
    assert all(process.poll() is None for process in processes.values()), "a command has ended before its token expired"
    time.sleep(16)
    failures = [
        f"`{command} --follow` exited with {process.returncode}: {process.stderr.read().strip()}"
        for command, process in processes.items()
        if process.poll() is not None
    ]
    if failures:
        return "expected both commands to run until they are interrupted; " + "; ".join(failures)


run_repro(check)
