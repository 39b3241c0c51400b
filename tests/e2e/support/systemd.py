"""A systemd instance with its own root directory, processes and cgroup, in the caller's network namespace."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from .waiting import wait_until


class Systemd:
    def __init__(self, process_id: int) -> None:
        self.process_id = process_id

    def run(self, *arguments: object, check: bool = True) -> str:
        result = subprocess.run(["nsenter", "--all", f"--target={self.process_id}", *map(str, arguments)],
                                env={"PATH": "/usr/local/bin:/usr/bin"}, capture_output=True, text=True, timeout=120)
        assert not check or result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def get_property(self, unit: str, name: str) -> str:
        return self.run("systemctl", "show", "--value", "--property", name, unit).strip()


@contextmanager
def create_cgroup() -> Iterator[Path]:
    mount_points = subprocess.run(["findmnt", "-nt", "cgroup2", "-o", "TARGET"], capture_output=True, text=True).stdout
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
    try:
        cgroup = Path(mount_points.split()[0], own_path, f"epochwall-test-{os.getpid()}")
        cgroup.mkdir()
    except (IndexError, OSError):
        pytest.skip("running systemd needs a writable cgroup2 hierarchy")
    try:
        yield cgroup
    finally:
        wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), f"{cgroup} is empty")
        for directory, _, _ in os.walk(cgroup, topdown=False):
            os.rmdir(directory)


@contextmanager
def boot_systemd(root: Path) -> Iterator[Systemd]:
    """`root`/local becomes /usr/local. Only for use inside a `PrivateNetwork`."""
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    script = 'echo 0 > "$0/cgroup.procs" && exec unshare --pid --kill-child --mount --cgroup --uts --ipc "$@"'
    with create_cgroup() as cgroup, subprocess.Popen(
            ["sh", "-c", script, cgroup, Path(__file__).with_name("boot_systemd.sh"), root],
            stdin=subprocess.DEVNULL, start_new_session=True) as process:
        try:
            children_file = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            systemd = Systemd(int(wait_until(children_file.read_text, "the namespaces exist")))
            wait_until(Path(f"/proc/{systemd.process_id}/root/run/systemd/private").exists, "systemd listens")
            wait_until(lambda: systemd.get_property("basic.target", "ActiveState") == "active", "systemd has booted")
            yield systemd
        finally:
            process.send_signal(signal.SIGKILL)
