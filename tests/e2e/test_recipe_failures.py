"""Fails each step of the documented moves and backups in turn. No recipe may lose data or report a false success."""

import itertools
import json
import os
import re
import shlex
import signal

import pytest

from daemon_support import run_json
from guide_support import QMP_FUNCTION, Guide, read_sections
from harness import MIB, run_program, wait_until
from raw_client import RawClient
from test_single_writer import start_guest

VOLUME_SIZE = 8 * MIB
# Runs FAULT before step number FAILED_STEP. That step is skipped and fails if FAULT fails.
STEP_FUNCTIONS = QMP_FUNCTION.replace("qmp()", "send_qmp()") + """
start_step() {
  echo "$*" >>steps.log
  (($(wc -l <steps.log) != FAILED_STEP)) || eval "$FAULT"
}
kill_guest() { kill -KILL "$(cat daemon.pid)"; rm qmp.sock; }
qmp() { start_step "$@" && [[ -e qmp.sock ]] && send_qmp "$@"; }
ecvol() { start_step "$@" && command ecvol "$@"; }
qemu-img() { start_step "$@" && command qemu-img "$@"; }
virsh() { start_step "$@" && cp "$2" defined.xml; }
sleep() { command sleep 0.05; }
"""


@pytest.fixture
def clusters(start_cluster):
    return start_cluster(), start_cluster()


@pytest.fixture
def guide(clusters, work_directory):
    return Guide(work_directory, ECVOL_SOCKET=clusters[0].socket, OTHER_SOCKET=clusters[1].socket)


def run_with_fault(guide, commands, step_index, fault="false"):
    """Runs `commands` with bash's default options. Returns whether they succeeded, and whether they met the fault."""
    log_path = guide.directory / "steps.log"
    log_path.write_text("")
    output = guide.run_commands(f"set +eu +o pipefail\n{guide.functions}{STEP_FUNCTIONS}"
                                f"FAILED_STEP={step_index + 1} FAULT={fault}\n{commands}\necho status=$?")
    print(f"step_index={step_index}:\n{log_path.read_text()}")
    return output.endswith("status=0\n"), len(log_path.read_text().splitlines()) > step_index


def wait_for_closes(cluster, volume_name):
    wait_until(lambda: not run_json(cluster, "volume", "show", volume_name)["connections"], "the closes")


def read_backup(cluster, guide, snapshot_name):
    uri = run_json(cluster, "volume", "show", "data-backup")["uri"]
    return read_image(guide, "-f", "qcow2", "-l", f"snapshot.name={snapshot_name}", uri)


def delete_volumes(*clusters):
    for cluster in clusters:
        for volume in run_json(cluster, "volume", "list"):
            # A killed guest's connection lasts until its started writes have finished.
            wait_for_closes(cluster, volume["name"])
            cluster.run_admin("volume", "unprotect", volume["name"])
            cluster.run_admin("volume", "delete", volume["name"])


def create_root_volume(cluster):
    """Returns the argument of QEMU's --blockdev."""
    cluster.create_volume("vm1-root", VOLUME_SIZE)
    cluster.run_admin("volume", "protect", "vm1-root")
    return json.dumps(run_json(cluster, "volume", "show", "vm1-root", "--label", "vm1")["qemu_blockdev"])


def find_disk_host(definition_path):
    [host] = set(re.findall(r"host=([\d.]+)", definition_path.read_text()))
    return host


def read_image(guide, *arguments):
    run_program("qemu-img", "convert", "-O", "raw", *arguments, guide.directory / "read.img")
    return (guide.directory / "read.img").read_bytes()


@pytest.mark.parametrize("fault", ["false", "kill_guest"])
def test_definition_names_the_data_after_a_failed_move(clusters, guide, fault):
    sections = read_sections("vm-hosts.md")
    (guide.directory / "vm1.xml").write_text("</devices>\n")
    for step_index in itertools.count():
        with guide.run_guest(create_root_volume(clusters[0])) as guest:
            run_with_fault(guide, sections["Attach the volume"].split("&& virsh start")[0], 1000)
            guide.run_requests(guide.guest_disk, f"write -P 1 0 {VOLUME_SIZE}")
            is_successful, has_fault = run_with_fault(
                guide, sections["Move a running guest's disk to another set"], step_index, fault)
            expected = b"\1" * VOLUME_SIZE
            if (guide.directory / "qmp.sock").exists():
                guide.run_requests(guide.guest_disk, "write -P 2 0 1M")
                expected = b"\2" * MIB + expected[MIB:]
            guest.kill()
        host = find_disk_host(guide.directory / "defined.xml")
        [owner] = [cluster for cluster in clusters if f"//{host}:" in cluster.uri]
        assert read_image(guide, "-f", "raw", run_json(owner, "volume", "show", "vm1-root")["uri"]) == expected
        assert is_successful == (owner is clusters[1] and not run_json(clusters[0], "volume", "list"))
        if not has_fault:
            assert is_successful
            break
        delete_volumes(*clusters)


