"""What one send may overwrite, what its target serves meanwhile, and what its success means."""

import itertools
import signal

import nbd
import pytest

from daemon_support import list_event_types, run_json
from harness import MIB, wait_until
from send_support import (back_up_volume, can_open_export, damage_block, get_send_error, get_send_stage,
                          interrupt_command, run_slow_command, send_snapshot)
from snapshot_model import (BLOCK_SIZE, check_export, create_filled_volume, list_states, open_export,
                            restart_controller, write_random)
from stored_send_set import FIRST_WRITES, GUEST_WRITES, SECOND_WRITES, STORED_SUFFIX, VOLUME_SIZE, get_content
from stored_set import load_images, start_on_images

SIZE = 16 * MIB


@pytest.fixture
def vault(start_cluster):
    return start_cluster()


@pytest.fixture
def contents(cluster, vault):
    """The contents of db/first, which the vault has, and of db/second, which differs in every block."""
    uri, content = create_filled_volume(cluster, "db", SIZE)
    cluster.run_admin("snapshot", "create", "first", "db")
    send_snapshot(cluster, vault, "db/first")
    first_content = bytearray(content)
    write_random(uri, 0, SIZE, content)
    cluster.run_admin("snapshot", "create", "second", "db")
    return first_content, content


def leave_free_space(cluster, free_size):
    wait_until(lambda: cluster.get_status()["freeing_bytes"] == 0, "the end of the zeroing")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"] - free_size)


def test_half_received_volume_is_neither_served_nor_copied(cluster, vault, contents, start_agent):
    agent = start_agent(vault)
    vault.create_volume("other", MIB)
    interrupt_command(cluster, vault, "copying", "send", "db/second")
    restart_controller(vault)
    for name in ("db", "db+ro"):
        assert not can_open_export(f"{vault.uri}/{name}") and not can_open_export(agent.get_uri(name))
    assert not can_open_export(f"{vault.uri}/db/:send@{0:016x}")
    for line in ("snapshot create third db", "volume freeze db"):
        assert "unfinished send" in vault.run_admin(*line.split(), expected_status=1).stderr
    assert [entry["volume"] for entry in run_json(vault, "snapshot", "create", "third", "--all")] == ["other"]
    check_export(f"{vault.uri}/db/first", contents[0])
    assert send_snapshot(cluster, vault, "db/second", "--to-address", agent.socket)["is_resumed"]
    check_export(agent.get_uri("db"), contents[1])


@pytest.mark.parametrize("release", ["rollback db/first", "abandon-send db"])
def test_resumed_send_keeps_the_writes_of_a_guest(cluster, vault, contents, release):
    interrupt_command(cluster, vault, "copying", "send", "db/second")
    vault.run_admin("snapshot", *release.split())
    guest_content = bytearray(SIZE)
    write_random(f"{vault.uri}/db", 0, SIZE, guest_content)
    assert "differs from its snapshot first" in get_send_error(cluster, vault, "db/second")
    check_export(f"{vault.uri}/db", guest_content)
    assert get_send_stage(vault) == "none"


def test_write_ends_a_send_that_has_changed_nothing(cluster, vault, contents):
    # The check reads the source for each of these blocks, and accepts them.
    with open_export(f"{vault.uri}/db") as handle:
        handle.pwrite(contents[1], 0)
    with run_slow_command(cluster, vault, "checking", "send", "db/second") as process:
        write_random(f"{vault.uri}/db", 0, BLOCK_SIZE, contents[1])
        cluster.run_admin("volume", "set", "db", "--max-bandwidth", 0)
        assert process.wait() == 1
    assert "offset=0" in get_send_error(cluster, vault, "db/second")
    check_export(f"{vault.uri}/db", contents[1])


def test_later_send_takes_the_claim_of_a_running_one(cluster, vault, contents):
    uri, content = f"{cluster.uri}/db", contents[1]
    write_random(uri, 0, SIZE, content)
    cluster.run_admin("snapshot", "create", "third", "db")
    with run_slow_command(cluster, vault, "copying", "send", "db/second") as process:
        process.send_signal(signal.SIGSTOP)
        cluster.run_admin("volume", "set", "db", "--max-bandwidth", 0)
        send_snapshot(cluster, vault, "db/third")
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 1
    for name in ("db", "db/third"):
        check_export(f"{vault.uri}/{name}", content)


