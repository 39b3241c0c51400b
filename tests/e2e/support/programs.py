"""Locates and runs the programs under test."""

import os
import subprocess
from collections.abc import Mapping
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
SHARED_DATA = REPOSITORY.parent / "shared" / "data"
BUILD_DIRECTORY = Path(os.environ.get("EPOCHWALL_BUILD_DIR", REPOSITORY / "build")).resolve()
CLIENTS_DIRECTORY = Path(os.environ.get("EPOCHWALL_CLIENTS_DIR", REPOSITORY / "build-clients"))


def run_epochwall(*arguments: object, check: bool = True, timeout: float = 180,
                  environment: Mapping[str, str] | None = None, input_text: str | None = None,
                  build_directory: Path = BUILD_DIRECTORY) -> subprocess.CompletedProcess[str]:
    """Run `epochwall`, with `environment` added. With `check`, a non-zero exit code fails the test."""
    command = [str(build_directory / "bin" / "epochwall"), *map(str, arguments)]
    inherited = {name: value for name, value in os.environ.items()
                 if not name.startswith("OS_") and name != "EPOCHWALL_STATE_DIR"}
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, input=input_text,
                            env={**inherited, **(environment or {})})
    assert not check or result.returncode == 0, (
        f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def run_client(*command: object, directory: Path, environment: Mapping[str, object]) -> str:
    """Run another project's client in `directory`, without the user's settings. Expect success, and return stdout."""
    variables = {"PATH": os.environ["PATH"], "HOME": directory, "LC_ALL": "C.UTF-8", **environment}
    result = subprocess.run(list(map(str, command)), cwd=directory, stdin=subprocess.DEVNULL, capture_output=True,
                            env={name: str(value) for name, value in variables.items()}, text=True, timeout=600)
    assert result.returncode == 0, f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    return result.stdout
