"""One tenant has 45,000 ports on one host, within its default quota. Nothing fails, and little is sent.

--control gives it 450 ports.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PORT_COUNT = 450 if "--control" in sys.argv else 45000
MAX_DELAY_MS = 20
WORKLOAD = {
    "duration_s": 10,
    "host_count": 4,
    "vm_count": PORT_COUNT + 100,
    "tenant_count": 3,
    "featured_tenants": [{"name": "giant", "vm_count": PORT_COUNT, "host_count": 1, "connection_share": 0.1}],
    "traffic": [{"name": "service", "protocol": "tcp", "connection_count": 200, "packets_per_second": 1000}],
}

with tempfile.TemporaryDirectory(prefix="repro-") as directory:
    workload_path = Path(directory) / "workload.json"
    workload_path.write_text(json.dumps(WORKLOAD))
    command = f"ip link set lo up && exec timeout -s INT 280 build/bin/epochwall bench --workload {workload_path}"
    output = subprocess.run(["unshare", "-n", "sh", "-c", command], text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, env=os.environ | {"TMPDIR": directory}).stdout
print(output)
match = re.search(r"\n  forwarding .* max ([\d.]+) ms", output)
if not match:
    print("SETUP FAILED")
    sys.exit(2)
is_broken = float(match[1]) > MAX_DELAY_MS
print(f"{'BUG' if is_broken else 'OK'}: expected delays of at most {MAX_DELAY_MS} ms; the longest was {match[1]} ms")
sys.exit(int(is_broken))