def test_forced_send_refuses_a_shared_volume_with_a_direct_client(cluster, vault, contents):
    vault.run_admin("volume", "set", "db", "--shared")
    with open_export(f"{vault.uri}/db") as handle:
        assert "in use by a connection" in get_send_error(cluster, vault, "db/second", "--force")
        assert handle.pread(SIZE, 0) == contents[0]


def test_snapshot_of_the_target_does_not_stop_a_verification(cluster, vault):
    _, content = create_filled_volume(cluster, "db", 4 * MIB)
    cluster.run_admin("snapshot", "create", "first", "db")
    with run_slow_command(cluster, vault, "verifying", "send", "db/first", bandwidth="512KiB"):
        wait_until(lambda: run_json(vault, "volume", "show", "db")["snapshots"], "the pending snapshot")
    vault.run_admin("snapshot", "create", "hourly", "db")
    assert "not verified" in get_send_error(vault, cluster, "db/send.incomplete", "--volume", "copy")
    assert send_snapshot(cluster, vault, "db/first")["copied_bytes"] == 0
    for name in ("first", "hourly"):
        check_export(f"{vault.uri}/db/{name}", content)


def test_readers_of_a_backup_volume_get_its_last_backup_during_a_send(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", SIZE)
    back_up_volume(cluster, vault)
    write_random(uri, 0, SIZE, bytearray(SIZE))
    interrupt_command(cluster, vault, "copying", "backup", "db")
    check_export(f"{vault.uri}/db+ro", content)
    assert not can_open_export(f"{vault.uri}/db")


def test_first_write_ends_the_mark_of_a_backup_volume(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", MIB)
    back_up_volume(cluster, vault)
    check_export(f"{vault.uri}/db", content)
    assert run_json(vault, "volume", "show", "db")["is_backup"]
    write_random(f"{vault.uri}/db", 0, BLOCK_SIZE, content)
    assert not run_json(vault, "volume", "show", "db")["is_backup"]
    stderr = cluster.run_admin("snapshot", "backup", "db", "--to", vault.socket, expected_status=1).stderr
    assert "rename" in stderr and "--force" not in stderr
    check_export(f"{vault.uri}/db", content)


def test_send_keeps_its_space_while_it_is_interrupted(cluster, vault, contents):
    interrupt_command(cluster, vault, "copying", "send", "db/second")
    restart_controller(vault)
    leave_free_space(vault, 0)
    send_snapshot(cluster, vault, "db/second")
    for name, content in zip(("first", "second"), contents):
        check_export(f"{vault.uri}/db/{name}", content)


def test_equal_blocks_cost_no_space_in_a_full_copy(cluster, vault):
    uri, content = create_filled_volume(cluster, "db", SIZE)
    first_name, first_content = back_up_volume(cluster, vault)["name"], bytes(content)
    cluster.run_admin("snapshot", "delete", first_name)
    leave_free_space(vault, 2 * MIB)
    write_random(uri, 5 * MIB, 2 * BLOCK_SIZE, content)
    report = back_up_volume(cluster, vault)
    assert (report["base_name"], report["copied_bytes"]) == ("", 2 * BLOCK_SIZE)
    check_export(f"{vault.uri}/{first_name}", first_content)
    check_export(f"{vault.uri}/{report['name']}", content)


def test_bad_blocks_of_the_target_are_copied_again(cluster, vault):
    _, content = create_filled_volume(cluster, "db", 2 * MIB)
    back_up_volume(cluster, vault)
    offsets = damage_block(vault, bytes(content[MIB:MIB + BLOCK_SIZE]))
    assert "bad-block discard db" in cluster.run_admin("snapshot", "backup", "db", "--to", vault.socket,
                                                       expected_status=1).stderr
    vault.run_admin("bad-block", "discard", "db", "--accept-data-loss")
    first_report, report = run_json(cluster, "snapshot", "backup", "db", "--to", vault.socket)
    assert first_report["copied_bytes"] == len(offsets) * BLOCK_SIZE > 0
    check_export(f"{vault.uri}/{report['name']}", content)


def test_restore_copies_all_but_the_bad_blocks(cluster, vault):
    _, content = create_filled_volume(cluster, "db", 2 * MIB)
    name = back_up_volume(cluster, vault)["name"]
    offsets = damage_block(vault, bytes(content[MIB:MIB + BLOCK_SIZE]))
    message = get_send_error(vault, cluster, name, "--volume", "restored")
    assert f"offset={offsets[0]} " in message and "--accept-data-loss" in message
    assert not can_open_export(f"{cluster.uri}/restored")
    report = send_snapshot(vault, cluster, name, "--volume", "restored", "--accept-data-loss")
    assert (report["copied_bytes"], report["lost_bytes"]) == (0, len(offsets) * BLOCK_SIZE)
    for offset in offsets:
        content[offset:offset + BLOCK_SIZE] = bytes(BLOCK_SIZE)
    check_export(f"{cluster.uri}/restored", content)
    assert list_states(cluster, "restored") == {}


def test_deleted_snapshot_is_not_taken_for_bad_blocks(cluster, vault, contents):
    with run_slow_command(cluster, vault, "copying", "send", "db/second", "--accept-data-loss") as process:
        cluster.run_admin("snapshot", "delete", "db/second")
        cluster.run_admin("volume", "set", "db", "--max-bandwidth", 0)
        assert process.wait() == 1
    assert get_send_stage(vault) == "copying"


@pytest.mark.parametrize("volume", ["restored", "db"])
def test_repeated_restore_leaves_the_volume_equal_to_the_backup(cluster, vault, volume):
    _, content = create_filled_volume(cluster, "db", 4 * MIB, 2 * MIB)
    name = back_up_volume(cluster, vault)["name"]
    send_snapshot(vault, cluster, name, "--volume", volume)
    write_random(f"{cluster.uri}/{volume}", MIB, 2 * MIB, bytearray(content))
    assert "--force" in get_send_error(vault, cluster, name, "--volume", volume)
    report = send_snapshot(vault, cluster, name, "--volume", volume, "--force", "--verify", "all")
    assert (report["was_present"], report["copied_bytes"]) == (False, MIB)
    check_export(f"{cluster.uri}/{volume}", content)
    assert back_up_volume(cluster, vault)["copied_bytes"] == 0


def test_restore_works_into_a_well_filled_set(cluster, vault):
    _, content = create_filled_volume(cluster, "db", SIZE)
    name = back_up_volume(cluster, vault)["name"]
    leave_free_space(cluster, SIZE)
    assert "no space" in get_send_error(vault, cluster, name, "--volume", "restored")
    assert get_send_stage(cluster, "restored") is None
    cluster.run_admin("volume", "delete", "filler")
    leave_free_space(cluster, SIZE + 2 * MIB)
    send_snapshot(vault, cluster, name, "--volume", "restored")
    write_random(f"{cluster.uri}/restored", 0, SIZE // 2, content)
    check_export(f"{cluster.uri}/restored", content)
    assert "restored_snapshot_released" in list_event_types(cluster)


@pytest.mark.parametrize("reserve, free_size", [("auto", 4 * MIB), (0, 12 * MIB)])
def test_restore_leaves_a_volume_with_its_own_snapshot_writable(cluster, vault, reserve, free_size):
    uri, content = create_filled_volume(cluster, "db", SIZE)
    cluster.run_admin("volume", "set", "db", "--snapshot-reserve", reserve)
    name, later_content = back_up_volume(cluster, vault)["name"], bytearray(content)
    write_random(uri, 0, SIZE // 2, later_content)
    back_up_volume(cluster, vault)
    cluster.run_admin("snapshot", "create", "before", "db")
    leave_free_space(cluster, free_size)
    assert send_snapshot(vault, cluster, name, "--force")["is_snapshot_omitted"]
    write_random(uri, 0, BLOCK_SIZE, content)
    check_export(uri, content)
    check_export(f"{uri}/before", later_content)


def test_copy_into_a_volume_with_clients_has_the_space_of_its_snapshot_first(cluster, vault):
    _, content = create_filled_volume(cluster, "db", SIZE)
    cluster.run_admin("snapshot", "create", "first", "db")
    target_uri, target_content = create_filled_volume(vault, "db", SIZE)
    vault.run_admin("snapshot", "create", "before", "db")
    leave_free_space(vault, 4 * MIB)
    assert "no space" in get_send_error(cluster, vault, "db/first", "--force")
    check_export(target_uri, target_content)
    vault.run_admin("volume", "delete", "filler")
    send_snapshot(cluster, vault, "db/first", "--force")
    leave_free_space(vault, 0)
    write_random(target_uri, 0, SIZE, bytearray(SIZE))
    check_export(f"{target_uri}/first", content)


def test_full_snapshot_list_refuses_a_send_before_its_first_write(cluster, vault, contents):
    for index in itertools.count():
        if vault.run_admin("snapshot", "create", f"hourly{index}", "db", expected_status=None).returncode != 0:
            break
    assert "limit" in get_send_error(cluster, vault, "db/second")
    check_export(f"{vault.uri}/db", contents[0])


def test_write_to_a_full_vault_expires_no_backup(cluster, vault):
    _, content = create_filled_volume(cluster, "db", SIZE)
    name = back_up_volume(cluster, vault)["name"]
    leave_free_space(vault, 2 * MIB)
    with pytest.raises(nbd.Error, match="No space"):
        write_random(f"{vault.uri}/db", 0, SIZE, bytearray(SIZE))
    for export_name in ("db", name):
        check_export(f"{vault.uri}/{export_name}", content)


def test_restored_older_and_smaller_backup_gets_backups_again(cluster, vault, start_cluster):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB)
    contents = {back_up_volume(cluster, vault)["name"]: bytes(content)}
    cluster.run_admin("volume", "resize", "db", "--size", 8 * MIB)
    content += bytes(4 * MIB)
    write_random(uri, 3 * MIB, 4 * MIB, content)
    contents[back_up_volume(cluster, vault)["name"]] = bytes(content)
    cluster.run_verb("kill", "controller0")

    replacement = start_cluster()
    first_name = next(iter(contents))
    send_snapshot(vault, replacement, first_name)
    content = bytearray(contents[first_name])
    for size in (4 * MIB, 6 * MIB):
        replacement.run_admin("volume", "resize", "db", "--size", size)
        content += bytes(size - len(content))
        write_random(f"{replacement.uri}/db", 0, BLOCK_SIZE, content)
        report = back_up_volume(replacement, vault)
        assert report["base_name"] != ""
        contents[report["name"]] = bytes(content)
    for name, expected_content in contents.items():
        check_export(f"{vault.uri}/{name}", expected_content)


def test_backups_and_interrupted_sends_of_release_5_continue(start_cluster):
    cluster = start_on_images(start_cluster, load_images(STORED_SUFFIX))
    restart_controller(cluster)
    old_backups = [f"{entry['volume']}/{entry['name']}" for entry in run_json(cluster, "snapshot", "list")
                   if entry["origin"]]
    assert len(old_backups) == 3
    for name in ("partial", "taken", "new"):
        assert not can_open_export(f"{cluster.uri}/vault.{name}")
        cluster.run_admin("snapshot", "create", "manual", f"vault.{name}", expected_status=1)

    # The interrupted sends have copied a quarter of the volume.
    for name, missing_size in (("complete", VOLUME_SIZE // 2), ("partial", VOLUME_SIZE // 4),
                               ("new", VOLUME_SIZE * 3 // 4)):
        reports = run_json(cluster, "snapshot", "backup", name, "--to", cluster.socket, "--prefix", "vault.")
        assert sum(report["copied_bytes"] for report in reports) == missing_size
        check_export(f"{cluster.uri}/vault.{reports[-1]['name']}",
                     get_content(FIRST_WRITES, [] if name == "new" else SECOND_WRITES))
        assert run_json(cluster, "volume", "show", f"vault.{name}")["is_backup"]

    cluster.run_admin("snapshot", "backup", "taken", "--to", cluster.socket, "--prefix", "vault.", expected_status=1)
    cluster.run_admin("snapshot", "abandon-send", "vault.taken")
    check_export(f"{cluster.uri}/vault.taken", get_content(FIRST_WRITES, GUEST_WRITES))
    for name in old_backups:
        check_export(f"{cluster.uri}/{name}", get_content(FIRST_WRITES))
