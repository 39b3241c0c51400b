"""Fixtures for the end-to-end tests. EPOCHWALL_BUILD_DIR selects the programs (default: build/)."""

import os
import re
import shutil
import tempfile
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("support")

from support.cli import Cli  # noqa: E402
from support.cluster import Cluster, lock_address_block  # noqa: E402
from support.ethernet import AttachGuest, EthernetGuest, create_bound_port  # noqa: E402
from support.namespace_vm import AttachVm, NamespaceVm  # noqa: E402
from support.network import PrivateNetwork  # noqa: E402
from support.programs import BUILD_DIRECTORY  # noqa: E402
from support.vm import Tenant  # noqa: E402
from support.waiting import wait_until  # noqa: E402

SANITIZER_REPORT = re.compile("Sanitizer:|runtime error:")
# etcd 3.4 can panic while it shuts down after its removal, when nothing needs it: journal/control-plane-membership.md.
REMOVED_MEMBER_PANIC = re.compile("(has been permanently removed from the cluster.*?)^panic: runtime error:",
                                  re.DOTALL | re.MULTILINE)

_live_clusters: list[Cluster] = []


@contextmanager
def manage_cluster(cluster: Cluster) -> Iterator[Cluster]:
    """Show the cluster's logs if a test fails, and stop it at the end."""
    _live_clusters.append(cluster)
    try:
        yield cluster
    finally:
        _live_clusters.remove(cluster)
        cluster.destroy()
        for log in cluster.directory.glob("logs/*.log"):
            text = REMOVED_MEMBER_PANIC.sub(r"\1", log.read_text(errors="replace"), count=1)
            if report := SANITIZER_REPORT.search(text):
                pytest.fail(f"{log.name}:\n{text[report.start():][:6000]}")


@contextmanager
def run_cluster(host_count: int, *arguments: object, build_directory: Path = BUILD_DIRECTORY,
                environment: Mapping[str, str] | None = None) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="epochwall-test-"))
    try:
        with manage_cluster(Cluster(directory, build_directory, environment)) as cluster:
            cluster.start("--hosts", host_count, *arguments)
            # A test may stop every node, and then no socket shows that the addresses are in use.
            with wait_until(lambda: lock_address_block(cluster.manifest["address_block"]), "the block is locked"):
                yield cluster
    finally:
        if not os.environ.get("EPOCHWALL_KEEP_CLUSTERS"):
            shutil.rmtree(directory)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Four hosts, shared by a module's tests. A test that injects faults uses `start_cluster`."""
    with run_cluster(4) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def tenant(cluster: Cluster) -> Tenant:
    return Tenant(cluster)


@pytest.fixture
def cli(tenant: Tenant) -> Cli:
    return Cli(tenant.cluster, tenant.api.token)


@pytest.fixture
def attach_vm(cluster: Cluster, tenant: Tenant) -> Iterator[AttachVm]:
    """A function that creates a port of `tenant`, and attaches a new network namespace to it."""
    def create_and_attach(host_index: int, security_groups: Sequence[str], address: str | None = None) -> NamespaceVm:
        vm = NamespaceVm(tenant, host_index, security_groups, address)
        stack.callback(vm.close)
        cluster.run_command("port", "attach", vm.id, "--netns", vm.name)
        return vm

    if os.geteuid() != 0 or not Path("/dev/net/tun").exists():
        pytest.skip("attaching a port needs root and /dev/net/tun")
    cluster.wait_until_healthy(*cluster.get_node_names("switch"))
    with ExitStack() as stack:
        yield create_and_attach


@pytest.fixture
def start_cluster() -> Iterator[Callable[..., Cluster]]:
    """A function with the parameters of `run_cluster` that starts a cluster for this test alone."""
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(run_cluster(*arguments, **options))


@pytest.fixture
def adopt_cluster() -> Iterator[Callable[[Path], Cluster]]:
    """A function that wraps a cluster directory made by the test, and stops its nodes afterwards."""
    with ExitStack() as stack:
        yield lambda directory: stack.enter_context(manage_cluster(Cluster(directory)))


@pytest.fixture
def private_network() -> Iterator[PrivateNetwork]:
    """Clusters that the test then starts with `start_cluster` run in a new network namespace."""
    try:
        network = PrivateNetwork()
    except PermissionError:
        pytest.skip("creating a network namespace needs CAP_SYS_ADMIN")
    yield network
    network.close()


@pytest.fixture(scope="module")
def module_network() -> Iterator[PrivateNetwork]:
    """For `usefixtures`: the module's clusters and Ethernet devices are then in a network namespace of their own."""
    if os.geteuid() != 0 or not all(map(shutil.which, ["busybox", "dhclient"])):
        pytest.skip("Ethernet ports need root, and their tests busybox and dhclient")
    network = PrivateNetwork()
    yield network
    network.close()


@pytest.fixture
def attach_guest(tmp_path: Path) -> Iterator[AttachGuest]:
    """A function that creates a port with `fields`, and attaches a guest to it."""
    def create_and_attach(tenant: Tenant, host_index: int, security_groups: Sequence[str], configures: bool = True,
                          attaches: bool = True, **fields: Any) -> EthernetGuest:
        guest = EthernetGuest(create_bound_port(tenant, host_index, security_groups, **fields), tmp_path)
        stack.callback(guest.close)
        if attaches:
            tenant.cluster.run_command("port", "attach", guest.id, "--device", guest.host_device)
        if attaches and configures:
            guest.configure_ipv4()
            guest.configure_ipv6()
        return guest

    with ExitStack() as stack:
        yield create_and_attach


def get_build_directory(variable: str) -> Path:
    """The directory that the environment variable names. Skips the test if it is not set."""
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set")
    return Path(os.environ[variable]).resolve()


@pytest.fixture(scope="session")
def mutant_build_directory() -> Path:
    """The result of `tests/mutants/run.py build`."""
    return get_build_directory("EPOCHWALL_MUTANT_BUILD_DIR")


def get_release_directory(version: str) -> Path:
    """The build directory that tools/build_releases.sh made for `version`."""
    return get_build_directory("EPOCHWALL_RELEASES_DIR") / version / "build"


@pytest.fixture(scope="session")
def release_0_1_0_directory() -> Path:
    return get_release_directory("0.1.0")


@pytest.fixture(scope="session")
def release_0_2_0_directory() -> Path:
    return get_release_directory("0.2.0")


@pytest.fixture(scope="session")
def previous_build_directory() -> Path:
    """The oldest release from which a rolling upgrade starts."""
    return get_release_directory("0.3.0")


@pytest.fixture(scope="session")
def release_0_4_0_directory() -> Path:
    return get_release_directory("0.4.0")


@pytest.fixture(scope="session", params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def release_directory(request: pytest.FixtureRequest) -> Path:
    """Each earlier release in turn."""
    return get_release_directory(request.param)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed:
        for live_cluster in _live_clusters:
            # A JUnit report includes only sections whose title starts with "Captured log".
            report.sections.append((f"Captured logs in {live_cluster.directory}", live_cluster.format_log_tails()))
