"""Stops one thread of a process with ptrace."""

import ctypes
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import SkipTest

PTRACE_SINGLESTEP, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 9, 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL
LIBC = ctypes.CDLL(None, use_errno=True)


@contextmanager
def stop_thread(process_id: int, thread_name: str) -> Iterator[Callable[[int], None]]:
    """Yield a function that lets the thread execute a number of instructions."""
    [thread_id] = (int(path.parent.name) for path in Path(f"/proc/{process_id}/task").glob("*/comm")
                   if path.read_text().strip() == thread_name)

    def send_request(request: int) -> bool:
        return bool(LIBC.ptrace(request, thread_id, None, None) == 0)

    def step_thread(instruction_count: int) -> None:
        for _ in range(instruction_count):
            assert send_request(PTRACE_SINGLESTEP)
            os.waitpid(thread_id, WAIT_FOR_THREADS)

    if not send_request(PTRACE_SEIZE):
        raise SkipTest(f"ptrace is refused: {os.strerror(ctypes.get_errno())}")
    assert send_request(PTRACE_INTERRUPT)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield step_thread
    finally:
        send_request(PTRACE_DETACH)
