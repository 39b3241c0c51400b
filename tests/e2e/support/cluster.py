"""A local cluster, driven through `epochwall` and cluster.json."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from .api import ApiClient, Json
from .programs import BUILD_DIRECTORY, run_epochwall
from .waiting import DEFAULT_TIMEOUT, wait_until

# The documented time for which a switch may batch its pushes.
REPLICATION_DELAY = 0.1


def lock_address_block(block: str) -> socket.socket | None:
    """Keep new clusters, even those under another /tmp, off `block`: see src/cli/cluster/address_block.h."""
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0epochwall-address-block-{block}")
    except OSError:
        lock.close()
        return None
    return lock


class Cluster:
    """Nodes are named etcd-N, controller-N, relay-N, switch-N and host-N."""

    def __init__(self, directory: Path, build_directory: Path = BUILD_DIRECTORY,
                 environment: Mapping[str, str] | None = None) -> None:
        self.directory = directory
        self.build_directory = build_directory
        self.environment = dict(environment or {})
        self._admin: ApiClient | None = None

    @property
    def manifest(self) -> Json:
        return json.loads((self.directory / "cluster.json").read_text())

    @property
    def admin(self) -> ApiClient:
        """The operator's API client."""
        if self._admin is None:
            manifest = self.manifest
            token = Path(manifest["admin_token_file"]).read_text().strip()
            self._admin = ApiClient(manifest["api_urls"], manifest["ca_file"], token)
        return self._admin

    def get_environment(self, token: str | None = None) -> dict[str, str]:
        """Return what sourcing openrc sets, for the operator or for `token`."""
        return {"EPOCHWALL_STATE_DIR": str(self.directory), "OS_AUTH_TYPE": "v3token",
                "OS_AUTH_URL": self.admin.urls[0] + "/v3", "OS_ALLOW_REAUTH": "false",
                "OS_ENDPOINT": self.admin.urls[0], "OS_CACERT": self.admin.ca_file,
                "OS_TOKEN": token or self.admin.token}

    def run_command(self, *arguments: object, check: bool = True, token: str | None = None,
                    timeout: float = 180) -> subprocess.CompletedProcess[str]:
        """Run `epochwall` as after `source openrc`."""
        return run_epochwall(*arguments, check=check, timeout=timeout, build_directory=self.build_directory,
                             environment={**self.environment, **self.get_environment(token)})

    def start(self, *arguments: object) -> None:
        self._run_on_directory("up", *arguments)

    def stop(self) -> None:
        self._run_on_directory("down")

    def destroy(self) -> None:
        """Stop the cluster, if it was created, and free its shared memory."""
        if (self.directory / "cluster.json").exists():
            self._run_on_directory("down", "--drop-connections")

    def get_node(self, name: str) -> Json:
        return next(node for node in self.manifest["nodes"] if node["name"] == name)

    def get_nodes(self, role: str) -> list[Json]:
        return [node for node in self.manifest["nodes"] if node["role"] == role]

    def get_node_names(self, *roles: str) -> list[str]:
        return [node["name"] for role in roles for node in self.get_nodes(role)]

    def get_process_id(self, name: str) -> int:
        return int(Path(self.get_node(name)["pid_file"]).read_text())

    def find_keeper_process_id(self, name: str) -> int | None:
        """Return the process that keeps the sockets of the switch `name`."""
        suffix = f"/epochwall-keeper\0{self.get_node(name)['state_dir']}\0".encode()
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (path / "cmdline").read_bytes().endswith(suffix):
                    return int(path.name)
        return None

    def get_segment_path(self, name: str) -> Path:
        """Return the shared-memory file that holds the table of the running switch `name`."""
        mappings = Path(f"/proc/{self.get_process_id(name)}/maps").read_text().split()
        return Path(next(field for field in mappings if field.startswith("/dev/shm/")))

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for process_id in [self.get_process_id(name) for name in names]:
            os.kill(process_id, signal_number)

    def kill_nodes(self, *names: str) -> None:
        """Send SIGKILL to all of `names` at once, and wait until they have exited."""
        descriptors = [os.pidfd_open(self.get_process_id(name)) for name in names]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            assert poller.poll(DEFAULT_TIMEOUT * 1000), f"one of {names} did not exit after SIGKILL"
            os.close(descriptor)

    def pause_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGSTOP, *names)

    def resume_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGCONT, *names)

    @contextmanager
    def keep_paused(self, *names: str) -> Iterator[None]:
        self.pause_nodes(*names)
        try:
            yield
        finally:
            self.resume_nodes(*names)

    def wipe_nodes(self, *names: str) -> None:
        """Empty the state_dir of nodes that are not running."""
        for name in names:
            state_directory = Path(self.get_node(name)["state_dir"])
            shutil.rmtree(state_directory)
            state_directory.mkdir()

    def copy_state(self, name: str, destination: Path) -> None:
        shutil.copytree(self.get_node(name)["state_dir"], destination)

    def replace_state(self, name: str, source: Path) -> None:
        """Replace the state_dir of a node that is not running."""
        self.wipe_nodes(name)
        shutil.copytree(source, self.get_node(name)["state_dir"], dirs_exist_ok=True)

    def start_nodes(self, *names: str) -> None:
        """Return once the processes are up. An etcd member may not vote yet."""
        options = ["--no-wait"] if any(name.startswith("etcd") for name in names) else []
        self._run_on_directory("node", "start", *options, *names)

    def restart_nodes(self, *names: str, wipe: bool = False) -> None:
        """Kill all of `names` at once and start them again. They may not be healthy yet on return."""
        self.kill_nodes(*names)
        if wipe:
            self.wipe_nodes(*names)
        self.start_nodes(*names)

    def fetch_monitoring_page(self, name: str, path: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.get_node(name)['monitoring_address']}{path}", timeout=10) as response:
            return response.read().decode()

    def fetch_metrics(self, name: str) -> dict[str, float]:
        """Return each sample's value by its name and labels, as in 'epochwall_drops_total{reason="x"}'."""
        lines = self.fetch_monitoring_page(name, "/metrics").splitlines()
        samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {sample: float(value) for sample, _, value in samples}

    def is_healthy(self, name: str) -> bool:
        try:
            self.fetch_monitoring_page(name, "/health" if name.startswith("etcd") else "/healthz")
        except OSError:
            return False
        return True

    def wait_until_healthy(self, *names: str) -> None:
        for name in names:
            wait_until(lambda: self.is_healthy(name), f"{name} is healthy")

    def wait_until_switches_recovered(self) -> None:
        """Wait until every switch is healthy, has finished restoring and has current backups."""
        def is_recovered(name: str) -> bool:
            metrics = self.fetch_metrics(name)
            return not metrics["epochwall_switch_restoring"] and not metrics["epochwall_switch_missing_backups"]

        for name in self.get_node_names("switch"):
            self.wait_until_healthy(name)
            wait_until(lambda: is_recovered(name), f"{name} has restored its entries and has its backups")

    def wait_until_replicated(self) -> None:
        """Wait until the holders have the entries that exist now."""
        time.sleep(2 * REPLICATION_DELAY)
        self.wait_until_switches_recovered()

    def read_log(self, name: str) -> str:
        return Path(self.get_node(name)["log_file"]).read_text(errors="replace")

    def format_log_tails(self, line_count: int = 12, max_node_count: int = 30) -> str:
        logs = sorted(self.directory.glob("logs/*.log"))[:max_node_count]
        return "\n".join(f"[{log.stem}] {line[:300]}" for log in logs
                         for line in log.read_text(errors="replace").splitlines()[-line_count:])

    def _run_on_directory(self, *arguments: object) -> None:
        run_epochwall(*arguments, "--state-dir", self.directory, environment=self.environment,
                      build_directory=self.build_directory)
