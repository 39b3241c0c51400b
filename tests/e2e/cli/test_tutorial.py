"""Runs the commands of docs/tutorial.md, in namespaces of their own."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.programs import BUILD_DIRECTORY, REPOSITORY
from support.qemu import GUEST_DIRECTORY

# A private /run keeps the tutorial's namespace names apart from the machine's. Leaving the PID namespace ends every
# process that the tutorial started.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
PREAMBLE = "set -euo pipefail\nmount -t tmpfs tmpfs /run\nip link set lo up\n"


def test_tutorial_commands_work(tmp_path: Path) -> None:
    missing_programs = [name for name in ("openstack", "ip", "ping", "curl", "jq", "qemu-system-x86_64")
                        if not shutil.which(name)]
    if not (GUEST_DIRECTORY / "initramfs").exists():
        pytest.skip("tools/build_guest.sh has not run, and cannot download in the test's namespace")
    if missing_programs or not os.path.exists("/dev/net/tun") or subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip(f"needs root, /dev/net/tun and more programs: {missing_programs}")
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text(), re.DOTALL)
    result = subprocess.run([*UNSHARE, "bash", "-c", PREAMBLE + "".join(blocks)], cwd=tmp_path, text=True, timeout=300,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                            env={"PATH": f"{BUILD_DIRECTORY / 'bin'}:{os.environ['PATH']}", "HOME": str(tmp_path),
                                 "SOURCE": str(REPOSITORY)})
    print(result.stdout)
    assert result.returncode == 0
    assert result.stdout.splitlines().count("200") == 2
    for expected in ("host-1 (destination), epoch", "as a new connection: no_ingress_rule",
                     "would cut 1 live connection.", "connection_blocked  icmp", "Hello, VM."):
        assert expected in result.stdout
    assert re.search(r"cut +icmp .* \(POST /v1/transactions\)  no_ingress_rule.*\n- rule in web", result.stdout)
    assert result.stdout.count("1 connection, 0 blocked.") == 2
