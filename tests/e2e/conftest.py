"""Fixtures for tests that drive the built programs. ECVOL_BIN_DIR names the directory that holds them."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

from agent import Agent, ClientProcess, format_controller_arguments
from harness import CRASH_PATTERN, Cluster, NamespaceCluster, check_logs, find_logs, format_log_excerpt, read_logs

# These take minutes under a sanitizer. They start first, so that no worker runs one while the others are idle.
LONGEST_TEST_NAMES = ("test_real_geometry_recovers", "test_run_measures_the_headline", "test_many_volumes_trim_at_once",
                      "test_demo_resumes_the_rebuild", "test_random_faults_keep_every_promise[1-")
# These modules check time limits or take minutes, so scripts/test gives each of their tests its own CPUs.
CPU_BOUND_MODULE_NAMES = ("test_benchmark", "test_campaign", "test_corruption_under_load", "test_demo",
                          "test_fleet", "test_hand_over", "test_http_limits", "test_local_drives", "test_order_wait",
                          "test_overload", "test_real_size", "test_record_machines", "test_scale", "test_servers",
                          "test_shared_drives", "test_slow_link", "test_standby", "test_tenant_isolation")
# These test the disk server's I/O on a disk, or run programs and guest images from their directory.
DISK_MODULE_NAMES = ("test_disk_server", "test_guest", "test_package", "test_vm_hosts", "test_vm_package",
                     "test_vm_servers")
MIN_SHARED_MEMORY_GIB = 8
MIN_EXCLUSIVE_CPU_COUNT = 2
SHARED_GROUP_CPU_COUNT = 4


def pytest_configure() -> None:
    """Confines each parallel worker to a group of CPUs, which it shares only if there are too few for all workers."""
    if (worker_name := os.environ.get("PYTEST_XDIST_WORKER")) is None:
        if shutil.disk_usage("/dev/shm").free < MIN_SHARED_MEMORY_GIB * 2**30:
            raise pytest.UsageError(f"the tests need {MIN_SHARED_MEMORY_GIB} GiB of free space in /dev/shm")
        return
    cpus = sorted(os.sched_getaffinity(0))
    group_count = int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
    if group_count * MIN_EXCLUSIVE_CPU_COUNT > len(cpus):
        group_count = max(1, len(cpus) // SHARED_GROUP_CPU_COUNT)
    # A worker that replaces a crashed one gets the next number.
    index = int(worker_name.removeprefix("gw")) % group_count
    os.sched_setaffinity(0, cpus[index * len(cpus) // group_count:(index + 1) * len(cpus) // group_count])


@pytest.hookimpl(tryfirst=True)  # Before the selection by markers.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        if item.path.stem in CPU_BOUND_MODULE_NAMES:
            item.add_marker("cpu_bound")
    items.sort(key=lambda item: not item.name.startswith(LONGEST_TEST_NAMES))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    """Adds the logs below a failed test's directories to its report, those with a crash report first."""
    report = (yield).get_result()
    if not report.failed:
        return
    values = [value.directory if isinstance(value, Cluster) else value for value in item.funcargs.values()]
    logs = read_logs(path for value in values if isinstance(value, Path) for path in find_logs(value))
    for path, text in sorted(logs.items(), key=lambda entry: not CRASH_PATTERN.search(entry[1])):
        if text:
            report.sections.append((str(path), format_log_excerpt(text)))


@pytest.fixture
def work_directory(request: pytest.FixtureRequest) -> Iterator[Path]:
    """A temporary directory whose path is short enough for Unix sockets, unlike `tmp_path`.

    It is on tmpfs, because one stalled fsync of a shared disk would exceed the absence timeout in every running test.
    """
    parent = None if request.path.stem in DISK_MODULE_NAMES else "/dev/shm"
    with tempfile.TemporaryDirectory(prefix="ecvol-test-", dir=parent) as directory:
        yield Path(directory)


@pytest.fixture
def start_cluster(work_directory: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters, which take the arguments of `Cluster.start_nodes`, and deletes them after the test."""
    clusters: list[Cluster] = []

    def start_new_cluster(*arguments: object, **keywords: object) -> Cluster:
        clusters.append(Cluster(work_directory / f"cluster{len(clusters)}"))
        clusters[-1].start_nodes(*arguments, **keywords)
        return clusters[-1]

    yield start_new_cluster
    try:
        check_logs(work_directory.glob("cluster*/*.log"))
    finally:
        for started_cluster in clusters:
            started_cluster.delete_nodes()


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A healthy 4+2 set of 256 MiB disks with two extra disks and one controller."""
    return start_cluster()


@pytest.fixture
def namespace_cluster(work_directory: Path, request: pytest.FixtureRequest) -> Iterator[NamespaceCluster]:
    """An indirect parameter replaces the option --standby of `ecvol cluster up`."""
    # The namespace lives until this process's input is closed and the nodes have stopped.
    with subprocess.Popen(["unshare", "--map-root-user", "--net", "sh", "-c", "echo ready; cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None
        if not holder.stdout.readline():
            pytest.skip("network namespaces are unavailable")
        cluster = NamespaceCluster(work_directory / "cluster", holder.pid)
        try:
            cluster.start_in_namespace(*getattr(request, "param", ["--standby"]))
            yield cluster
            check_logs(cluster.directory.glob("*.log"))
        finally:
            cluster.delete_nodes()


@pytest.fixture
def start_agent(work_directory: Path) -> Iterator[Callable[..., Agent]]:
    """Starts an agent for a cluster, or for None and the addresses in its arguments. Each is another host."""
    agents: list[Agent] = []

    def start_new_agent(cluster: Cluster | None, *arguments: object) -> Agent:
        agents.append(Agent(work_directory / f"host{len(agents) + 1}",
                            [*(format_controller_arguments(cluster) if cluster else []), *arguments],
                            cluster.prefix if isinstance(cluster, NamespaceCluster) else ()))
        return agents[-1]

    yield start_new_agent
    for started_agent in agents:
        started_agent.kill_processes()
    check_logs(started_agent.log_path for started_agent in agents)


@pytest.fixture
def agent(start_agent: Callable[..., Agent], cluster: Cluster) -> Agent:
    return start_agent(cluster)


@pytest.fixture
def start_client() -> Iterator[Callable[..., ClientProcess]]:
    """Starts a ClientProcess with `arguments`, and connects it to `uri`."""
    clients: list[ClientProcess] = []

    def start_new_client(uri: str, *arguments: str) -> ClientProcess:
        clients.append(ClientProcess(*arguments))
        return clients[-1].connect(uri)

    yield start_new_client
    for client in clients:
        client.kill()
