"""Runs a check inside private network and mount namespaces, with the programs in build/bin."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from support.cluster import Cluster
from support.programs import BUILD_DIRECTORY, run_epochwall

IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def log(*parts):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *parts, flush=True)


def get_release_directory(version):
    return Path("build-releases", version, "build").resolve()


def run_repro(check):
    """`check` returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("OS_", "EPOCHWALL_"))}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        Path("/run/netns").mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
        bug = check()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)


@contextmanager
def create_root_directory():
    """Stops every cluster directory directly below the result on exit."""
    root = Path(tempfile.mkdtemp(prefix="repro-"))
    try:
        yield root
    finally:
        for manifest in root.glob("*/cluster.json"):
            run_epochwall("down", "--drop-connections", "--state-dir", manifest.parent, check=False)
        if "REPRO_KEEP_FILES" not in os.environ:
            shutil.rmtree(root, ignore_errors=True)


def start_cluster(directory, *up_options, build_directory=BUILD_DIRECTORY):
    cluster = Cluster(directory, build_directory)
    cluster.start(*up_options)
    return cluster


def run_logged(cluster, *arguments, check=True, timeout=180):
    """Runs `epochwall` on the cluster's directory, and prints its output."""
    result = run_epochwall(
        *arguments,
        "--state-dir",
        cluster.directory,
        check=False,
        timeout=timeout,
        build_directory=cluster.build_directory,
    )
    log("epochwall", *arguments, f"-> exit {result.returncode}:", (result.stdout + result.stderr).strip()[:1500])
    assert not check or result.returncode == 0, f"{arguments} exited with {result.returncode}"
    return result


def poll_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


class Deployment:
    """Each machine is one loopback address, and a copy of its directory below `root`."""

    def __init__(self, root, topology, build_directory=BUILD_DIRECTORY):
        self.root, self.build_directory = root, build_directory
        self.operator = Cluster(root / "operator", build_directory)
        (root / "topology.yaml").write_text(topology)
        run_epochwall(
            "deploy", root / "topology.yaml", "--state-dir", self.operator.directory, build_directory=build_directory
        )
        for name in self.list_machine_names():
            self.copy_directory(name).start()
        self.operator.start()

    def list_machine_names(self):
        return sorted(path.name for path in (self.operator.directory / "machines").iterdir())

    def get_machine(self, name):
        return Cluster(self.root / name, self.build_directory)

    def copy_directory(self, name):
        shutil.copytree(self.operator.directory / "machines" / name, self.root / name, dirs_exist_ok=True)
        return self.get_machine(name)
