"""A job sends several volumes at once."""

import json
import random

import pytest

from backup_support import list_backups, run_backup, run_observed_backup, start_backup
from daemon_support import run_json
from harness import MIB, wait_until
from snapshot_model import BLOCK_SIZE, check_export, create_filled_volume, list_states, open_export, write_random


@pytest.fixture
def vault(start_cluster):
    return start_cluster()


def create_volumes(cluster, count, size):
    return {f"v{index:02}": create_filled_volume(cluster, f"v{index:02}", size) for index in range(count)}


def write_blocks(uri, blocks, content):
    with open_export(uri) as handle:
        for block in blocks:
            offset = block * BLOCK_SIZE
            content[offset:offset + BLOCK_SIZE] = data = random.randbytes(BLOCK_SIZE)
            handle.pwrite(data, offset)


def check_backups(target, reports, contents):
    """A volume's last report is that of its new snapshot."""
    names = {report["name"].split("/")[0]: report["name"] for report in reports}
    assert list(names) == sorted(contents)
    for volume_name, name in names.items():
        check_export(f"{target.uri}/{name}", contents[volume_name])


def get_contents(volumes):
    return {name: bytes(content) for name, (_, content) in volumes.items()}


def set_bandwidth(cluster, names, bandwidth):
    for name in names:
        cluster.run_admin("volume", "set", name, "--max-bandwidth", bandwidth)


def count_copying_volumes(cluster):
    return sum(volume["send_stage"] == "copying" for volume in run_json(cluster, "volume", "list"))


def test_job_copies_exactly_the_changed_blocks_at_each_density(cluster, vault):
    volumes = create_volumes(cluster, 10, MIB)
    first_contents = get_contents(volumes)
    first_reports = run_backup(cluster, vault, "--all")
    block_counts = [0, 1, 2, 16, 32, 64, 96, 128, 192, 256]
    for (uri, content), count in zip(volumes.values(), block_counts):
        write_blocks(uri, random.sample(range(MIB // BLOCK_SIZE), count), content)
    reports = run_backup(cluster, vault, "--all")
    for key in "copied_bytes", "verified_bytes":
        assert [report[key] // BLOCK_SIZE for report in reports] == block_counts
    check_backups(vault, reports, get_contents(volumes))
    check_backups(vault, first_reports, first_contents)


def test_bitmap_with_more_runs_than_one_reply_is_whole(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 9 * MIB)
    run_backup(cluster, vault, "db")
    blocks = range(1, 9 * MIB // BLOCK_SIZE, 2)
    write_blocks(uri, blocks, content)
    [report] = run_backup(cluster, vault, "db")
    assert report["copied_bytes"] == report["verified_bytes"] == len(blocks) * BLOCK_SIZE
    check_export(f"{vault.uri}/{report['name']}", content)


def test_slow_volume_delays_no_other_and_a_kill_loses_none(cluster, vault):
    volumes = create_volumes(cluster, 4, 4 * MIB)
    slow_names = list(volumes)[:3]
    set_bandwidth(cluster, slow_names, "16KiB")
    with start_backup(cluster.socket, "--all", "--to", vault.socket) as process:
        try:
            wait_until(lambda: list_backups(vault, "v03") and count_copying_volumes(vault) == 3, "three slow sends")
        finally:
            process.kill()
    set_bandwidth(cluster, slow_names, 0)
    for uri, content in volumes.values():
        write_blocks(uri, [1, 3, 7], content)
    check_backups(vault, run_backup(cluster, vault, "--all"), get_contents(volumes))
    assert list(list_states(cluster).values()) == ["bookmark"] * len(volumes)


@pytest.mark.parametrize("failing_index", [0, 1])
def test_concurrent_sends_continue_through_a_failover(start_cluster, failing_index):
    source, target = clusters = [start_cluster("--standby") for _ in range(2)]
    volumes = create_volumes(source, 3, 4 * MIB)
    set_bandwidth(source, volumes, "32KiB")
    with start_backup(source.socket, "--all", "--to", target.socket) as process:
        wait_until(lambda: count_copying_volumes(target) == len(volumes), "all sends")
        clusters[failing_index].run_verb("kill", "controller0")
        clusters[failing_index].select_controller(1)
        clusters[failing_index].wait_for_state("healthy")
        set_bandwidth(source, volumes, 0)
        reports = json.loads(process.communicate()[0])
    assert process.returncode == 0
    check_backups(target, reports, get_contents(volumes))


def test_target_with_space_for_one_send_at_a_time_gets_all(cluster, vault):
    volumes = create_volumes(cluster, 4, 4 * MIB)
    run_backup(cluster, vault, "--all", "--keep", 1)
    wait_until(lambda: vault.get_status()["freeing_bytes"] == 0, "the freeing")
    vault.create_volume("filler", vault.get_status()["free_bytes"] - 7 * MIB)
    for uri, content in volumes.values():
        write_random(uri, 0, 4 * MIB, content)
    # The first send still holds its space when the others ask for theirs.
    set_bandwidth(cluster, volumes, "8MiB")
    check_backups(vault, run_backup(cluster, vault, "--all", "--keep", 1), get_contents(volumes))


def test_job_repeats_its_send_as_long_as_another_label_makes_backups(cluster, vault):
    _, content = create_filled_volume(cluster, "db", MIB)
    reports: list[dict[str, str]] = []

    def run_other_job(operation):
        if operation == "snapshot/begin-send" and len(reports) < 3:
            reports.extend(run_backup(cluster, vault, "db", "--label", "hourly"))
        return False

    status, own_reports = run_observed_backup(cluster, vault, run_other_job, "db")
    assert (status, len(reports)) == (0, 3)
    for report in reports + own_reports:
        check_export(f"{vault.uri}/{report['name']}", content)


def test_sender_renews_its_claim_within_a_slow_window(cluster, vault):
    """Another job takes a claim whose stored progress stays the same for a minute."""
    _, content = create_filled_volume(cluster, "db", 4 * MIB)
    records: set[str] = set()

    def has_stored_three_records():
        volumes = run_json(vault, "volume", "list")
        records.update(volume["send_progress"] for volume in volumes if volume["send_stage"] == "copying")
        return len(records - {None}) >= 3

    set_bandwidth(cluster, ["db"], "16KiB")
    with start_backup(cluster.socket, "db", "--to", vault.socket) as process:
        try:
            wait_until(has_stored_three_records, "two heartbeats")
        finally:
            set_bandwidth(cluster, ["db"], 0)
        [report] = json.loads(process.communicate()[0])
    assert {json.loads(record)["offset"] for record in records - {None}} == {0}
    check_export(f"{vault.uri}/{report['name']}", content)
