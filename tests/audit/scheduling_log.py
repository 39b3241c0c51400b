"""Evidence that tells an overloaded machine from a slow switch. The checker does not read it."""
import contextlib
import time
from pathlib import Path

from .record import Json

SAMPLE_INTERVAL = 0.1


def log_scheduling(nodes: list[Json], start_time: float, end_time: float, path: Path) -> None:
    """Writes each switch's main thread's state, and the seconds that it has run and has waited for a core."""
    with path.open("w") as log:
        print("time,node,state,run_seconds,wait_seconds", file=log)
        while time.time() < end_time:
            for node in (node for node in nodes if node["role"] == "switch"):
                with contextlib.suppress(OSError, IndexError):  # The switch is down.
                    process = Path("/proc", Path(node["pid_file"]).read_text().split()[0])
                    state = (process / "stat").read_text().split()[2]
                    run, wait = (int(field) / 1e9 for field in (process / "schedstat").read_text().split()[:2])
                    print(f"{time.time() - start_time:.3f},{node['name']},{state},{run:.3f},{wait:.3f}", file=log)
            time.sleep(SAMPLE_INTERVAL)
