"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")

# Long enough for a loaded machine: it bounds only tests that fail.
DEFAULT_TIMEOUT = 30.0


def wait_until(condition: Callable[[], Result], description: str, timeout: float = DEFAULT_TIMEOUT,
               interval: float = 0.02) -> Result:
    """Return the first true result of `condition`, or fail after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout} s waiting until {description}")
        time.sleep(interval)
    return result
