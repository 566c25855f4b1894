"""Sets of the real size on sparse files, and several sets on one machine."""

import json
import resource
import time
from collections.abc import Iterator
from pathlib import Path

import nbd
import pytest

from format_reader import divide_rounding_up
from harness import MIB, Cluster, check_logs, run_ecvol, verify_pattern, wait_until, write_pattern

BLOCK_SIZE = 4096
CHECKSUM_LOG_SIZE = 1024 * MIB
JOURNAL_SIZE = 2048 * MIB
SCRUB_TIMEOUT = 1200  # Seconds. A scrub takes minutes under a sanitizer.


@pytest.fixture
def sparse_cluster(work_directory: Path) -> Iterator[Cluster]:
    """A cluster that is not started yet. It needs tmpfs, because ext4 limits a file to 16 TiB."""
    cluster = Cluster(work_directory / "cluster")
    yield cluster
    try:
        check_logs(cluster.directory.glob("*.log"))
    finally:
        cluster.delete_nodes()


def connect_client(uri: str) -> nbd.NBD:
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def make_block(volume_index: int, offset: int) -> bytes:
    return f"{volume_index} {offset} ".encode().ljust(BLOCK_SIZE, b"x")


def compute_log_row_count(data_count: int, disk_size: int) -> int:
    """The log has at least four rows for each step of the merge."""
    step_row_count = 128 * 16 * data_count * (1020 // data_count)
    step_count = divide_rounding_up((disk_size - JOURNAL_SIZE) // BLOCK_SIZE, step_row_count)
    return max(CHECKSUM_LOG_SIZE // BLOCK_SIZE // data_count, 4 * step_count)


def compute_capacity(data_count: int, disk_size: int) -> int:
    """Follows docs/format.md and docs/checksums.md, for disks whose journal and logs have their largest size."""
    strip_size = 64 * 1024
    metadata_size = 32 * 1024 + 2 * (64 + 1) * MIB + JOURNAL_SIZE
    stripe_count = (disk_size - MIB) // strip_size - divide_rounding_up(metadata_size, strip_size)
    extent_stripe_count = 1 << (divide_rounding_up(stripe_count, 2**20) - 1).bit_length()
    extent_count = stripe_count // extent_stripe_count
    extent_row_count = extent_stripe_count * strip_size // BLOCK_SIZE
    catalog_block_count = 1 + 4096 * 256 // BLOCK_SIZE + divide_rounding_up(extent_count * 8, BLOCK_SIZE)
    catalog_extent_count = 2 * divide_rounding_up(catalog_block_count, extent_row_count * data_count)
    region_count = divide_rounding_up(extent_count * extent_row_count, 16 * data_count * (1020 // data_count))
    log_row_count = compute_log_row_count(data_count, disk_size)
    table_row_count = log_row_count + 2 * 16 * region_count
    replica_row_count = log_row_count * (data_count + 1)
    table_extent_count = sum(divide_rounding_up(count, extent_row_count)
                             for count in (table_row_count, replica_row_count))
    return (extent_count - catalog_extent_count - table_extent_count) * extent_row_count * data_count * BLOCK_SIZE


def check_scrub(cluster: Cluster, allocated_row_count: int) -> None:
    """The scrub reads the allocated rows and then each member's journal once. It never stops making progress."""
    def count_read_bytes(status):
        return sum(member["read_bytes"] for member in status["members"])

    initial_status = cluster.get_status()
    deadline = time.monotonic() + SCRUB_TIMEOUT
    cluster.run_admin("scrub", "start")
    # The last percent holds the checksum log, which takes about a minute under TSan.
    for percent in range(1, 101):
        wait_until(lambda: 100 * (scrub := cluster.get_status()["scrub"])["cursor_bytes"] >=
                   percent * scrub["total_bytes"], f"the scrub of {percent}% of the rows",
                   timeout=min(300, deadline - time.monotonic()))
    # Besides the allocated rows, a scrub reads the last row of each run of free rows that it has zeroed.
    max_read_bytes = len(initial_status["members"]) * (2 * allocated_row_count * BLOCK_SIZE + JOURNAL_SIZE)
    while (status := cluster.get_status())["scrub"]["completed_count"] == 0:
        assert count_read_bytes(status) - count_read_bytes(initial_status) <= max_read_bytes
        wait_until(lambda: (later_status := cluster.get_status())["scrub"]["completed_count"] != 0 or
                   count_read_bytes(later_status) >= count_read_bytes(status) + JOURNAL_SIZE // 8,
                   "256 MiB of the journal's scrub", timeout=min(60, deadline - time.monotonic()))
    assert time.monotonic() <= deadline, f"the scrub took more than {SCRUB_TIMEOUT} s"
    assert count_read_bytes(status) - count_read_bytes(initial_status) <= max_read_bytes
    assert status["scrub"]["repaired_block_count"] == 0


@pytest.mark.parametrize(("data", "parity", "disk_size"), [(10, 2, 7_680 * 10**9), (20, 4, 30_720 * 10**9)])
def test_real_geometry_recovers_and_rebuilds_only_the_allocated_extents(sparse_cluster, data, parity, disk_size):
    cluster = sparse_cluster
    cluster.start_nodes("--extra-disks", 1, data=data, parity=parity, disk_size=disk_size)
    status = cluster.get_status()
    assert status["capacity_bytes"] == compute_capacity(data, disk_size)
    extent_size = status["extent_bytes"]
    volume_size = status["capacity_bytes"] // 2 // extent_size * extent_size
    offsets = [0, volume_size // 2 // BLOCK_SIZE * BLOCK_SIZE, volume_size - BLOCK_SIZE]
    uris = [cluster.create_volume(f"volume{index}", volume_size) for index in range(2)]
    for index, uri in enumerate(uris):
        client = connect_client(uri)
        for offset in offsets:
            client.pwrite(make_block(index, offset), offset)
        client.shutdown()

    cluster.empty_cache()
    cluster.run_verb("kill", "disk0")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", 0, cluster.disks[-1]["uri"])
    cluster.finish_rebuild()
    catalog_extent_count = 2
    allocated_row_count = (len(uris) * len(offsets) + catalog_extent_count) * extent_size // data // BLOCK_SIZE
    # The checksum log and its replicas each end within an extent.
    log_row_count = compute_log_row_count(data, disk_size)
    allocated_row_count += (data + 2) * log_row_count + 2 * extent_size // data // BLOCK_SIZE
    assert 0 < cluster.get_status()["counters"]["rebuilt_rows"] <= allocated_row_count

    for index in range(1, parity + 1):
        cluster.run_admin("disk", "offline", index, "--yes")
    for index, uri in enumerate(uris):
        client = connect_client(uri)
        for offset in offsets:
            assert client.pread(BLOCK_SIZE, offset) == make_block(index, offset)
        assert client.pread(BLOCK_SIZE, extent_size) == bytes(BLOCK_SIZE)
        client.shutdown()
    for index in range(1, parity + 1):
        cluster.run_admin("disk", "online", index)
    cluster.finish_rebuild()
    cluster.run_admin("volume", "delete", "volume0")
    wait_until(lambda: cluster.get_status()["free_bytes"] >= volume_size, "the space of the deleted volume")
    check_scrub(cluster, allocated_row_count)


def test_two_thousand_connections_are_served_at_once(cluster):
    connection_count = 2000
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    uris = [cluster.create_volume(f"volume{index}", 16 * MIB) for index in range(4)]
    for index in range(len(uris)):
        cluster.run_admin("volume", "set", f"volume{index}", "--shared")
    clients = [connect_client(uris[index % len(uris)]) for index in range(connection_count)]
    for index, client in enumerate(clients):
        client.pwrite(make_block(index % len(uris), index * BLOCK_SIZE), index * BLOCK_SIZE)
    for index in range(connection_count):
        other_client = clients[index - len(uris)]
        assert other_client.pread(BLOCK_SIZE, index * BLOCK_SIZE) == make_block(index % len(uris), index * BLOCK_SIZE)
    for client in clients:
        client.shutdown()


def test_fleet_status_follows_concurrent_rebuilds_of_independent_sets(start_cluster):
    clusters = [start_cluster("--extra-disks", 1, data=2, parity=1) for _ in range(4)]
    uris = [cluster.create_volume("db", 64 * MIB) for cluster in clusters]
    for value, uri in enumerate(uris, start=1):
        write_pattern(uri, value, 64 * MIB)
    rebuilding_clusters = clusters[::2]
    for cluster in rebuilding_clusters:
        cluster.run_verb("kill", "disk1")
        cluster.wait_for_state("degraded")
        cluster.start_slow_rebuild(1, cluster.disks[-1]["uri"])

    arguments = ["fleet", "status", "--json", *(cluster.controllers[0]["http_url"] for cluster in clusters)]
    entries = json.loads(run_ecvol(*arguments, expected_status=1).stdout)
    assert [entry["state"] for entry in entries] == ["rebuilding", "healthy", "rebuilding", "healthy"]
    for cluster in rebuilding_clusters:
        cluster.finish_rebuild()
    run_ecvol(*arguments)
    for value, uri in enumerate(uris, start=1):
        verify_pattern(uri, value, 64 * MIB)
