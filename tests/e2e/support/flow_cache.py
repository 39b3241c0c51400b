"""Clusters whose switches have the experimental kernel flow cache."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .programs import BUILD_DIRECTORY

CACHED_SWITCH = BUILD_DIRECTORY / "bin" / "epochwall-cached-switch"


@contextmanager
def link_cached_build() -> Iterator[Path]:
    """Yield a build directory whose epochwall-switch is CACHED_SWITCH. Use it only in a PrivateNetwork."""
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY, prefix="flow-cache-") as directory:
        programs = Path(directory, "bin")
        programs.mkdir()
        for program in CACHED_SWITCH.parent.iterdir():
            os.link(CACHED_SWITCH if program.name == "epochwall-switch" else program, programs / program.name)
        yield Path(directory)
