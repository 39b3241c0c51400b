"""The default build chooses its cipher by the CPU that runs it."""

import shutil
import subprocess

import pytest

from support.programs import BUILD_DIRECTORY

PACKET_TEST = BUILD_DIRECTORY / "tests/packet_test"


@pytest.mark.skipif(not shutil.which("qemu-x86_64") or not PACKET_TEST.exists(),
                    reason="needs qemu-user and the unit tests")
@pytest.mark.parametrize("cpu", [pytest.param("qemu64", id="no_aes"), pytest.param("Westmere", id="no_avx")])
def test_the_tunnel_codec_runs(cpu: str) -> None:
    subprocess.run(["qemu-x86_64", "-cpu", cpu, PACKET_TEST, "--gtest_filter=AesGcm*:Tunnel*:Upgrade*"], check=True)
