"""Black-box client: runs clusters with the programs in build/bin, inside a private network namespace."""

import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

CLI = Path("build/bin/epochwall").absolute()
TCP, UDP = 6, 17
SYN, ACK = 0x02, 0x10
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
_serial_numbers = itertools.count(1)


def log(*parts):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *parts, flush=True)


def run_repro(check):
    """`check` returns a description of the bug, or None. Exits with 1, 0, or 2 if it raises."""
    if "REPRO_IN_NAMESPACE" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("OS_", "EPOCHWALL_"))}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment | {"REPRO_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        bug = check()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "OK: the promise is kept")
    sys.exit(1 if bug else 0)


def wait_until(predicate, timeout_s=10.0):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def run_cli(directory, *arguments, check=True, timeout_s=150, environment=None, cli=CLI, quiet=False):
    result = subprocess.run(
        [cli, *map(str, arguments), "--state-dir", directory],
        stdout=subprocess.PIPE,
        text=True,
        stderr=subprocess.STDOUT,
        timeout=timeout_s,
        env=os.environ | (environment or {}),
    )
    if not quiet or (check and result.returncode):
        log("epochwall", *arguments, f"-> exit {result.returncode}:", result.stdout.strip()[:900])
    if check and result.returncode:
        raise RuntimeError(f"epochwall {arguments} exited with {result.returncode}")
    return result


class ApiError(Exception):
    def __init__(self, status, message):
        super().__init__(f"{status} {message}")
        self.status = status


class Cluster:
    """A local cluster, or with `topology` a deployment whose machines are loopback addresses."""

    def __init__(self, *up_options, topology=None, cli=CLI):
        self.root = Path(tempfile.mkdtemp(prefix="repro-"))
        self.directory = self.root / "cluster"
        self.cli, self._up_options, self._topology = cli, up_options, topology
        self._thread_state = threading.local()

    def __enter__(self):
        try:
            if self._topology:
                (self.root / "topology.yaml").write_text(self._topology)
                self.run("deploy", self.root / "topology.yaml", quiet=True)
                for machine in self.list_machines():
                    self.copy_machine(machine)
                    self.run_on(machine, "up", quiet=True)
            self.run("up", *self._up_options, quiet=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for directory in [self.directory, *self.root.glob("machine-*")]:
            run_cli(directory, "down", "--drop-connections", check=False, quiet=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *arguments, **options):
        return run_cli(self.directory, *arguments, cli=self.cli, **options)

    def list_machines(self):
        return sorted(path.name for path in (self.directory / "machines").iterdir())

    def get_machine_directory(self, machine):
        return self.root / f"machine-{machine}"

    def copy_machine(self, machine):
        shutil.copytree(self.directory / "machines" / machine, self.get_machine_directory(machine), dirs_exist_ok=True)

    def run_on(self, machine, *arguments, **options):
        return run_cli(self.get_machine_directory(machine), *arguments, cli=self.cli, **options)

    def read_manifest(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_nodes(self, *roles):
        return [node for node in self.read_manifest()["nodes"] if node["role"] in roles]

    def get_names(self, *roles):
        return [node["name"] for node in self.get_nodes(*roles)]

    def get_node(self, name):
        return next(node for node in self.read_manifest()["nodes"] if node["name"] == name)

    def send_signal(self, number, *names):
        for name in names:
            os.kill(int(Path(self.get_node(name)["pid_file"]).read_text()), number)

    def read_token(self):
        return Path(self.read_manifest()["admin_token_file"]).read_text().strip()

    def request(self, method, path, body=None, token=None, timeout_s=15.0):
        """Retries on the next controller, with one Idempotency-Key, after a 5xx or no answer."""
        state, deadline, key = self._thread_state, time.monotonic() + timeout_s, str(uuid.uuid4())
        for attempt in itertools.count():
            try:
                if getattr(state, "connection", None) is None:
                    manifest = self.read_manifest()
                    state.token = self.read_token()
                    state.connection = http.client.HTTPSConnection(
                        manifest["api_urls"][attempt % len(manifest["api_urls"])].removeprefix("https://"),
                        timeout=12,
                        context=ssl.create_default_context(cafile=manifest["ca_file"]),
                    )
                headers = {"X-Auth-Token": token or state.token, "Content-Type": "application/json"}
                if method != "GET":
                    headers["Idempotency-Key"] = key
                state.connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = state.connection.getresponse()
                status, data = response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                status, data = 599, repr(error).encode()
            if status < 400:
                state.epoch = int(response.getheader("X-Epochwall-Epoch", getattr(state, "epoch", 0)))
                return json.loads(data) if data else None
            state.connection = None
            if (status < 500 and status != 429) or time.monotonic() > deadline:
                raise ApiError(status, f"{method} {path}: {data[:300].decode()}")
            time.sleep(0.05)

    def get_last_epoch(self):
        return self._thread_state.epoch

    def wait_until_enforced(self):
        return self.request("GET", f"/v1/epochs/{self.get_last_epoch()}?wait=enforced")

    def try_edit(self, timeout_s=1.0):
        """Returns None if an edit is acknowledged, or else the error."""
        try:
            self.request("POST", "/v2.0/networks", {"network": {"name": "probe"}}, timeout_s=timeout_s)
        except ApiError as error:
            return str(error)


class Tenant:
    def __init__(self, cluster, name=None):
        self.cluster = cluster
        project = cluster.request("POST", "/v1/projects", {"project": {"name": name or f"p{next(_serial_numbers)}"}})
        self.project_id, self.token = project["project"]["id"], project["project"]["token"]
        self.network_id = self.create("network", name="net")["id"]
        self.subnet_id = self.create("subnet", network_id=self.network_id, ip_version=4, cidr="10.0.0.0/16")["id"]

    def request(self, method, path, body=None):
        return self.cluster.request(method, path, body, self.token)

    def create(self, kind, **fields):
        return self.request("POST", f"/v2.0/{kind.replace('_', '-')}s", {kind: fields})[kind]

    def create_port(self, host_id, ip, group_id, profile):
        return self.cluster.request(
            "POST",
            "/v2.0/ports",
            {
                "port": {
                    "project_id": self.project_id,
                    "network_id": self.network_id,
                    "fixed_ips": [{"ip_address": ip}],
                    "security_groups": [group_id],
                    "binding:host_id": host_id,
                    "binding:profile": profile,
                }
            },
        )["port"]

    def delete_rule(self, rule_id):
        self.request("DELETE", f"/v2.0/security-group-rules/{rule_id}")


def parse_address(text):
    host, port = text.rsplit(":", 1)
    return host, int(port)


class Vm:
    """A port on the VM link. Its own security group allows all egress and no ingress."""

    def __init__(self, tenant, host_index, ip):
        self.tenant, self.ip = tenant, ip
        self.vm_link = parse_address(tenant.cluster.get_node(f"switch-{host_index}")["vm_link"])
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        self.socket.bind(("127.0.0.1", 0))
        self.group_id = tenant.create("security_group", name=f"g{next(_serial_numbers)}")["id"]
        port = tenant.create_port(
            f"host-{host_index}", ip, self.group_id, {"udp_address": "%s:%d" % self.socket.getsockname()}
        )
        self.port_id, self.port_number = port["id"], int(port["binding:vif_details"]["port_number"])

    def migrate(self, host_index):
        cluster = self.tenant.cluster
        cluster.request("PUT", f"/v2.0/ports/{self.port_id}", {"port": {"binding:host_id": f"host-{host_index}"}})
        cluster.wait_until_enforced()
        self.vm_link = parse_address(cluster.get_node(f"switch-{host_index}")["vm_link"])


def create_external_network(cluster, cidr="203.0.113.0/24", **fields):
    network = cluster.request(
        "POST", "/v2.0/networks", {"network": {"name": "public", "router:external": True, **fields}}
    )
    cluster.request(
        "POST", "/v2.0/subnets", {"subnet": {"network_id": network["network"]["id"], "ip_version": 4, "cidr": cidr}}
    )
    return network["network"]["id"]