@pytest.mark.parametrize("fault", ["false", "kill_guest"])
def test_failed_backup_keeps_the_earlier_file(clusters, guide, fault):
    commands = read_sections("vm-hosts.md")["Back up a running guest"].replace("3GiB", str(VOLUME_SIZE))
    path = guide.directory / "vm1-backup.qcow2"
    for step_index in itertools.count():
        path.write_bytes(b"\1" * VOLUME_SIZE)
        with guide.run_guest(create_root_volume(clusters[0])) as guest:
            guide.run_requests(guide.guest_disk, f"write -P 2 0 {VOLUME_SIZE}")
            is_successful, has_fault = run_with_fault(guide, commands, step_index, fault)
            guest.kill()
        content = read_image(guide, path)
        assert content == b"\2" * VOLUME_SIZE or (not is_successful and content == b"\1" * VOLUME_SIZE)
        if not has_fault:
            assert is_successful
            break
        delete_volumes(clusters[0])


@pytest.mark.parametrize("heading", ["Back up to another set", "Incremental backups"])
def test_incremental_backup_after_a_failed_one_is_complete_or_refused(clusters, guide, heading):
    incremental_commands = guide.sections["Incremental backups"].replace("tuesday", "last")
    for step_index in itertools.count():
        guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
        with guide.run_guest(*guide.read_block_devices("data")):
            guide.run_requests(guide.guest_disk, "write -P 1 0 3M")
            if heading == "Incremental backups":
                guide.run_commands(guide.sections["Back up to another set"])
                guide.run_requests(guide.guest_disk, "write -P 2 1M 1M")
            has_fault = run_with_fault(guide, guide.sections[heading], step_index)[1]
            if has_fault and heading == "Incremental backups":
                # An outage of the other set loses what QEMU has not yet stored in a snapshot.
                run_with_fault(guide, """qmp job-cancel '{"id": "backup"}'; wait_for_job backup concluded
                    qmp job-dismiss '{"id": "backup"}'; qmp blockdev-del '{"node-name": "backup"}'
                    export ECVOL_SOCKET=$OTHER_SOCKET
                    qemu-img snapshot -a tuesday "$(get_image data-backup)" ||
                      qemu-img snapshot -a monday "$(get_image data-backup)"
                    """, 1000)
            guide.run_requests(guide.guest_disk, "write -P 3 2M 1M")
            is_successful = run_with_fault(guide, incremental_commands, 1000)[0]
            expected = read_image(guide, *guide.guest_disk)
        if is_successful:
            assert read_backup(clusters[1], guide, "last") == expected
        if not has_fault:
            assert is_successful
            break
        delete_volumes(*clusters)


@pytest.fixture
def move_commands(guide):
    (guide.directory / "vm1.xml").write_text("</devices>\n")
    return read_sections("vm-hosts.md")["Move a running guest's disk to another set"]


def test_each_definition_has_the_proxy_of_its_set(clusters, guide, move_commands):
    for cluster in clusters:
        create_root_volume(cluster)
    for socket, host in (("$ECVOL_SOCKET", "127.0.0.2"), ("$OTHER_SOCKET", "127.0.0.3")):
        assert run_with_fault(guide, "PROXY_ADDRESS=127.0.0.2:10809 OTHER_PROXY_ADDRESS=127.0.0.3:10809\n"
                                     f"ECVOL_SOCKET={socket} define_guest", 1000)[0]
        assert find_disk_host(guide.directory / "defined.xml") == host


