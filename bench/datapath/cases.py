"""The measurements. Each function returns its figures by name."""

import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import time_connects
from epochwall_testbed import EpochwallTestbed
from load_driver import Report, Testbed, finish_load
from ovs_testbed import attach_namespaces
from support.namespace_vm import NamespaceVm

Figures = dict[str, float]

CONNECTION_COUNT = 50_000
CLOSED_TIMEOUT_SECONDS = 30


def get_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def measure_roofline(source: Path) -> Figures:
    figures = {}
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory) / "udp_roofline"
        subprocess.run(["g++", "-O2", "-o", program, source], check=True)
        for size, segment_count in ((100, 1), (100, 32), (1400, 32)):
            output = subprocess.check_output([program, str(size), "32", str(segment_count)], text=True)
            figures[f"{size} B x {segment_count}, Mpps per core"] = float(re.findall(r"([\d.]+) Mpps", output)[0])
    return figures


def summarize_peak(step: Report) -> Figures:
    return {"Mpps": step["packets_per_second"] / 1e6, "Mpps per core": step["packets_per_cpu_second"] / 1e6,
            "p99 ms": step["p99_us"] / 1e3}


def measure_throughput(testbed: Testbed, first_rate: float, mixed_sizes: bool = False) -> Figures:
    if testbed.connection_count == 0:
        testbed.open_connections(CONNECTION_COUNT)
    return summarize_peak(testbed.find_peak(first_rate, mixed_sizes=mixed_sizes))


def measure_latency(testbed: Testbed, rate: float) -> Figures:
    """One way, through two switches."""
    report = testbed.run_load(rate=rate, seconds=2)
    return {"p50 us": report["p50_us"], "p99 us": report["p99_us"], "lost": report["lost"],
            "cores": report["cpu_seconds"] / report["send_seconds"],
            "CPU us per packet": 1e6 / report["packets_per_cpu_second"]}


def measure_scattered(testbed: Testbed, rate: float) -> Figures:
    """Batches by peer grow with the backlog, so throughput means little without the latency that it costs."""
    if testbed.connection_count == 0:
        testbed.isolate_switch()
        testbed.open_connections(CONNECTION_COUNT)
    report = testbed.run_load(rate=rate, seconds=2)
    return {**summarize_peak(report), "p50 ms": report["p50_us"] / 1e3, "lost": report["lost"]}


def run_handshakes(testbed: Testbed, first_connection: int, count: int, rate: float) -> Report:
    """Send the SYNs and then the SYN-ACKs of `count` connections, at `rate` connections per second overall."""
    phases = [testbed.run_load(phase=phase, first_connection=first_connection, connection_count=count, rate=2 * rate)
              for phase in ("syn", "syn-ack")]
    return {"lost": phases[-1]["lost"], "per_cpu_second": count / sum(phase["cpu_seconds"] for phase in phases),
            "per_second": count / sum(max(phase["send_seconds"], phase["receive_seconds"]) for phase in phases)}


def measure_new_connections(testbed: Testbed, first_rate: float, seconds: float = 0.25) -> Figures:
    """Each step opens connections that no earlier step used."""
    first_connection, rate, best = testbed.connection_count, first_rate, None
    while first_connection < 2_500_000:
        count = int(rate * seconds) // 100 * 100
        step = run_handshakes(testbed, first_connection, count, rate)
        if step["lost"] <= 0.001 * count and (not best or step["per_second"] > best["per_second"]):
            best = step
        if step["per_second"] < 0.8 * rate:
            break
        first_connection, rate = first_connection + count, rate * 1.3
    assert best, f"connections were lost at {first_rate} per second"
    return {"M/s": best["per_second"] / 1e6, "M/s per core": best["per_cpu_second"] / 1e6}


def measure_storm(testbed: EpochwallTestbed, zipf_exponent: float, load_share: float) -> Figures:
    """One edit makes every entry stale, under `load_share` of the peak rate. Compares 750 ms before and after it."""
    if testbed.connection_count == 0:
        testbed.enlarge_policy(rule_count=1000, prefix_count=50_000)
        testbed.open_connections(250_000)
    if zipf_exponent not in testbed.peak_rates:
        testbed.peak_rates[zipf_exponent] = testbed.find_peak(2e6, zipf_exponent=zipf_exponent)["packets_per_second"]
    rate = load_share * testbed.peak_rates[zipf_exponent]
    revalidation_count = testbed.get_metric("switch_revalidations_total")
    load = testbed.start_load(rate=rate, seconds=2, zipf_exponent=zipf_exponent, window_ms=250)
    time.sleep(1.01)
    testbed.add_addresses([f"101.0.{testbed.api.last_epoch % 256}.0/24"])
    report = finish_load(load)
    periods = {"before": report["windows"][1:4], "after": report["windows"][4:7]}
    return {"offered Mpps": rate / 1e6, "lost": report["lost"],
            "revalidations": testbed.get_metric("switch_revalidations_total") - revalidation_count,
            **{f"{label} ms {period}": max(window[key] for window in windows) / 1e3
               for label, key in (("p99.9", "p999_us"), ("max", "max_us")) for period, windows in periods.items()}}


def measure_pause(testbed: EpochwallTestbed, first_byte: int, prefix_count: int) -> Figures:
    """The longest delay while an edit adds `prefix_count` prefixes, under a load too light to build a queue."""
    load = testbed.start_load(rate=50_000, seconds=2, window_ms=250)
    time.sleep(1.01)
    testbed.add_addresses([f"{first_byte}.0.{index // 128}.{index % 128 * 2}/32" for index in range(prefix_count)])
    windows = finish_load(load)["windows"]
    return {"max ms before": max(window["max_us"] for window in windows[1:4]) / 1e3,
            "max ms after": max(window["max_us"] for window in windows[4:7]) / 1e3}


