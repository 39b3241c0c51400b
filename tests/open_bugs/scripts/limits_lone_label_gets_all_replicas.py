"""The operator labels the first host of a running, unlabelled cluster, as the first step of labelling all of them.

The benchmark then opens connections that are spread evenly over the hosts. --control omits the label; --rack sets
only a rack.
"""

import json
import os
import statistics
import sys
from pathlib import Path

from harness.standalone_cluster import IS_CONTROL, Cluster, log, run_repro


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


HOST_COUNT = get_option("--hosts", 64)
MAX_RATIO = 6
WORKLOAD = {
    "duration_s": 10,
    "host_count": HOST_COUNT,
    "vm_count": 40 * HOST_COUNT,
    "tenant_count": 3 * HOST_COUNT,
    "min_offered_share": 0,
    "host_tick_ms": 10,
    "setup_connections_per_second": 40000,
    "traffic": [
        {"name": "service", "connection_count": 10000 * HOST_COUNT, "packets_per_second": 2000, "rate_skew": 0},
        {"name": "rpc", "new_connections_per_second": 30 * HOST_COUNT, "rate_skew": 0},
    ],
}


def read_table_mebibytes(process_id):
    path = next(
        field for field in Path(f"/proc/{process_id}/maps").read_text().split() if field.startswith("/dev/shm/")
    )
    return os.stat(path).st_blocks * 512 / 2**20


def read_cpu_seconds(process_id):
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def check():
    with Cluster("--hosts", HOST_COUNT, "--workers", 1) as cluster:
        if not IS_CONTROL:
            cluster.run(
                "host", "set", "host-0", *(("--rack", "rack-1") if "--rack" in sys.argv else ("--zone", "zone-1"))
            )
        workload_path = cluster.root / "workload.json"
        workload_path.write_text(json.dumps(WORKLOAD))
        output = cluster.run(
            "bench", "--workload", workload_path, "--keep-policy", check=False, quiet=True, timeout_s=240
        ).stdout
        assert "Promises" in output, output
        print(output[output.find("Worst hosts"):])
        log(cluster.run("status", check=False, quiet=True).stdout.strip().splitlines()[0])
        process_ids = [int(Path(node["pid_file"]).read_text()) for node in cluster.get_nodes("switch")]
        sizes, cpu_seconds = ([read(each) for each in process_ids] for read in (read_table_mebibytes, read_cpu_seconds))
        summary = (
            f"switch-0 has a table of {sizes[0]:.0f} MiB and has used {cpu_seconds[0]:.1f} s of CPU time; the "
            "others have a median "
            f"of {statistics.median(sizes):.0f} MiB (at most {max(sizes[1:]):.0f}) and "
            f"{statistics.median(cpu_seconds):.1f} s"
        )
        log(summary)
        if max(sizes) > MAX_RATIO * statistics.median(sizes):
            return f"expected no table over {MAX_RATIO} times the median; {summary}"


run_repro(check)