def test_move_creates_no_writable_copy_of_a_read_only_volume(clusters, guide, move_commands):
    create_root_volume(clusters[0])
    clusters[0].run_admin("volume", "set", "vm1-root", "--read-only")
    assert not run_with_fault(guide, move_commands, 1000)[0]
    assert run_json(clusters[1], "volume", "list") == []


def test_cancelling_a_completed_move_closes_the_old_volume(clusters, guide, move_commands):
    functions = move_commands.split("create_new_volume &&")[0]
    with guide.run_guest(create_root_volume(clusters[0])):
        assert run_with_fault(guide, functions + "create_new_volume && switch_disk", 1000)[0]
        assert run_with_fault(guide, functions + "cancel_move", 1000)[0]
        wait_for_closes(clusters[0], "vm1-root")


def test_move_closes_the_old_disk_although_its_controller_does_not_answer(clusters, guide, move_commands):
    commands = move_commands.replace("&& finish_move &&", "&& ECVOL_SOCKET=missing.sock finish_move &&")
    with guide.run_guest(create_root_volume(clusters[0])):
        assert not run_with_fault(guide, commands, 1000)[0]
        wait_for_closes(clusters[0], "vm1-root")
        assert guide.run_commands("qmp query-jobs").strip() == "[]"


def test_move_succeeds_after_a_grow(clusters, guide):
    sections = read_sections("vm-hosts.md")
    # The export that stands in for the guest permits no block_resize.
    grow_commands = sections["Grow a running guest's disk"].replace("3GiB", "16MiB").replace("qmp block_resize", ":")
    (guide.directory / "vm1.xml").write_text("</devices>\n")
    block_device = create_root_volume(clusters[0])
    arguments = shlex.split(run_json(clusters[0], "volume", "show", "vm1-root", "--label", "vm1")["qemu_arguments"])
    [start_notification] = [argument for argument in arguments if "node-name=disk0-new" in argument]
    with guide.run_guest(block_device, start_notification):
        assert run_with_fault(guide, grow_commands, 1000)[0]
        assert run_with_fault(guide, sections["Move a running guest's disk to another set"], 1000)[0]
    assert run_json(clusters[0], "volume", "list") == []


def test_incremental_backup_into_a_new_copy_is_refused(clusters, guide):
    commands = guide.sections["Back up to another set"]
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(commands)
        delete_volumes(clusters[1])
        guide.run_commands(commands.replace("&& back_up_disk monday full", ""))
        assert not run_with_fault(guide, guide.sections["Incremental backups"], 1000)[0]


def test_incremental_backup_after_a_full_one_to_another_copy_is_refused(guide):
    commands = guide.sections["Back up to another set"]
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(commands)
        guide.run_requests(guide.guest_disk, "write -P 1 0 1M")
        guide.run_commands("OTHER_SOCKET=$ECVOL_SOCKET\n" + commands)
        assert not run_with_fault(guide, guide.sections["Incremental backups"], 1000)[0]


@pytest.mark.parametrize("has_later_snapshot", [True, False])
def test_incremental_backup_of_a_restored_volume_is_complete_or_refused(clusters, guide, has_later_snapshot):
    commands = guide.sections["Incremental backups"]
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(guide.sections["Back up to another set"])
    guide.run_commands('run_qemu_img convert -f raw -O raw "$(get_image data)" older.img')
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_requests(guide.guest_disk, "write -P 1 0 1M")
        fault = "" if has_later_snapshot else 'start_step() { [[ $* != *"-c tuesday"* ]]; }\n'
        assert run_with_fault(guide, fault + commands, 1000)[0] == has_later_snapshot
    wait_until(lambda: not run_json(clusters[0], "volume", "show", "data")["connections"], "the closes")
    guide.run_commands('run_qemu_img convert -n -f raw -O raw older.img "$(get_image data)"')
    with guide.run_guest(*guide.read_block_devices("data")):
        assert run_with_fault(guide, commands.replace("tuesday", "last"), 1000)[0] != has_later_snapshot
    if not has_later_snapshot:
        uri = run_json(clusters[1], "volume", "show", "data-backup")["uri"]
        assert read_image(guide, "-f", "qcow2", "-l", "snapshot.name=last", uri).count(0) == 64 * MIB


def test_backup_with_the_name_of_an_earlier_one_is_refused(guide):
    commands = guide.sections["Incremental backups"]
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(guide.sections["Back up to another set"])
        for arguments in ("monday incremental", "monday full"):
            assert not run_with_fault(guide, commands.replace("tuesday incremental", arguments), 1000)[0]
        assert run_with_fault(guide, commands, 1000)[0]