def read_memory_megabytes(process_id: int) -> Figures:
    text = Path(f"/proc/{process_id}/smaps_rollup").read_text()
    return {name: int(size) / 1024 for name, size in re.findall(r"(\w+): +(\d+) kB", text)}


def measure_idle(testbed: EpochwallTestbed, seconds: float = 10) -> Figures:
    """Proportional memory divides the shared libraries among the cluster's processes."""
    testbed.open_connections(20_000)
    time.sleep(1)
    start_cpu_seconds = get_cpu_seconds(testbed.get_process_id())
    time.sleep(seconds)
    memory = read_memory_megabytes(testbed.get_process_id())
    return {"% of a core": (get_cpu_seconds(testbed.get_process_id()) - start_cpu_seconds) / seconds * 100,
            "resident MB": memory["Rss"], "proportional MB": memory["Pss"]}


def get_cpu_seconds(process_id: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


def get_total_memory_bytes(testbed: EpochwallTestbed) -> float:
    """Return the private and shared memory of all switches."""
    cluster = testbed.cluster
    return sum(read_memory_megabytes(cluster.get_process_id(name))["Anonymous"] * 2**20
               + cluster.get_segment_path(name).stat().st_blocks * 512 for name in cluster.get_node_names("switch"))


def measure_entry_memory(testbed: EpochwallTestbed, connection_count: int = 1_000_000) -> Figures:
    """A connection has an entry at each end, and each entry has a replica on every other switch."""
    start_count, start_size = testbed.connection_count, get_total_memory_bytes(testbed)
    testbed.open_connections(connection_count)
    testbed.cluster.wait_until_replicated()
    added_count, growth = connection_count - start_count, get_total_memory_bytes(testbed) - start_size
    testbed.run_load(phase="reset", first_connection=start_count, connection_count=added_count, rate=testbed.open_rate)
    time.sleep(2 * CLOSED_TIMEOUT_SECONDS)
    return {"bytes per connection": growth / added_count,
            "bytes per copy of an entry": growth / (2 * added_count * len(testbed.hosts)),
            "% kept after expiry": (get_total_memory_bytes(testbed) - start_size) / growth * 100}


def restart_under_load(testbed: EpochwallTestbed, kind: str) -> Report:
    """`kind` is planned, killed or wiped."""
    cluster = testbed.cluster
    cluster.wait_until_switches_recovered()
    load = testbed.start_load(rate=20_000, seconds=2, zipf_exponent=0, process_id=0)
    time.sleep(0.1)
    if kind == "planned":
        cluster.run_command("node", "restart", "switch-0")
        return finish_load(load)
    # As a service manager would, without the time that the CLI takes to load.
    command = Path(f"/proc/{testbed.get_process_id()}/cmdline").read_text().split("\0")[:3]
    cluster.kill_nodes("switch-0")
    if kind == "wiped":
        cluster.wipe_nodes("switch-0")
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        report = finish_load(load)
        cluster.wait_until_switches_recovered()
        return report
    finally:
        process.kill()
        process.wait()
        cluster.start_nodes("switch-0")


def measure_restart(testbed: EpochwallTestbed, connection_count: int, kind: str) -> Figures:
    if testbed.connection_count < connection_count:
        testbed.open_connections(connection_count)
    reports = [restart_under_load(testbed, kind) for _ in range(3)]
    delays = [report["max_us"] / 1e3 for report in reports]
    return {"lost packets": sum(report["lost"] for report in reports),
            "longest delay, median ms": statistics.median(delays), "longest delay, max ms": max(delays)}


def run_iperf3(client_namespace: str, server_namespace: str, server_address: str) -> Figures:
    server = subprocess.Popen(["ip", "netns", "exec", server_namespace, "iperf3", "--server", "--one-off", "--port=80"],
                              stdout=subprocess.DEVNULL)
    try:
        time.sleep(0.3)
        output = subprocess.check_output(["ip", "netns", "exec", client_namespace, "iperf3", "--port=80", "--time=3",
                                          "--json", "--client", server_address], timeout=60)
    finally:
        server.kill()
        server.wait()
    return {"Gbit/s": json.loads(output)["end"]["sum_received"]["bits_per_second"] / 1e9}


def measure_tcp_stream(testbed: Testbed) -> Figures:
    if not isinstance(testbed, EpochwallTestbed):
        with attach_namespaces(testbed) as namespaces:
            return run_iperf3(namespaces[0], namespaces[1], testbed.hosts[1]["vms"][0]["address"])
    with attach_vms(testbed, 0, 1) as (client, server):
        return run_iperf3(client.name, server.name, server.address)


@contextmanager
def attach_vms(testbed: EpochwallTestbed, *host_indexes: int) -> Iterator[list[NamespaceVm]]:
    with ExitStack() as stack:
        vms = [NamespaceVm(testbed.tenant, index, [testbed.group_id]) for index in host_indexes]
        for vm in vms:
            stack.callback(vm.close)
            testbed.cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        yield vms


def measure_connect(testbed: EpochwallTestbed, server_host_index: int) -> Figures:
    with attach_vms(testbed, 0, server_host_index) as (client, server):
        server.start_server(time_connects.PORT, sys.executable, time_connects.__file__)
        return json.loads(client.run(sys.executable, time_connects.__file__, server.address).stdout)
