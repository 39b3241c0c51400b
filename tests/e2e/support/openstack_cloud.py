"""Debian's Keystone, Placement, Glance and Nova, on SQLite and loopback, without a message broker."""

import grp
import json
import os
import pwd
import signal
import socket
import sqlite3
import subprocess
import sys
import urllib.error
import urllib.request
import uuid
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .api import Json, Response
from .waiting import wait_until

UNPACKED_ROOT = Path(__file__).resolve().parents[3] / "build-openstack"  # See tools/fetch_openstack.sh.
PASSWORD = "secret"
START_TIMEOUT = 300


@dataclass
class User:
    id: str
    name: str
    project_id: str
    token: str


class Cloud:
    """Keystone, with the user admin and the service user epochwall."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # An address of its own lets several clouds use the usual ports. Local clusters never use 127.6.0.0/16.
        self.address = f"127.6.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
        self.auth_url = f"http://{self.address}:5000/v3"
        self.clouds_file = directory / "clouds.yaml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.admin_token = ""

    def start(self) -> None:
        self.write_config("keystone", {
            "database": {"connection": self.create_database("keystone")}, "identity": {"password_hash_rounds": 4},
            "cache": {"backend": "oslo_cache.dict"},
            **dict.fromkeys(["fernet_tokens", "fernet_receipts"], {"key_repository": self.directory / "fernet"})})
        self.run_commands("keystone", "keystone.cmd.manage", [
            ["db_sync"],
            ["fernet_setup", "--keystone-user", pwd.getpwuid(os.getuid()).pw_name,
             "--keystone-group", grp.getgrgid(os.getgid()).gr_name],
            ["bootstrap", "--bootstrap-password", PASSWORD, "--bootstrap-region-id", "RegionOne",
             "--bootstrap-public-url", self.auth_url]])
        self.start_keystone()
        self.admin_token = self.log_in("admin", {"project": {"name": "admin", "domain": {"id": "default"}}})
        self.create_entity("role", name="service")
        self.create_user(self.create_project("service"), "admin", "service", name="epochwall")
        self.clouds_file.write_text(json.dumps({"clouds": {"service": {"auth": self.get_service_auth()}}}))

    def close(self) -> None:
        for name in list(self.processes):
            self.stop_process(name)

    def get_service_auth(self) -> Json:
        return {"auth_url": self.auth_url, "username": "epochwall", "password": PASSWORD, "project_name": "service",
                "user_domain_name": "Default", "project_domain_id": "default"}

    def create_database(self, name: str) -> str:
        with closing(sqlite3.connect(self.directory / f"{name}.db")) as database:
            database.execute("pragma journal_mode=wal")
        return f"sqlite:///{self.directory}/{name}.db"

    def write_config(self, name: str, sections: dict[str, Json]) -> None:
        (self.directory / f"{name}.conf").write_text("".join(
            f"[{section}]\n" + "".join(f"{key} = {value}\n" for key, value in options.items())
            for section, options in sections.items()))

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Run Python with `arguments`."""
        environment = {"PATH": os.environ["PATH"], "OS_PLACEMENT_CONFIG_DIR": str(self.directory),
                       "PYTHONPATH": str(UNPACKED_ROOT / "usr/lib/python3/dist-packages")}
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([sys.executable, *map(str, arguments)], stdout=log, stderr=log,
                                                    cwd=self.directory, env=environment, start_new_session=True)
        return self.processes[name]

    def stop_process(self, name: str) -> None:
        process = self.processes.pop(name)
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)  # With its workers.
        process.wait()

    def run_commands(self, service: str, module: str, commands: Sequence[Sequence[str]]) -> None:
        for command in commands:
            process = self.start_process(module, "-c", f"from {module} import main; exit(main())",
                                         "--config-file", self.directory / f"{service}.conf", *command)
            assert process.wait(START_TIMEOUT) == 0, self.read_log(module)[-3000:]

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def wait_until_listening(self, name: str, port: int) -> None:
        def is_listening() -> bool:
            assert self.processes[name].poll() is None, self.read_log(name)[-3000:]
            with socket.socket() as probe:
                return probe.connect_ex((self.address, port)) == 0

        wait_until(is_listening, f"{name} listens", START_TIMEOUT, interval=0.1)

    def start_keystone(self) -> None:
        self.start_process("keystone", "/usr/bin/keystone-wsgi-public", "--host", self.address, "--port", 5000, "--",
                           "--config-file", self.directory / "keystone.conf")
        self.wait_until_listening("keystone", 5000)

    def send(self, method: str, url: str, body: Any = None, token: str | None = None) -> Response:
        """Expect success. A `url` that starts with a slash is Keystone's."""
        is_binary = isinstance(body, bytes)
        headers = {"Content-Type": "application/octet-stream" if is_binary else "application/json",
                   "OpenStack-API-Version": "compute 2.60"}
        if token != "":
            headers["X-Auth-Token"] = token or self.admin_token
        request = urllib.request.Request(self.auth_url + url if url.startswith("/") else url, method=method,
                                         data=body if is_binary or body is None else json.dumps(body).encode(),
                                         headers=headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
                return Response(response.status, response.headers, json.loads(response.read() or "null"))
        except urllib.error.HTTPError as error:
            raise AssertionError(f"{method} {url} returned {error.code}: {error.read()!r}") from None

    def log_in(self, user_name: str, scope: Json | str) -> str:
        user = {"name": user_name, "domain": {"id": "default"}, "password": PASSWORD}
        auth = {"identity": {"methods": ["password"], "password": {"user": user}}, "scope": scope}
        return self.send("POST", "/auth/tokens", {"auth": auth}, token="").headers["X-Subject-Token"]

    def create_entity(self, kind: str, **fields: Any) -> str:
        return self.send("POST", f"/{kind}s", {kind: fields}).body[kind]["id"]

    def create_project(self, name: str | None = None) -> str:
        return self.create_entity("project", name=name or f"project-{uuid.uuid4().hex[:8]}")

    def get_role_id(self, name: str) -> str:
        return self.send("GET", f"/roles?name={name}").body["roles"][0]["id"]

    def create_user(self, project_id: str, *roles: str, name: str | None = None) -> User:
        name = name or f"user-{uuid.uuid4().hex[:8]}"
        user_id = self.create_entity("user", name=name, password=PASSWORD)
        for role in roles:
            self.send("PUT", f"/projects/{project_id}/users/{user_id}/roles/{self.get_role_id(role)}")
        return User(user_id, name, project_id, self.log_in(name, {"project": {"id": project_id}}))

    def register_service(self, service_type: str, url: str, region: str = "RegionOne") -> None:
        self.create_entity("endpoint", service_id=self.create_entity("service", type=service_type, name=service_type),
                           interface="public", region_id=region, url=url)

    def get_environment(self, user: User, ca_file: str) -> dict[str, str]:
        """Return what the user's openrc sets."""
        return {"PATH": os.environ["PATH"], "OS_AUTH_URL": self.auth_url, "OS_USERNAME": user.name,
                "OS_PASSWORD": PASSWORD, "OS_USER_DOMAIN_NAME": "Default", "OS_PROJECT_ID": user.project_id,
                "OS_CACERT": ca_file}