def test_backup_that_starts_during_another_one_changes_nothing(clusters, guide):
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(guide.sections["Back up to another set"])
        guide.run_requests(guide.guest_disk, "write -P 1 0 1M")
        overlap = 'start_step() { [[ $* != *"-c tuesday"* ]] || back_up_disk other incremental || touch refused; }\n'
        assert run_with_fault(guide, overlap + guide.sections["Incremental backups"], 1000)[0]
    assert (guide.directory / "refused").exists()
    uri = run_json(clusters[1], "volume", "show", "data-backup")["uri"]
    assert read_image(guide, "-f", "qcow2", "-l", "snapshot.name=tuesday", uri).count(1) == MIB


def test_backups_of_two_guests_can_share_a_working_directory(clusters, guide):
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(guide.sections["Back up to another set"])
        guide.run_commands("create_image_volume data-backup 128MiB empty.qcow2")
        guide.run_requests(guide.guest_disk, "write -P 1 0 1M")
        # The second guest's backup goes in the opposite direction, and ends at its first monitor command.
        overlap = f"""start_step() {{
              [[ $1 != convert ]] || (
                start_step() {{ :; }}; remove_bitmap() {{ :; }}; qmp() {{ touch overlapped; false; }}
                ECVOL_SOCKET={clusters[1].socket} OTHER_SOCKET={clusters[0].socket} back_up_disk other full || true)
            }}
            """
        assert run_with_fault(guide, overlap + guide.sections["Incremental backups"], 1000)[0]
    assert (guide.directory / "overlapped").exists()
    assert read_backup(clusters[1], guide, "tuesday").count(1) == MIB


def test_definitions_of_two_guests_can_share_a_working_directory(clusters, guide):
    (guide.directory / "vm1.xml").write_text("</devices>\n")
    for cluster in clusters:
        create_root_volume(cluster)
    overlap = """start_step() {
          [[ $1 != define ]] || (virsh() { cp "$2" other.xml; }; ECVOL_SOCKET=$OTHER_SOCKET define_guest)
        }
        """
    assert run_with_fault(guide, overlap + "define_guest", 1000)[0]
    for cluster, name in zip(clusters, ("defined.xml", "other.xml")):
        assert f"//{find_disk_host(guide.directory / name)}:" in cluster.uri


def test_guest_writes_while_the_set_of_its_backup_hangs(clusters, guide):
    process_id = clusters[1].controllers[0]["process_id"]
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    write_command = shlex.join(["qemu-io", *guide.guest_disk, "--cmd=write -P 2 0 1M", "--cmd=write -z 1M 1M"])
    with guide.run_guest(*guide.read_block_devices("data")) as guest:
        guide.run_requests(guide.guest_disk, "write -P 1 0 2M")
        try:
            assert run_with_fault(guide, f"""start_step() {{
                  case $1 in
                    blockdev-backup) kill -STOP {process_id} ;;
                    query-jobs) timeout 10 {write_command} >&2 ;;
                    job-dismiss) kill -CONT {process_id}
                      until nbdinfo --list {clusters[1].uri} >&2; do sleep; done ;;
                  esac
                }}
                {guide.sections["Back up to another set"]}""", 1000)[0]
        finally:
            os.kill(process_id, signal.SIGCONT)
            guest.kill()
    is_intact = read_backup(clusters[1], guide, "monday").rstrip(b"\0") == b"\1" * 2 * MIB
    assert is_intact


def test_guest_with_a_bitmap_starts_on_a_host_where_it_was_replaced(clusters, guide):
    guide.run_commands(guide.sections["Put a qcow2 image on a volume"])
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_commands(guide.sections["Back up to another set"])
    for host, end_connection in (("127.0.0.1", RawClient.close), ("127.0.0.2", RawClient.disconnect)):
        wait_for_closes(clusters[0], "data")
        guest = start_guest(f"{clusters[0].uri}/data+vm1", host)
        guest.write_range(127 * MIB, bytes(4096))
        end_connection(guest)
    wait_for_closes(clusters[0], "data")
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_requests(guide.guest_disk, "write -P 1 0 4k")
        guide.run_commands(guide.sections["Incremental backups"])
