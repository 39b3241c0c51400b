"""The external connections of a local run: their own tenants and edits, in a process of its own."""
import itertools
import multiprocessing
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

from tests.e2e.support.cluster import Cluster
from tests.e2e.support.external_site import REASSIGNED_ADDRESS, Site, create_site

from .plan import Plan
from .record import EXTERNAL_FILE_NAME

MIGRATING_ENDS = ("b-floating", "a-snat2")
RELEASE_OFFSET = 8
QUARANTINE_POLL_INTERVAL = 0.2


class ExternalWorkload:
    def __init__(self, site: Site, plan: Plan) -> None:
        self._site = site
        self._plan = plan

    def run(self) -> None:
        with self._site.record.run(), ThreadPoolExecutor(3 + len(MIGRATING_ENDS)) as executor:
            tasks = (self._toggle_rules, self._move_address, self._reassign_address)
            futures = [executor.submit(task) for task in tasks]
            futures += [executor.submit(self._migrate_vm, name) for name in MIGRATING_ENDS]
            for future in futures:
                future.result()
            time.sleep(max(0.0, self._plan.end_time - time.time()))

    def _count_steps(self, name: str, min_seconds: float, max_seconds: float) -> Iterator[int]:
        """Yields 1, 2, ... until the run ends, each after a seeded pause."""
        generator = random.Random(f"{self._plan.parameters.seed}/external/{name}")
        time.sleep(max(0.0, self._plan.parameters.start_time - time.time()))
        for step in itertools.count(1):
            seconds = generator.uniform(min_seconds, max_seconds)
            if time.time() + seconds > self._plan.end_time:
                return
            time.sleep(seconds)
            yield step

    def _toggle_rules(self) -> None:
        record = self._site.record
        for step in self._count_steps("toggle", 1, 9):
            (record.deny_toggled_port if step % 2 else record.allow_toggled_port)(waits=True)

    def _move_address(self) -> None:
        for step in self._count_steps("move", 2, 12):
            self._site.assign_address(("a-first", "a-second")[step % 2])

    def _reassign_address(self) -> None:
        """The other tenant takes the address as soon as the quarantine lets it."""
        time.sleep(max(0.0, self._plan.parameters.start_time + RELEASE_OFFSET - time.time()))
        self._site.release_address(REASSIGNED_ADDRESS)
        while time.time() < self._plan.end_time and not self._site.assign_address("b-reassigned"):
            time.sleep(QUARANTINE_POLL_INTERVAL)

    def _migrate_vm(self, name: str) -> None:
        tenant, vm = next(each for each in self._site.vms if each[1] is self._site.ends[name].node)
        hosts = (int(vm.port["binding:host_id"].removeprefix("host-")),
                 self._plan.parameters.host_count - 1 - MIGRATING_ENDS.index(name))
        for step in self._count_steps(name, 5, 20):
            self._site.migrate_vm(tenant, vm, hosts[step % 2])


def run_site(cluster: Cluster, output_directory: Path, parent: Connection, parents_end: Connection) -> None:
    parents_end.close()  # This process inherits it, and would otherwise miss the parent's exit.
    with create_site(cluster, cluster.directory) as site:
        parent.send(None)
        try:
            ExternalWorkload(site, Plan(parent.recv())).run()
        finally:
            site.record.history.write_file(output_directory / EXTERNAL_FILE_NAME)
        parent.recv()  # The outside lasts until the faults have ended.


@contextmanager
def start_site(program: Path, state_directory: Path, output_directory: Path) -> Iterator[Connection]:
    """Yields once the site is set up. It starts its traffic when the run's Parameters are sent."""
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(
        target=run_site,
        args=(Cluster(state_directory, program.parents[1]), output_directory, child_connection, connection))
    process.start()
    child_connection.close()
    try:
        connection.recv()
        yield connection
        connection.send(None)
    finally:
        connection.close()
        process.join()
    if process.exitcode:
        raise RuntimeError(f"the process of the external connections exited with {process.exitcode}")
