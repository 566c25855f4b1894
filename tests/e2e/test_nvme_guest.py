"""The packaged ecvold with default settings on twelve emulated NVMe drives. Run through scripts/test-nvme."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time

import pytest

from harness import BIN_DIRECTORY, MIB, run_program, wait_until
from nvme_guest import DRIVE_SIZE, SLOT_COUNT, DriveServer, NvmeGuest, get_drive_path

pytestmark = pytest.mark.skipif("ECVOL_NVME_GUEST" not in os.environ, reason="run through scripts/test-nvme")

MEMBER_COUNT = 12
MEMBER_PATHS = [get_drive_path(index) for index in range(MEMBER_COUNT)]
ECVOL = "ecvol --socket /run/ecvol/set.sock"
TRACING = "/sys/kernel/tracing"
VOLUME_NAMES = ["first", "second"]


@pytest.fixture
def servers(work_directory):
    started_servers = [DriveServer(work_directory, index) for index in range(SLOT_COUNT)]
    yield started_servers
    for server in started_servers:
        server.stop_process()


@pytest.fixture
def has_protection_information():
    return False


@pytest.fixture
def guest(work_directory, servers, has_protection_information):
    started_guest = NvmeGuest(work_directory, servers, MEMBER_COUNT, has_protection_information)
    try:
        started_guest.wait_for_command("boot")
        yield started_guest
    finally:
        started_guest.cut_power()
        print(started_guest.second_serial_path.read_text(errors="replace")[-30000:])


def get_status(guest):
    """Empty while the controller does not answer."""
    return json.loads(guest.run_command(f"{ECVOL} status --json 2>/dev/null || echo {{}}").split("\n{}")[0])


def wait_for_state(guest, state):
    wait_until(lambda: get_status(guest).get("state") == state, f"state={state}", timeout=300)


def wait_until_unreachable(guest, index):
    wait_until(lambda: not get_status(guest)["members"][index]["is_reachable"], f"the absence of member {index}")


def get_disconnected_members(guest):
    return {member["index"] for member in get_status(guest)["members"] if member["disconnect_count"] > 0}


def install_package(guest):
    guest.run_command("tar --extract --file /dev/vdb --directory /root && dpkg --install /root/*.deb")
    guest.run_command(f"udevadm wait --timeout 120 {' '.join(MEMBER_PATHS)}")


def install_set(guest):
    install_package(guest)
    assert set(guest.run_command("cat /sys/block/nvme*/queue/max_hw_sectors_kb").split()) == {"128"}
    assert set(guest.run_command("cat /sys/block/nvme*/queue/logical_block_size").split()) == {"512", "4096"}

    guest.run_command(f"cd {TRACING}/events/nvme/nvme_setup_cmd && echo 'opcode == 8 && qid > 0' >filter")
    guest.run_command("echo 1 >enable")
    guest.run_command(f"ecvol format --data 10 --parity 2 {' '.join(MEMBER_PATHS)} 2>&1 | cat")
    guest.run_command("echo 0 >enable")
    # 0x200 is the deallocate bit.
    assert guest.run_command(f"grep -o 'ctrl=0x[0-9a-f]*' {TRACING}/trace | sort --unique") == "ctrl=0x200"

    lines = [f"disks = {json.dumps(MEMBER_PATHS)}", 'listen = "0.0.0.0:10809"', 'access.anonymous = "all"']
    guest.run_command("printf '%s\\n' " + " ".join(f"'{line}'" for line in lines) + " >/etc/ecvol/set.toml")
    guest.run_command("systemctl enable --now ecvold@set")
    wait_for_state(guest, "healthy")
    for name in VOLUME_NAMES:
        guest.run_command(f"{ECVOL} volume create {name} --size 32MiB")


@contextlib.contextmanager
def record_load(guest, history_path):
    command = [BIN_DIRECTORY / "ecvol-bench", "history", "record", history_path, "--address", guest.nbd_address,
               "--volume", ",".join(VOLUME_NAMES), "--fill", "--read-back", "--duration", "3600s", "--rate", "100",
               "--max-request-size", "2MiB"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as recorder:
        try:
            assert recorder.stderr is not None
            assert recorder.stderr.readline() == "The load is running.\n"
            yield
            recorder.send_signal(signal.SIGINT)
            assert recorder.wait(600) == 0
        finally:
            recorder.kill()


def trim_blocks(guest):
    """Scattered trims, and long ones, on a volume of their own."""
    guest.run_command(f"{ECVOL} volume create trimmed --size 64MiB")
    commands = ["write 0 32M", *(f"aio_write -z -u {index * 8192} 4k" for index in range(1000)), "aio_flush",
                "discard 16M 16M", "read -P 0 16M 16M"]
    arguments = [word for command in commands for word in ("-c", command)]
    run_program("qemu-io", "-f", "raw", "-d", "unmap", *arguments, f"nbd://{guest.nbd_address}/trimmed")
    guest.run_command(f"{ECVOL} volume delete trimmed")
    wait_until(lambda: get_status(guest)["freeing_bytes"] == 0, "the zeroing of the volume", timeout=300)
    assert get_disconnected_members(guest) == set()


def add_media_errors(guest, server, index):
    # The stripes are at the end of the drive, and the volumes fill their first rows.
    server.send_command("media-error", DRIVE_SIZE - get_status(guest)["scrub"]["total_bytes"] + 3 * MIB, MIB // 2)
    guest.run_command(f"{ECVOL} scrub start --wait")
    status = get_status(guest)
    assert status["members"][index]["media_error_count"] > 0 and status["scrub"]["repaired_block_count"] > 0
    assert get_disconnected_members(guest) == set()
    server.send_command("clear")


def throttle_drive(guest, index):
    guest.set_iops_limit(index, 100)
    time.sleep(10)
    guest.set_iops_limit(index, 1)
    wait_until_unreachable(guest, index)
    assert get_disconnected_members(guest) == {index}
    guest.run_command("timeout 60 systemctl restart ecvold@set")
    wait_until(lambda: get_status(guest).get("state") in ("degraded", "rebuilding"), "the restart")
    time.sleep(5)
    guest.set_iops_limit(index, 0)
    wait_for_state(guest, "healthy")


def reset_drive_controller(guest, index):
    """The member must return, unless the guest's kernel reports that the drive loses commands, as QEMU 7.2's may."""
    expected_members = get_disconnected_members(guest) | {index}
    device_path = guest.run_command(f"realpath /sys/block/$(basename $(realpath {get_drive_path(index)}))/device")
    guest.run_command(f"dmesg --clear && echo 1 >{device_path}/reset_controller")
    time.sleep(10)

    def has_lost_command():
        return re.search(rf"{os.path.basename(device_path)}: I/O \d+ .*timeout", guest.run_command("dmesg"))
    wait_until(lambda: get_status(guest).get("state") == "healthy" or has_lost_command(), "the member's return",
               timeout=300)
    print(f"after the reset: state={get_status(guest)['state']}")
    assert get_disconnected_members(guest) <= expected_members


def replace_drive(guest, index, new_index):
    guest.unplug_drive(index)
    wait_until_unreachable(guest, index)
    guest.plug_drive(new_index)
    guest.run_command(f"{ECVOL} disk replace {index} {get_drive_path(new_index)}")
    guest.run_command(f"{ECVOL} rebuild wait --timeout 500")
    member = get_status(guest)["members"][index]
    assert (member["model"], member["serial_number"]) == ("QEMU NVMe Ctrl", f"drive{new_index}")
    assert member["slot"] == str(new_index + 1)


def reboot_guest(guest, is_clean):
    if is_clean:
        guest.run_command("systemd-run --quiet --on-active=1 systemctl reboot")
    else:
        guest.run_command("sync")
        guest.send_monitor_command("system_reset")
    guest.wait_for_command("reboot")
    wait_for_state(guest, "healthy")
    time.sleep(5)


def test_set_keeps_its_promises_through_the_faults_of_nvme_drives(guest, servers, work_directory):
    history_path = work_directory / "history"
    # The final check finds what the format or the replacement has not zeroed.
    for server in servers:
        server.send_command("garbage", 8 * MIB, DRIVE_SIZE - 16 * MIB)
    install_set(guest)
    with record_load(guest, history_path):
        trim_blocks(guest)
        add_media_errors(guest, servers[3], 3)
        throttle_drive(guest, 4)
        replace_drive(guest, 2, 13)
        reset_drive_controller(guest, 7)
        reboot_guest(guest, is_clean=True)
        reboot_guest(guest, is_clean=False)

    result = run_program(BIN_DIRECTORY / "ecvol-bench", "history", "check", history_path, "--proxy", "--within-parity")
    print(result.stdout)
    assert "requests_with_error" not in result.stdout
    addresses = [member["address"] for member in get_status(guest)["members"]]
    guest.run_command(f"systemctl stop ecvold@set && ecvol check {' '.join(addresses)}")


@pytest.mark.parametrize("has_protection_information", [True])
def test_formatted_drives_with_protection_information_are_readable(guest):
    install_package(guest)
    for path in MEMBER_PATHS:
        guest.run_command(f"dd if=/dev/urandom of={path} bs=1M seek=200 count=4 oflag=direct status=none")
    guest.run_command(f"ecvol format --data 10 --parity 2 {' '.join(MEMBER_PATHS)} 2>&1 | cat")
    for path in MEMBER_PATHS:
        guest.run_command(f"dd if={path} bs=1M skip=200 count=4 iflag=direct status=none | cmp --bytes 4M - /dev/zero")
    guest.run_command(f"ecvol check {' '.join(MEMBER_PATHS)}")


def get_unit_property(guest, unit, name):
    return guest.run_command(f"systemctl show --value --property {name} {unit}")


def start_units_from_example(guest):
    """Follows docs/installation.md, with the first six drives as a 4+2 set."""
    guest.run_command(f"ecvol format --data 4 --parity 2 {' '.join(MEMBER_PATHS[:6])} 2>&1 | cat")
    guest.run_command("cp /usr/share/ecvol/ecvold.toml /etc/ecvol/set.toml")
    guest.run_command("sed --in-place s/EXAMPLE_/QEMU_NVMe_Ctrl_drive/ /etc/ecvol/set.toml")
    guest.run_command("systemd-analyze --man=no verify ecvold@set.service ecvol-scrub@set.timer")
    guest.run_command("systemctl enable --now ecvold@set.service ecvol-scrub@set.timer")
    guest.run_command("systemctl is-active remote-fs-pre.target ecvol-scrub@set.timer")
    wait_for_state(guest, "healthy")
    # `ecvol` finds the unit's socket by itself.
    guest.run_command("ecvol volume create db --size 64MiB")


def check_reload(guest):
    guest.run_command("echo 'unknown_key = 1' >>/etc/ecvol/set.toml && ! systemctl reload ecvold@set")
    guest.run_command("sed --in-place /unknown_key/d /etc/ecvol/set.toml && systemctl reload ecvold@set")


def check_scrub_unit(guest):
    guest.run_command("ecvol disk offline 5 && systemctl start ecvol-scrub@set.service")
    assert get_status(guest)["scrub"]["start_unix_seconds"] == 0
    guest.run_command("ecvol disk online 5")
    wait_for_state(guest, "healthy")
    guest.run_command("systemctl start ecvol-scrub@set.service")
    assert get_status(guest)["scrub"]["completed_count"] == 1


def replace_configured_disks(guest):
    for index in range(3):
        guest.run_command(f"ecvol disk replace {index} {MEMBER_PATHS[6 + index]} && ecvol rebuild wait")
        guest.unplug_drive(index)
    guest.run_command("systemctl restart ecvold@set")
    wait_for_state(guest, "healthy")
    assert guest.run_command("ecvol disk list | grep '^0 '").split()[-7:-4] == ["Ctrl", "drive6", "7"]


def check_watchdog_and_standby(guest):
    # The standby gets its own ports, and one current member.
    guest.run_command("sed 's/809/810/; s/drive0/drive3/' /etc/ecvol/set.toml >/etc/ecvol/standby.toml")
    guest.run_command("systemctl start ecvold@standby")
    assert "/run/ecvol/standby.sock" in guest.run_command("! ecvol status 2>&1")
    guest.run_command("systemctl kill --kill-whom main --signal STOP ecvold@set")
    wait_until(lambda: get_unit_property(guest, "ecvold@set", "NRestarts") == "1", "the watchdog", timeout=120)
    guest.run_command("systemctl stop ecvold@set")
    guest.run_command("timeout 120 sh -c 'until ecvol --socket /run/ecvol/standby.sock health; do sleep 1; done'")


def test_units_do_what_the_installation_page_says(guest):
    install_package(guest)
    start_units_from_example(guest)
    guest.run_command(f"ecvol disk add-spare {MEMBER_PATHS[11]} && ! mkfs.ext4 -q {MEMBER_PATHS[11]}")
    check_reload(guest)
    check_scrub_unit(guest)
    replace_configured_disks(guest)
    check_watchdog_and_standby(guest)

    guest.run_command("dpkg --remove ecvol")
    assert get_unit_property(guest, "ecvold@standby", "ActiveState") == "inactive"
    guest.run_command("journalctl --unit ecvold@standby | grep 'stopped cleanly'")
    guest.run_command("dpkg --purge ecvol && test ! -e /var/lib/ecvol && test -e /etc/ecvol/set.toml")
