"""A short seeded run of tests/audit, which starts its own cluster in a private network namespace."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]


def run_audit(output_directory: Path, *options: str | Path) -> None:
    if subprocess.run(["unshare", "--net", "--map-root-user", "true"], check=False).returncode:
        pytest.skip("network namespaces are not available")
    program = REPOSITORY / os.environ.get("EPOCHWALL_BUILD_DIR", "build") / "bin/epochwall"
    # Recovery times depend on the machine's load, so only the promises keep their documented limits here.
    result = subprocess.run([sys.executable, "-m", "tests.audit", "local", output_directory, "--program", program,
                             "--seed", "2", "--recovery-limit", "4", "--failover-limit", "10", *options],
                            cwd=REPOSITORY, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def list_feature_options() -> list[str]:
    gateway_options = ["--gateways", "2"] if shutil.which("bird") else []
    return ["--flow-logs", *([] if os.geteuid() else ["--ethernet-share", "0.4", *gateway_options])]


def test_promises_hold_under_seeded_faults(tmp_path: Path) -> None:
    run_audit(tmp_path, "--duration", "40", *list_feature_options())


def test_promises_hold_during_a_rolling_upgrade(tmp_path: Path, previous_build_directory: Path) -> None:
    run_audit(tmp_path, "--duration", "50", "--upgrade-from", previous_build_directory / "bin/epochwall")


def test_promises_hold_during_a_rolling_upgrade_from_0_4_0(tmp_path: Path, release_0_4_0_directory: Path) -> None:
    run_audit(tmp_path, "--duration", "50", "--upgrade-from", release_0_4_0_directory / "bin/epochwall",
              *list_feature_options())
