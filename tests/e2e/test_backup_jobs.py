"""What `snapshot backup` owns, deletes and reports, and how it continues after a fault."""

import itertools
import json
import re
import time

import nbd
import pytest

import stored_send_set
from backup_support import (corrupt_block, list_backups, run_backup, run_killed_backup, run_observed_backup,
                            start_backup)
from daemon_support import fetch_url, run_json
from harness import MIB, wait_until
from snapshot_model import (BLOCK_SIZE, check_export, create_filled_volume, list_states, open_export, read_content,
                            restart_controller, write_random)
from stored_backup_set import SIZE, STORED_SUFFIX, WRITES
from stored_clone_set import build_content
from stored_set import load_images, start_on_images


@pytest.fixture
def vault(start_cluster):
    return start_cluster()


def list_volume_names(cluster):
    return sorted(volume["name"] for volume in run_json(cluster, "volume", "list"))


def test_mutual_backups_keep_the_received_ones(cluster, vault):
    sets = {"east": cluster, "west": vault}
    volumes = {name: create_filled_volume(sets[name], "db", MIB) for name in sets}
    contents = {}
    for _, (source_name, target_name) in itertools.product(range(3), itertools.permutations(sets)):
        uri, content = volumes[source_name]
        write_random(uri, 0, BLOCK_SIZE, content)
        [report] = run_backup(sets[source_name], sets[target_name], "--all", "--prefix", f"{source_name}.")
        contents[f"{sets[target_name].uri}/{source_name}.{report['name']}"] = bytes(content)
    assert [list_volume_names(cluster), list_volume_names(vault)] == [["db", "west.db"], ["db", "east.db"]]
    for uri, content in contents.items():
        check_export(uri, content)


def test_second_site_and_second_target_need_no_label(cluster, vault, start_cluster):
    site = start_cluster()
    uri, content = create_filled_volume(cluster, "db", MIB)
    for expected_size in (MIB, BLOCK_SIZE):
        write_random(uri, 0, BLOCK_SIZE, content)
        for source, target, prefix in ((cluster, vault, ""), (vault, site, ""), (cluster, site, "direct.")):
            [report] = run_backup(source, target, "--all", "--prefix", prefix)
            assert report["copied_bytes"] == expected_size
            check_export(f"{target.uri}/{prefix}{report['name']}", content)
    assert [len(list_backups(*pair)) for pair in ((vault, "db"), (site, "db"), (site, "direct.db"))] == [2] * 3
    assert run_backup(site, cluster, "--all", "--prefix", "site.") == []


def test_job_leaves_an_operators_snapshots_with_its_names(cluster, vault):
    create_filled_volume(cluster, "db", MIB)
    names = [time.strftime("backup-%Y%m%d-%H%M%S", time.gmtime(time.time() - age)) for age in (2, 1)]
    for name in names:
        cluster.run_admin("snapshot", "create", name, "db")
    cluster.run_admin("snapshot", "send", f"db/{names[0]}", "--to", vault.socket)
    for _ in range(2):
        [report] = run_backup(cluster, vault, "db", "--keep", 1)
    assert list(list_states(cluster).values()) == ["ready", "ready", "bookmark"]
    assert list(list_states(vault)) == [f"db/{names[0]}", report["name"]]


def test_shared_target_refuses_a_second_source_with_the_same_name(cluster, vault, start_cluster):
    other = start_cluster()
    _, content = create_filled_volume(cluster, "db", MIB)
    create_filled_volume(other, "db", MIB)
    [report] = run_backup(cluster, vault, "db", "--keep", 1)
    [refusal] = run_backup(other, vault, "db", "--keep", 1, expected_status=1)
    assert "--prefix" in refusal["error"]["message"] and list_states(other) == {}
    run_backup(other, vault, "db", "--keep", 1, "--prefix", "other.")
    check_export(f"{vault.uri}/{report['name']}", content)


def test_job_leaves_an_idle_volume_that_has_the_targets_name(cluster, vault):
    create_filled_volume(cluster, "db", MIB)
    uri, content = create_filled_volume(vault, "db", MIB)
    vault.run_admin("snapshot", "create", "manual", "db")
    run_backup(cluster, vault, "db", expected_status=1)
    check_export(uri, content)


