"""Real programs between guests: iperf3, PostgreSQL, Redis and nginx. A failed request stops the benchmark."""

import itertools
import json
import re
import shutil
import signal
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from guests import SERVICE_PORTS, Guest, GuestPair, run_command
from load_driver import Figures, Results
from support.waiting import wait_until

SECONDS = 3
PORT = SERVICE_PORTS[0]
NGINX_CONFIG = """
daemon off; worker_processes 4; pid nginx.pid; error_log stderr;
events {}
http { access_log off; keepalive_requests 1000000; server { listen %d reuseport; return 200 "%s"; } }
""" % (PORT, "x" * 1000)


@contextmanager
def run_server(guest: Guest, command: str, port: int = PORT, stop_signal: int = signal.SIGINT) -> Iterator[None]:
    """SIGINT lets a server stop its child processes."""
    process = guest.namespace.start_server(port, *command.split())
    try:
        yield
    finally:
        process.send_signal(stop_signal)
        process.wait(30)


def run_client(guest: Guest, command: str) -> str:
    return guest.namespace.run(*command.split()).stdout


def measure_tcp_streams(pairs: Sequence[GuestPair], stream_count: int, seconds: int = SECONDS) -> Figures:
    """Each stream has two processes of its own, because iperf3 has one thread."""
    streams = list(zip(SERVICE_PORTS[:stream_count], itertools.cycle(pairs)))
    with ExitStack() as stack:
        for port, (_, server) in streams:
            stack.enter_context(run_server(server, f"iperf3 --server --port={port}", port, signal.SIGKILL))
        # The clients wait for the end of their input, so that they start together.
        clients = [client.namespace.start("sh", "-c", f"read _; exec iperf3 --json --client={server.address} "
                                          f"--port={port} --time={seconds}") for port, (client, server) in streams]
        with ThreadPoolExecutor(stream_count) as executor:
            reports = list(executor.map(lambda client: json.loads(client.communicate(timeout=60)[0]), clients))
    assert not (errors := [report["error"] for report in reports if "error" in report]), errors
    totals = [report["end"]["sum_received"] for report in reports]
    return {"Gbit/s": sum(total["bytes"] for total in totals) * 8e-9 / max(total["seconds"] for total in totals),
            "retransmissions": sum(report["end"]["sum_sent"]["retransmits"] for report in reports)}


def measure_postgresql(client: Guest, server: Guest) -> Results:
    """pgbench's default transaction has seven round trips. Without fsync, the disk does not hide them."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory(prefix="epochwall-postgresql-") as directory:
        shutil.chown(directory, "postgres")
        prefix = f"env --chdir={directory} setpriv --reuid=postgres --regid=postgres --clear-groups {programs}"
        run_command(f"{prefix}/initdb --no-sync --auth=trust --username=root {directory}")
        Path(directory, "pg_hba.conf").write_text("host all all 10.0.0.0/8 trust\n")
        with run_server(server, f"{prefix}/postgres -D {directory} -k {directory} -h {server.address} -p {PORT} -F "
                                "--log_min_messages=panic"):
            options = f"--host={server.address} --port={PORT} postgres"
            wait_until(lambda: client.namespace.run("psql", "--list", *options.split(), check=False).returncode == 0,
                       "PostgreSQL accepts connections")
            run_client(client, f"pgbench {options} --initialize --init-steps=dtGvp --scale=16")
            for count in (1, 8):
                output = run_client(client, f"pgbench {options} --client={count} --jobs={count} --time={SECONDS}")
                assert "failed transactions: 0 " in output, output
                yield f"pgbench x {count}", {"per second": float(re.findall(r"tps = ([\d.]+)", output)[0])}


def measure_redis(client: Guest, server: Guest) -> Results:
    with tempfile.TemporaryDirectory() as directory, run_server(
            server, f"redis-server --bind {server.address} --port {PORT} --protected-mode no --dir {directory}"):
        for count, request_count in ((1, 20_000), (50, 300_000)):
            output = run_client(client, f"redis-benchmark -h {server.address} -p {PORT} -t set -c {count} "
                                        f"-n {request_count} --csv")
            yield f"Redis x {count}", {"per second": float(re.findall(r'"SET","([\d.]+)"', output)[0])}


def measure_http(client: Guest, server: Guest, client_counts: Sequence[int] = (1, 64),
                 seconds: int = SECONDS) -> Results:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "nginx.conf").write_text(NGINX_CONFIG)
        with run_server(server, f"nginx -p {directory} -c nginx.conf"):
            for count in client_counts:
                output = run_client(client, f"wrk --connections {count} --threads {min(count, 4)} "
                                            f"--duration {seconds} http://{server.address}:{PORT}/")
                assert "Socket errors" not in output and "Non-2xx" not in output, output
                yield f"HTTP x {count}", {"per second": float(re.findall(r"Requests/sec: +([\d.]+)", output)[0])}
