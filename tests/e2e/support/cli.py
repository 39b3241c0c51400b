"""Runs the `epochwall` commands that call the API, as one project or as the operator."""

import json
import subprocess
from typing import Any

from .cluster import Cluster


class Cli:
    def __init__(self, cluster: Cluster, token: str | None = None) -> None:
        self.cluster = cluster
        self.token = token

    def run(self, *arguments: object) -> str:
        """Expect success and return standard output."""
        return self.cluster.run_command(*arguments, token=self.token).stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def run_failing(self, exit_code: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        result = self.cluster.run_command(*arguments, token=self.token, check=False)
        assert result.returncode == exit_code, result.stdout + result.stderr
        return result