def test_smaller_restored_volume_gets_backups_until_the_original_returns(cluster, vault, start_cluster):
    _, content = create_filled_volume(cluster, "db", MIB)
    [first] = run_backup(cluster, vault, "db")
    cluster.run_admin("volume", "resize", "db", "--size", 2 * MIB)
    write_random(f"{cluster.uri}/db", MIB, MIB, bytearray(2 * MIB))
    [second] = run_backup(cluster, vault, "db")
    replacement = start_cluster()
    vault.run_admin("snapshot", "send", first["name"], "--to", replacement.socket)
    for _ in range(2):
        write_random(f"{replacement.uri}/db", 0, BLOCK_SIZE, content)
        [report] = run_backup(replacement, vault, "db", "--keep", 1)
        assert list(list_states(vault)) == [first["name"], second["name"], report["name"]]
        check_export(f"{vault.uri}/{report['name']}", content)
    run_backup(cluster, vault, "db")
    run_backup(replacement, vault, "db", expected_status=1)


def test_job_of_the_vault_leaves_the_original_of_a_volume_that_it_has_taken_into_use(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", MIB)
    run_backup(cluster, vault, "--all")
    write_random(f"{vault.uri}/db", 0, BLOCK_SIZE, bytearray(content))
    run_backup(vault, cluster, "--all", expected_status=1)
    check_export(uri, content)


def test_job_leaves_an_original_that_was_once_a_backups_volume(cluster, vault):
    _, content = create_filled_volume(cluster, "db", MIB)
    run_backup(cluster, vault, "--all")
    write_random(f"{vault.uri}/db", 0, BLOCK_SIZE, content)
    cluster.run_admin("volume", "delete", "db", "--with-snapshots")
    run_backup(vault, cluster, "--all")
    write_random(f"{cluster.uri}/db", 0, BLOCK_SIZE, bytearray(content))
    run_backup(cluster, vault, "--all", expected_status=1)
    check_export(f"{vault.uri}/db", content)


def test_job_of_the_vault_leaves_a_forced_restore(cluster, vault, start_cluster):
    uri, content = create_filled_volume(cluster, "db", MIB)
    [first] = run_backup(cluster, vault, "--all")
    write_random(uri, 0, BLOCK_SIZE, bytearray(content))
    run_backup(cluster, vault, "--all")
    replacement = start_cluster()
    run_backup(vault, replacement, "--all")
    vault.run_admin("snapshot", "send", first["name"], "--to", replacement.socket, "--force")
    run_backup(vault, replacement, "--all", expected_status=1)
    check_export(f"{replacement.uri}/db", content)


def test_first_of_two_concurrent_sources_keeps_the_target(cluster, vault, start_cluster):
    other = start_cluster()
    create_filled_volume(cluster, "db", MIB)
    _, content = create_filled_volume(other, "db", MIB)
    reports: list[dict[str, str]] = []

    def run_other_job(operation):
        if operation == "snapshot/begin-send" and not reports:
            reports.extend(run_backup(other, vault, "db"))
        return False

    assert run_observed_backup(cluster, vault, run_other_job, "db")[0] == 1
    assert list(list_states(vault)) == [reports[0]["name"]]
    check_export(f"{vault.uri}/{run_backup(other, vault, 'db')[0]['name']}", content)


def test_job_repeats_a_send_whose_claim_another_label_has_taken(cluster, vault):
    _, content = create_filled_volume(cluster, "db", MIB)
    reports: list[dict[str, str]] = []

    def run_other_job(operation):
        if operation == "snapshot/begin-send" and not reports:
            reports.extend(run_backup(cluster, vault, "db", "--label", "weekly"))
        return False

    status, own_reports = run_observed_backup(cluster, vault, run_other_job, "db")
    assert status == 0
    for report in reports + own_reports:
        check_export(f"{vault.uri}/{report['name']}", content)


def test_unsent_snapshot_leaves_a_restored_volume_writable(cluster, vault):
    _, content = create_filled_volume(cluster, "db", 16 * MIB)
    [report] = run_backup(cluster, vault, "db")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"] - 24 * MIB)
    vault.run_admin("snapshot", "send", report["name"], "--to", cluster.socket, "--volume", "restored")
    assert run_killed_backup(cluster, vault, 1, "restored")[0] < 0
    write_random(f"{cluster.uri}/restored", 0, BLOCK_SIZE, content)
    check_export(f"{cluster.uri}/restored", content)


def test_second_site_gets_the_last_complete_backup_of_a_half_received_volume(cluster, vault, start_cluster):
    site = start_cluster()
    uri, content = create_filled_volume(cluster, "db", MIB)
    run_backup(cluster, vault, "db")
    write_random(uri, 0, MIB, bytearray(content))
    run_observed_backup(cluster, vault, lambda _: run_json(vault, "volume", "show", "db")["is_partial"], "db")
    [report] = run_backup(vault, site, "--all", "--label", "offsite")
    check_export(f"{site.uri}/{report['name']}", content)
    run_backup(vault, site, "--all", "--label", "offsite", expected_status=1)
    run_backup(cluster, vault, "db")
    [report] = run_backup(vault, site, "--all", "--label", "offsite", "--keep", 1)
    assert list(list_states(site)) == [report["name"]]


def test_full_target_gives_up_only_the_backup_that_is_due(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB)
    for index in range(5):
        if index == 2:
            vault.create_volume("filler", vault.get_status()["free_bytes"] - MIB)
        write_random(uri, 0, 4 * MIB, content)
        [report] = run_backup(cluster, vault, "db", "--keep", 2)
    assert len(list_backups(vault, "db")) == 2
    check_export(f"{vault.uri}/{report['name']}", content)


def test_full_source_gives_up_its_bookmark(cluster, vault):
    _, content = create_filled_volume(cluster, "db", MIB)
    run_backup(cluster, vault, "db")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    [report] = run_backup(cluster, vault, "db")
    check_export(f"{vault.uri}/{report['name']}", content)


def test_snapshot_that_vanishes_before_its_send_is_a_failure(cluster, vault):
    for name in ("archive", "db"):
        cluster.create_volume(name, MIB)

    def remove_content(operation):
        if operation == "backup/create-snapshots":
            cluster.run_admin("snapshot", "delete", *list_states(cluster, "db"), "--keep-bookmark")
        return False

    status, reports = run_observed_backup(cluster, vault, remove_content, "--all")
    assert (status, ["error" in report for report in reports]) == (1, [False, True])
    assert len(run_backup(cluster, vault, "--all")) == 2


def test_retention_spares_a_backup_until_its_reader_has_ended(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", MIB)
    [first] = run_backup(cluster, vault, "db", "--keep", 1)
    with open_export(f"{vault.uri}/{first['name']}") as handle:
        for _ in range(2):
            write_random(uri, 0, MIB, bytearray(content))
            [report] = run_backup(cluster, vault, "db", "--keep", 1)
            assert list(list_states(vault)) == [first["name"], report["name"]]
        assert read_content(handle) == content
    [report] = run_backup(cluster, vault, "db", "--keep", 1)
    assert list(list_states(vault)) == [report["name"]]


def test_backup_replaces_a_snapshot_that_has_a_bad_block(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 2 * MIB)
    corrupt_block(cluster, bytes(content[MIB:MIB + BLOCK_SIZE]))
    assert "bad blocks" in run_backup(cluster, vault, "db", expected_status=1)[0]["error"]["message"]
    assert list_states(cluster) == {}
    cluster.run_admin("scrub", "start", "--wait", expected_status=None)
    cluster.run_admin("bad-block", "discard", "db", "--accept-data-loss")
    write_random(uri, 0, 2 * MIB, content)
    [report] = run_backup(cluster, vault, "db")
    check_export(f"{vault.uri}/{report['name']}", content)
    assert list_states(cluster) == {report["name"]: "bookmark"}


def test_lower_keep_count_frees_a_full_target(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB)
    for _ in range(3):
        write_random(uri, 0, 4 * MIB, content)
        run_backup(cluster, vault, "db")
    names = list_backups(vault, "db")
    vault.create_volume("filler", vault.get_status()["free_bytes"])
    write_random(uri, 0, 4 * MIB, content)
    message = run_backup(cluster, vault, "db", expected_status=1)[0]["error"]["message"]
    assert "lower --keep" in message and "delete" not in message and list_backups(vault, "db") == names
    report = run_backup(cluster, vault, "db", "--keep", 1)[-1]
    check_export(f"{vault.uri}/{report['name']}", content)


def test_backup_continues_after_a_kill_at_each_step(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", MIB)
    for _ in range(2):
        run_backup(cluster, vault, "db", "--keep", 1)
    for change_count in itertools.count(1):
        write_random(uri, change_count * BLOCK_SIZE, BLOCK_SIZE, content)
        status, _ = run_killed_backup(cluster, vault, change_count, "db", "--keep", 1)
        assert status != 1 and list_backups(vault, "db")
        write_random(uri, 0, BLOCK_SIZE, content)
        report = run_backup(cluster, vault, "db", "--keep", 1)[-1]
        check_export(f"{vault.uri}/{report['name']}", content)
        assert (list_states(cluster), list(list_states(vault))) == ({report["name"]: "bookmark"}, [report["name"]])
        if status == 0:
            break
    assert change_count > 5


def test_job_continues_the_backups_of_release_5(start_cluster):
    cluster = start_on_images(start_cluster, load_images(STORED_SUFFIX))
    restart_controller(cluster)
    old_names = list_backups(cluster, "copy.db")
    reports = run_backup(cluster, cluster, "db", "--prefix", "copy.", "--keep", 3)
    assert [report["copied_bytes"] for report in reports] == [BLOCK_SIZE, 0]
    names = list_backups(cluster, "copy.db")
    assert names[0] == old_names[1] and list_states(cluster, "db") == {reports[1]["name"]: "bookmark"}
    for name, write_count in zip(names, (2, 3, 3), strict=True):
        check_export(f"{cluster.uri}/copy.db/{name}", build_content(SIZE, WRITES[:write_count]))


def test_failed_run_keeps_the_snapshot_of_an_unfinished_send_of_release_5(start_cluster):
    cluster = start_on_images(start_cluster, load_images(stored_send_set.STORED_SUFFIX))
    restart_controller(cluster)
    content = stored_send_set.get_content(stored_send_set.FIRST_WRITES, stored_send_set.SECOND_WRITES)
    write_random(f"{cluster.uri}/partial", 0, BLOCK_SIZE, content)
    cluster.run_admin("volume", "set", "vault.partial", "--read-only")
    run_backup(cluster, cluster, "partial", "--prefix", "vault.", expected_status=1)
    cluster.run_admin("volume", "set", "vault.partial", "--no-read-only")
    report = run_backup(cluster, cluster, "partial", "--prefix", "vault.")[-1]
    check_export(f"{cluster.uri}/vault.{report['name']}", content)


def start_slow_backup(source, target, *arguments):
    """Returns the process once it copies, and the content. The copy lasts for minutes under the volume's limit."""
    _, content = create_filled_volume(source, "db", 16 * MIB)
    source.run_admin("volume", "set", "db", "--max-bandwidth", "128KiB")
    process = start_backup(source.socket, "db", "--to", target.socket, *arguments)
    wait_until(lambda: any(volume["allocated_bytes"] for volume in run_json(target, "volume", "list")), "the copy")
    return process, content


def test_timeout_ends_a_backup_whose_source_hangs(cluster, vault):
    create_filled_volume(cluster, "db", 16 * MIB)
    cluster.run_admin("volume", "set", "db", "--max-bandwidth", "128KiB")
    with start_backup(cluster.socket, "db", "--to", vault.socket, "--timeout", "8s") as process:
        try:
            wait_until(lambda: process.poll() or any(
                volume["allocated_bytes"] for volume in run_json(vault, "volume", "list")), "the copy")
            cluster.run_verb("pause", "controller0")
            assert process.wait(50) == 1
        finally:
            process.kill()
            cluster.run_verb("resume", "controller0")


@pytest.mark.parametrize("failing_index", [0, 1])
def test_backup_continues_through_a_failover(start_cluster, failing_index):
    source, target = clusters = [start_cluster("--standby") for _ in range(2)]
    process, content = start_slow_backup(source, target)
    with process:
        clusters[failing_index].run_verb("kill", "controller0")
        clusters[failing_index].select_controller(1)
        clusters[failing_index].wait_for_state("healthy")
        source.run_admin("volume", "set", "db", "--max-bandwidth", 0)
        [report] = json.loads(process.communicate()[0])
    assert process.returncode == 0
    check_export(f"{target.uri}/{report['name']}", content)


def test_standby_option_names_the_targets_active_controller(cluster, start_cluster):
    target = start_cluster("--standby")
    cluster.create_volume("db", MIB)
    absent_socket = cluster.directory / "absent"
    run_json(cluster, "snapshot", "backup", "--to", absent_socket, "--to-standby", target.socket, "db")
    assert len(list_backups(target, "db")) == 1


def test_metrics_keep_the_last_backup_and_a_failure_through_a_restart(cluster, vault):
    def get_times():
        text = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
        pattern = r'^ecvol_backup_(\w*)timestamp_seconds{volume="db",label="backup"} (\S+)'
        return {kind: float(value) for kind, value in re.findall(pattern, text, re.MULTILINE)}

    cluster.create_volume("db", MIB)
    run_backup(cluster, vault, "--all")
    backup_time = run_json(cluster, "snapshot", "list")[0]["created_unix_seconds"]
    wait_until(lambda: get_times() == {"": backup_time}, "the time of the backup")
    cluster.run_admin("snapshot", "backup", "--all", "--to", vault.directory / "absent", expected_status=1)
    restart_controller(cluster)
    wait_until(lambda: get_times().get("failure_", 0) >= backup_time, "the failure")
    run_backup(cluster, vault, "--all")
    wait_until(lambda: list(get_times()) == [""] and get_times()[""] > backup_time, "the end of the failure")


def test_all_takes_one_snapshot_of_volumes_whose_names_exceed_a_request(start_cluster):
    source, target = (start_cluster(disk_size="16GiB") for _ in range(2))
    source.create_volume("template", MIB)
    source.run_admin("volume", "freeze", "template")
    for first_index in (0, 260):
        source.run_admin("volume", "clone", "template", *(f"v{first_index + index:0127}" for index in range(260)))
    run_observed_backup(source, target, lambda operation: operation == "backup/create-snapshots", "--all")
    group_ids = [snapshot["group_id"] for snapshot in run_json(source, "snapshot", "list")]
    assert len(group_ids) == 520 and len(set(group_ids)) == 1


@pytest.mark.parametrize("option", ["--to", "--to-set"])
def test_empty_target_is_a_usage_error(cluster, option):
    cluster.create_volume("db", MIB)
    cluster.run_admin("snapshot", "backup", "db", option, "", "--prefix", "x-", expected_status=2)
    cluster.run_admin("snapshot", "create", "first", "db")
    cluster.run_admin("snapshot", "send", "db/first", option, "", "--volume", "copy", expected_status=2)
    assert list_volume_names(cluster) == ["db"]


def test_keep_count_that_cannot_fit_is_refused_at_the_first_run(cluster, vault):
    cluster.create_volume("db", MIB)
    error = run_backup(cluster, vault, "db", "--keep", 25, "--label", "n" * 48, expected_status=1)["error"]
    assert "--keep" in error["message"] and list_states(cluster) == {}


@pytest.mark.xfail(strict=True, raises=nbd.Error, reason="only a single restored snapshot is given up")
def test_volume_is_writable_after_two_restores(cluster, vault):
    _, content = create_filled_volume(cluster, "db", 16 * MIB)
    reports = [run_backup(cluster, vault, "db")[0] for _ in range(2)]
    cluster.create_volume("filler", cluster.get_status()["free_bytes"] - 24 * MIB)
    for report in reversed(reports):
        vault.run_admin("snapshot", "send", report["name"], "--to", cluster.socket, "--volume", "restored", "--force")
    write_random(f"{cluster.uri}/restored", 0, BLOCK_SIZE, content)
