"""Runs bench/workloads/restore-many-ports.json on two cores, which carry its load. Two switches are wiped.

Waiting for a restore may cost time, so only a loss of over 10% of the allowed packets counts. --control omits the
wipes.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

CORE_COUNT = 2
MAX_LOST_SHARE = 0.1

workload = json.loads(Path("bench/workloads/restore-many-ports.json").read_text())
if "--control" in sys.argv:
    workload["faults"] = []
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORE_COUNT])
with tempfile.TemporaryDirectory(prefix="repro-") as directory:
    workload_path = Path(directory) / "workload.json"
    workload_path.write_text(json.dumps(workload))
    command = f"ip link set lo up && exec timeout -s INT 280 build/bin/epochwall bench --workload {workload_path}"
    output = subprocess.run(
        ["unshare", "-n", "sh", "-c", command],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | {"TMPDIR": directory},
    ).stdout
print(output[output.find("Other timings"):] if "Other timings" in output else output)
matches = [
    re.search(pattern, output) for pattern in (r"judged packets +([\d,]+) had to arrive", r"\n  loss +([\d,]+) packets")
]
if not matches[0]:
    print("SETUP FAILED")
    sys.exit(2)
allowed_count, lost_count = (int(match[1].replace(",", "")) if match else 0 for match in matches)
is_broken = lost_count > MAX_LOST_SHARE * allowed_count
print(
    f"{'BUG' if is_broken else 'OK'}: expected a loss under {MAX_LOST_SHARE:.0%}; {lost_count} of "
    f"{allowed_count} allowed packets were lost"
)
sys.exit(int(is_broken))
