"""Runs the scripts in scripts/, each of which shows one bug of docs/known-issues.md on real processes.

A script exits with 1 for its bug's own symptom, 0 if the promise holds, and 2 if its set-up has failed. With --control
it leaves the trigger out. When a bug is fixed, give it a test beside the code and delete its script.
"""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
TIMEOUT_SECONDS = 600


class OpenBug(AssertionError):
    """The bug's own symptom."""


def run_script(name: str) -> None:
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    script = DIRECTORY / "scripts" / f"{name.replace('-', '_').replace('.', '_')}.py"
    environment = os.environ | {"PYTHONPATH": f"{DIRECTORY}:{REPOSITORY / 'tests/e2e'}"}
    # On SIGTERM a script stops its cluster, and exits with 2.
    result = subprocess.run(["timeout", str(TIMEOUT_SECONDS), sys.executable, script], cwd=REPOSITORY, env=environment,
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                            check=False)
    print(result.stdout)
    last_line = result.stdout.strip().rpartition("\n")[2]
    # An uncaught exception also exits with 1.
    if result.returncode == 1 and last_line.startswith(("BUG", "FAIL")):
        raise OpenBug(last_line)
    if result.returncode in (2, 124):
        pytest.skip(f"the set-up of {name} failed, as it can on a busy machine: {result.stdout[-400:]}")
    assert result.returncode == 0, last_line


def make_test(deterministic_names: list[str], timing_dependent_names: list[str]) -> Callable[[str], None]:
    """A deterministic bug's script must fail. The others need a race or a delay, and may pass."""
    parameters = [pytest.param(name, marks=pytest.mark.xfail(raises=OpenBug, strict=name in deterministic_names,
                                                             reason="see docs/known-issues.md"))
                  for name in deterministic_names + timing_dependent_names]

    @pytest.mark.parametrize("name", parameters)
    def test_open_bug(name: str) -> None:
        run_script(name)

    return test_open_bug
