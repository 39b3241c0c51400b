"""Debian's `openstack` command, and OpenTofu with the OpenStack provider."""

import json
import os
import shlex
import subprocess
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .programs import CLIENTS_DIRECTORY, run_client


class OpenStackCommand:
    """Runs `openstack` as a project. Several commands share one process, which takes over a second to start."""

    def __init__(self, cluster: Cluster, token: str | None) -> None:
        self.openrc = cluster.directory / "openrc"
        self.token = token

    def execute(self, *commands: str) -> subprocess.CompletedProcess[str]:
        script = ("import shlex, sys; from openstackclient.shell import main; "
                  "sys.exit(any(main(shlex.split(command)) for command in sys.argv[1:]))")
        program = ["openstack", *shlex.split(commands[0])] if len(commands) == 1 else [
            "/usr/bin/python3", "-c", script, *commands]
        return subprocess.run(
            ["bash", "-c", 'source "$0" && OS_TOKEN=${PROJECT_TOKEN:-$OS_TOKEN} exec "$@"', self.openrc, *program],
            env={**os.environ, "PROJECT_TOKEN": self.token or ""}, capture_output=True, text=True, timeout=300)

    def run(self, *commands: str) -> list[Any]:
        """Expect success, and return the JSON values that the commands printed."""
        result = self.execute(*commands)
        assert result.returncode == 0, result.stderr
        values, text = [], result.stdout
        while text := text.lstrip():
            value, end = json.JSONDecoder().raw_decode(text)
            values.append(value)
            text = text[end:]
        return values


class Workspace:
    """An initialized OpenTofu directory. The provider comes from the installation, so no registry is contacted."""

    def __init__(self, directory: Path, **environment: object) -> None:
        settings_file = directory / "tofurc"
        settings_file.write_text(
            f'provider_installation {{\n  filesystem_mirror {{\n    path = "{CLIENTS_DIRECTORY}/plugins"\n  }}\n}}\n')
        providers = {"openstack": {"source": "registry.terraform.io/hashicorp/openstack"}}
        (directory / "providers.tf.json").write_text(json.dumps({"terraform": {"required_providers": providers}}))
        self.directory = directory
        self.environment = {"TF_CLI_CONFIG_FILE": settings_file, "CHECKPOINT_DISABLE": 1, **environment}
        self.run("init")

    def run(self, *arguments: str) -> str:
        return run_client(CLIENTS_DIRECTORY / "bin/tofu", *arguments, "-no-color", directory=self.directory,
                          environment=self.environment)

    def apply_changes(self, *arguments: str) -> str:
        """Also check that a second plan is empty."""
        output = self.run("apply", "-auto-approve", "-parallelism=20", *arguments)
        assert "No changes." in self.run("plan", "-detailed-exitcode", *arguments)
        return output
