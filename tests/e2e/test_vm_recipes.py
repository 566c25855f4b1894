"""The recipes for VM hosts, and their failures, with libvirt and QEMU. Run through scripts/test-vm.

The guest has no operating system: QEMU's monitor sends the requests of its disks.
"""

import itertools
import json
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from daemon_support import run_json
from harness import MIB, run_program, wait_until
from vm_host import SECTIONS, run_vm_hosts

pytestmark = pytest.mark.skipif("ECVOL_GUEST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

VOLUMES = {"vda": "vm1-root", "vdb": "data", "vdc": "private"}
MIGRATE = SECTIONS["Migrate a running guest"]
FINISH_PROCEDURE = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
# Runs FAULT before step number FAILED_STEP. That step is skipped and fails if FAULT fails.
STEP_FUNCTIONS = """
start_step() {
  echo "$*" >>steps.log
  (($(wc -l <steps.log) != FAILED_STEP)) || eval "$FAULT"
}
destroy_guest() { command virsh destroy vm1 >&2; }
ecvol() { start_step "$@" && command ecvol "$@"; }
virsh() { start_step "$@" && command virsh "$@"; }
qemu-img() { start_step "$@" && command qemu-img "$@"; }
sleep() { command sleep 0.2; }
"""


@pytest.fixture
def clusters(start_cluster):
    return [start_cluster(), start_cluster()]


@pytest.fixture
def hosts(clusters, work_directory):
    """The guest runs on the first, with a raw, a qcow2 and a LUKS disk."""
    run_program("qemu-img", "create", "-f", "qcow2", work_directory / "debian.qcow2", "16M")
    with run_vm_hosts(work_directory, clusters) as started_hosts:
        host = started_hosts[0]
        host.run_commands(SECTIONS["Provision from an image"].replace("2GiB", "64MiB"))
        host.run_section("Put a qcow2 image on a volume")
        host.run_section("Encryption")
        started_hosts[1].copy_secret()
        yield started_hosts


@pytest.fixture
def host(hosts):
    return hosts[0]


def send_request(host, target, request):
    """Returns whether the request succeeded. QEMU prints the result to its log."""
    log_path = host.home / "libvirt/qemu/log/vm1.log"
    offset = log_path.stat().st_size
    device = f"virtio-disk{ord(target[-1]) - ord('a')}/virtio-backend"
    output = host.run_commands(f"""virsh qemu-monitor-command vm1 --hmp 'qemu-io -d {device} "{request}"'""")
    result = output + wait_until(lambda: log_path.read_text()[offset:], "qemu-io's result")
    return "ops/sec" in result and "failed" not in result


def write_disks(host, value, offset="0"):
    assert all(send_request(host, target, f"write -f -P {value} {offset} 1M") for target in VOLUMES)


def verify_disks(host, value, offset="0"):
    assert all(send_request(host, target, f"read -P {value} {offset} 1M") for target in VOLUMES)


def wait_for_holder(cluster, host_name):
    def list_holders():
        return [[entry["host"] for entry in volume["attachments"]] for volume in run_json(cluster, "volume", "list")]
    wait_until(lambda: list_holders() == [[host_name]] * len(VOLUMES), f"the attachments of {host_name}")


def run_with_fault(host, commands, step_index, fault):
    """Returns whether `commands` succeeded, and whether they met the fault."""
    log_path = host.directory.parent / "steps.log"
    log_path.write_text("")
    result = host.try_commands(f"{STEP_FUNCTIONS}FAILED_STEP={step_index + 1} FAULT={fault}\n{commands}")
    print(f"step_index={step_index}:\n{log_path.read_text()}{result.stdout}")
    return result.returncode == 0, len(log_path.read_text().splitlines()) > step_index


def read_image(host, *arguments):
    host.run_commands(f"qemu-img convert -O raw {' '.join(arguments)} read.img")
    return (host.directory.parent / "read.img").read_bytes()


def get_capacity(host, target):
    return int(host.run_commands(f"virsh domblkinfo vm1 {target}").split()[1])


def test_every_disk_grows_twice_and_then_migrates(clusters, hosts):
    write_disks(hosts[0], 1)
    for size in (160, 192):
        for (target, name), overhead in zip(VOLUMES.items(), (0, 3, 2)):
            hosts[0].run_commands(f"ecvol volume resize {name} --size {size}MiB && ecvol-agent grow vm1 {target}")
            assert get_capacity(hosts[0], target) == (size - overhead) * MIB
        write_disks(hosts[0], size, f"{size - 4}M")
    assert send_request(hosts[0], "vdb", "write -P 1 0 188M")
    hosts[0].run_section("Inspect the disks")
    hosts[0].run_commands(MIGRATE)
    verify_disks(hosts[1], 1)
    verify_disks(hosts[1], 192, "188M")
    wait_for_holder(clusters[0], "host2")


def test_disk_with_a_plain_name_grows_and_migrates_after_a_rename(clusters, hosts):
    hosts[0].run_commands("ecvol volume create plain --size 8MiB && add_disk plain vdd 's/plain@[^'\\'']*/plain/'")
    assert 'name="plain"' in hosts[0].run_commands("virsh dumpxml vm1 --xpath //disk/source")
    assert send_request(hosts[0], "vdd", "write -P 1 0 1M")
    hosts[0].run_commands("ecvol volume rename plain old && ecvol volume create plain --size 32MiB")
    for size in (12, 16):
        hosts[0].run_commands(f"ecvol volume resize old --size {size}MiB && ecvol-agent grow vm1 vdd")
        assert get_capacity(hosts[0], "vdd") == size * MIB
    hosts[0].run_commands(MIGRATE)
    assert send_request(hosts[1], "vdd", "read -P 1 0 1M")
    assert run_json(clusters[0], "volume", "show", "plain")["attachments"] == []


def test_grow_names_what_it_cannot_do(host):
    for arguments, message in (("vm2 vda", "vm2"), ("vm1 vdx", "no NBD disk"), ("vm1 hdc", "no NBD disk"),
                               ("vm1 vda --size 1G", "ecvol volume resize"), ("vm1 vdb --size 1M", "below")):
        result = host.try_commands(f"ecvol-agent grow {arguments}")
        assert result.returncode == 1 and message in result.stdout
    host.run_commands("ecvol-agent grow vm1 vdb --size 100MiB")
    assert get_capacity(host, "vdb") == 100 * MIB


def test_paused_guest_grows_unless_it_has_not_run_since_its_migration(hosts):
    write_disks(hosts[0], 1)
    hosts[0].run_commands("virsh suspend vm1")
    for target, name in VOLUMES.items():
        hosts[0].run_commands(f"ecvol volume resize {name} --size 160MiB && ecvol-agent grow vm1 {target}")
    hosts[0].run_commands(MIGRATE.replace("virsh resume vm1", "true"))
    for target, name in VOLUMES.items():
        result = hosts[1].try_commands(f"ecvol volume resize {name} --size 192MiB && ecvol-agent grow vm1 {target}")
        assert result.returncode == 1 and "virsh resume vm1" in result.stdout
    hosts[1].run_commands("virsh resume vm1")
    for target in VOLUMES:
        hosts[1].run_commands(f"ecvol-agent grow vm1 {target}")
    verify_disks(hosts[1], 1)
    write_disks(hosts[1], 2, "188M")


def test_interrupted_grow_can_be_repeated(host, work_directory):
    (work_directory / "bin").mkdir()
    (work_directory / "bin/virsh").write_text(
        '#!/bin/bash\necho >>steps.log\n(($(wc -l <steps.log) < FAILED_STEP)) && exec /usr/bin/virsh "$@"\n')
    (work_directory / "bin/virsh").chmod(0o755)
    for step_index in itertools.count():
        size = 70 + step_index
        result = host.try_commands(f"ecvol volume resize private --size {size}MiB; : >steps.log\n"
                                   f"PATH=$PWD/bin:$PATH FAILED_STEP={step_index + 1} ecvol-agent grow vm1 vdc")
        assert send_request(host, "vdc", f"write -P {step_index} 0 4k")
        host.run_commands("ecvol-agent grow vm1 vdc")
        assert get_capacity(host, "vdc") == (size - 2) * MIB and send_request(host, "vdc", f"read -P {step_index} 0 4k")
        nodes = json.loads(host.run_commands("virsh qemu-monitor-command vm1 --return-value query-named-block-nodes"))
        assert len(nodes) == 2 * len(VOLUMES)
        if result.returncode == 0:
            break
    assert step_index > 8


def test_second_start_and_restore_are_refused_until_the_host_is_evicted(clusters, hosts):
    hosts[0].run_commands("virsh dumpxml vm1 --inactive --security-info >defined.xml && virsh managedsave vm1")
    hosts[1].run_commands("virsh define defined.xml && virsh start vm1")
    write_disks(hosts[1], 1)
    for command in ("virsh start vm1", "virsh managedsave-remove vm1 && virsh start vm1"):
        result = hosts[0].try_commands(command)
        assert result.returncode != 0 and "host2" in result.stdout and "ecvol volume evict" in result.stdout
    hosts[0].run_section("Start the guest of an unreachable host")
    assert not send_request(hosts[1], "vda", "write -P 2 0 1M")
    verify_disks(hosts[0], 1)
    hosts[1].run_commands("virsh destroy vm1")
    wait_for_holder(clusters[0], "host1")


def test_evicted_guest_cannot_migrate(clusters, hosts):
    clusters[0].run_admin("volume", "evict", "--host", "host1")
    assert "revoked" in hosts[0].try_commands(MIGRATE).stdout


def test_failed_migration_leaves_the_volumes_with_the_source(clusters, hosts):
    result = hosts[0].try_commands(MIGRATE.replace("--live", "--live --listen-address 127.0.0.1"))
    assert "refused" in result.stdout and "attached as" in hosts[1].agents[0].log_path.read_text()
    write_disks(hosts[0], 1)
    wait_for_holder(clusters[0], "host1")


@contextmanager
def interrupt_migration(hosts, command, is_request_late=False):
    """The body runs when the destination has sent its last reply, which is then lost.

    With `is_request_late`, the destination gets the last request only after the source has handled its loss.
    """
    def receive_message(connection):
        length = connection.recv(4, socket.MSG_WAITALL)
        assert length, "the connection was closed before the migration's last message"
        return length + connection.recv(int.from_bytes(length) - 4, socket.MSG_WAITALL)

    def is_finish_message(message):
        return int.from_bytes(message[12:16]) == FINISH_PROCEDURE

    def forward_messages(sender, receiver):
        while not is_finish_message(message := receive_message(sender)):
            receiver.sendall(message)
        return message

    path = hosts[0].directory.parent / "proxy.sock"
    with (ThreadPoolExecutor() as pool, socket.create_server(str(path), family=socket.AF_UNIX) as listener,
          socket.socket(socket.AF_UNIX) as destination):
        path.chmod(0o666)
        migration = pool.submit(hosts[0].try_commands, f"OTHER_HOST=qemu+unix:///session?socket={path}; {command}")
        migration.add_done_callback(lambda future: print(future.result().stdout))
        listener.settimeout(60)
        destination.connect(str(hosts[1].home / "libvirt/libvirt-sock"))
        with listener.accept()[0] as client:
            reply = pool.submit(forward_messages, destination, client)
            request = forward_messages(client, destination)
            if is_request_late:
                client.shutdown(socket.SHUT_RDWR)
                migration.result()
            destination.sendall(request)
            reply.result()
            yield
        assert migration.result().returncode != 0


@pytest.mark.parametrize("is_request_late", [False, True])
def test_only_the_source_runs_after_the_loss_of_the_last_reply(hosts, is_request_late):
    write_disks(hosts[0], 1)
    with interrupt_migration(hosts, MIGRATE, is_request_late):
        assert hosts[1].get_guest_state() == "paused"
    assert [host.get_guest_state() for host in hosts] == ["running", "paused"]
    write_disks(hosts[0], 2)
    hosts[1].run_commands("virsh destroy vm1")
    verify_disks(hosts[0], 2)


def test_migration_of_a_guest_with_volumes_needs_suspend(hosts):
    unsafe_command = MIGRATE.replace("--suspend", "").replace("virsh resume vm1", "true")
    assert "--suspend" in hosts[0].try_commands(unsafe_command).stdout
    assert hosts[0].get_guest_state() == "running"
    write_disks(hosts[0], 1)
    hosts[0].run_commands(MIGRATE)
    verify_disks(hosts[1], 1)
    hosts[1].run_commands(f"virsh destroy vm1 && virsh undefine vm1 && virsh create vm1.xml && {unsafe_command}")


def test_idle_guest_migrates_back_and_forth_across_a_restart(clusters, hosts):
    write_disks(hosts[0], 1)
    for host in hosts:
        host.run_commands(MIGRATE)
        clusters[0].run_verb("restart", "controller")
    wait_for_holder(clusters[0], "host1")
    assert clusters[0].run_admin("volume", "delete", "data", expected_status=None).returncode != 0
    verify_disks(hosts[0], 1)
    write_disks(hosts[0], 2)


def test_guest_with_a_manual_attachment_migrates_to_the_agent(clusters, hosts, work_directory):
    """The upgrade gives such an attachment to each guest of 4.0.0, whose disk is in QEMU's arguments."""
    cluster = clusters[0]
    cluster.create_volume("old", "8MiB")
    cluster.run_admin("volume", "attach", "old", "--label", "vm1", "--address", "127.0.0.1")
    options_by_name: dict[str, list[str]] = {"direct.xml": ["--label", "vm1"], "agent.xml": []}
    for name, options in options_by_name.items():
        block_device = json.dumps(run_json(cluster, "volume", "show", "old", *options)["qemu_blockdev"])
        words = ["-blockdev", block_device, "-device", "virtio-blk-pci,drive=disk0,id=virtio-disk0,addr=0x10"]
        (work_directory / name).write_text((work_directory / "vm1.xml").read_text().replace(
            "</domain>", "<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>"
            + "".join(f"<arg value='{word}'/>" for word in words) + "</commandline></domain>"))
    hosts[0].run_commands("virsh destroy vm1 && virsh define direct.xml && virsh start vm1")
    assert send_request(hosts[0], "vda", "write -P 1 0 1M")
    hosts[0].run_commands(MIGRATE.replace("--live", "--live --xml agent.xml"))
    assert send_request(hosts[1], "vda", "write -P 2 1M 1M")
    cluster.run_admin("volume", "detach", "old", "--attachment", "vm1")
    assert send_request(hosts[1], "vda", "read -P 1 0 1M") and send_request(hosts[1], "vda", "read -P 2 1M 1M")
    assert [entry["host"] for entry in run_json(cluster, "volume", "show", "old")["attachments"]] == ["host2"]


def test_guest_is_rolled_back_to_its_snapshot(host):
    write_disks(host, 1)
    host.run_commands(SECTIONS["Take a snapshot"].replace(" data ", " data private "))
    write_disks(host, 2)
    host.run_section("Read a snapshot")
    assert read_image(host, "copy.qcow2").rstrip(b"\0") == b"\1" * MIB
    assert "attached" in host.try_commands(SECTIONS["Roll back"]).stdout
    host.run_commands("virsh destroy vm1")
    host.run_section("Roll back")
    host.run_section("Delete a snapshot")
    host.run_commands("virsh start vm1")
    verify_disks(host, 1)


def test_incremental_backup_of_a_running_guest_is_restored(host):
    assert send_request(host, "vda", "write -P 1 0 4M")
    host.run_section("Back up to another set")
    assert send_request(host, "vda", "write -P 2 0 1M") and send_request(host, "vda", "write -z -u 3M 1M")
    assert "copied 1.00 MiB" in host.run_section("Back up to another set")
    host.run_section("Restore a backup")
    assert read_image(host, '-f raw "$(get_uri restored)"').rstrip(b"\0") == b"\2" * MIB + b"\1" * 2 * MIB


def test_clone_is_flattened_under_its_guest_and_clones_survive_an_adoption(clusters, host, work_directory):
    run_program("qemu-io", "--cmd=write -P 1 0 4M", work_directory / "debian.qcow2")
    host.run_commands(SECTIONS["Create clones"].replace("2GiB", "16MiB"))
    for request in ("read -P 1 0 4M", "write -P 3 0 4k"):
        assert send_request(host, "vdd", request)
    host.run_section("Flatten a clone")
    for request in ("read -P 3 0 4k", "read -P 1 4k 4092k"):
        assert send_request(host, "vdd", request)
    host.run_commands("virsh destroy vm1 --graceful")
    host.run_commands('ecvol volume rename debian template && '
                      'qemu-img create -f qcow2 -F raw -b "$(get_uri template)" header.qcow2 && '
                      'create_image_volume clone1 32MiB header.qcow2')

    clusters[0].run_verb("stop", "controller")
    host.run_commands(f"ecvol adopt {' '.join(disk['uri'] for disk in clusters[0].disks[:6])}")
    clusters[0].delete_members_file()
    clusters[0].run_verb("restart", "controller")
    clusters[0].wait_for_state("healthy")
    host.run_section("Repair clones after `adopt`")
    for image in ('-f qcow2 "$(get_uri clone1)"', '-f raw "$(get_uri web2)"'):
        assert read_image(host, image).rstrip(b"\0") == b"\1" * 4 * MIB


def test_encrypted_disk_stores_no_plain_text(host):
    write_disks(host, 4)
    assert b"\4" * 16 not in read_image(host, "-f raw 'nbd+unix:///private+ro?socket=/run/ecvol-agent/default.sock'")


def test_every_disk_moves_to_another_set(clusters, hosts):
    host = hosts[0]
    write_disks(host, 1)
    host.run_commands("ecvol volume resize vm1-root --size 80MiB && ecvol-agent grow vm1 vda")
    clusters[0].run_admin("volume", "set", "vm1-root", "--max-iops", 20000, "--max-bandwidth", "4GB",
                          "--identities", "alice,bob", "--read-only-identities", "backup")
    old_volume = run_json(clusters[0], "volume", "show", "vm1-root")
    assert "is not the volume" in host.try_commands("move_disk data vda").stdout
    for target, name in VOLUMES.items():
        host.run_commands(f"move_disk {name} {target}")
    assert run_json(clusters[0], "volume", "list") == []
    new_volume = run_json(clusters[1], "volume", "show", "vm1-root")
    for key in ("size_bytes", "max_iops", "max_bytes_per_second", "identities", "is_protected", "is_single_writer"):
        assert old_volume[key] and new_volume[key] == old_volume[key], key
    write_disks(host, 2, "1M")
    host.run_commands('ecvol --socket "$OTHER_SOCKET" volume resize data --size 160MiB && ecvol-agent grow vm1 vdb')
    host.run_commands(MIGRATE)
    hosts[1].run_commands("virsh destroy vm1 --graceful && virsh start vm1")
    verify_disks(hosts[1], 1)
    verify_disks(hosts[1], 2, "1M")


def test_shared_volume_moves_only_without_other_clients(clusters, host, start_client):
    host.run_commands("ecvol volume set data --shared")
    for uri in (f"{clusters[0].uri}/data", host.agents[0].get_uri("data"), host.agents[0].get_uri("data+ro")):
        client = start_client(uri)
        assert "another client" in host.try_commands("move_disk data vdb").stdout
        client.kill()
        wait_for_holder(clusters[0], "host1")
    late_write = 'qemu-io -f raw -c "write 0 4k" "$(get_uri data)"'
    host.run_commands(f'sleep() {{ [[ $(virsh dumpxml vm1) == *"<mirror"* ]] || ! {late_write}; }}; move_disk data vdb')
    assert not run_json(clusters[1], "volume", "show", "data")["is_single_writer"]


def test_image_with_an_internal_snapshot_does_not_move(host):
    host.run_commands('virsh destroy vm1 --graceful && qemu-img snapshot -c monday "$(get_uri data)"')
    host.run_commands("virsh start vm1")
    assert "internal snapshots" in host.try_commands("move_disk data vdb").stdout
    assert "monday" in host.run_commands('qemu-img snapshot -l "$(get_uri data | sed s/?/+ro?/)"')


def test_old_volume_takes_no_write_before_any_step_after_the_copy(host):
    write = """qemu-io -f raw -c "write 0 4k" 'nbd+unix:///vm1-root?socket=/run/ecvol-agent/default.sock' >>late.log"""
    host.run_commands(f"{STEP_FUNCTIONS}start_step() {{ [[ ! -e late.log ]] || {write} 2>&1 </dev/null; "
                      "[[ $1 != blockcopy ]] || touch late.log; }; move_disk vm1-root vda")
    output = (host.directory.parent / "late.log").read_text()
    assert "wrote" not in output and "attached" in output


@pytest.mark.parametrize("state", ["running", "paused"])
def test_guest_keeps_its_state_and_its_writes_through_a_failed_and_a_repeated_switch(clusters, host, state):
    write_disks(host, 1)
    if state == "paused":
        host.run_commands("virsh suspend vm1")
    for target, name in VOLUMES.items():
        fail_switch = 'virsh() { [[ $* != *--pivot ]] && command virsh "$@"; }'
        assert host.try_commands(f"{fail_switch}; move_disk {name} {target}").returncode != 0
        assert host.get_guest_state() == state and send_request(host, target, "write -f -P 2 1M 1M")
        host.run_commands(f'virsh blockjob vm1 {target} --abort && for verb in unprotect delete; do '
                          f'ecvol --socket "$OTHER_SOCKET" volume $verb {name}; done && move_disk {name} {target}')
    assert host.get_guest_state() == state and run_json(clusters[0], "volume", "list") == []
    verify_disks(host, 1)
    verify_disks(host, 2, "1M")


def test_guest_runs_after_two_simultaneous_moves(host):
    write_disks(host, 1)
    # The second move reaches its switch while the first has paused the guest. Unless it waits for a lock, the first
    # resumes the guest just before the second suspends it.
    host.run_commands("""
        wait_for_file() { until [[ -e $1 ]]; do sleep 0.05; done; }
        flock() { [[ $move != second ]] || touch second_ready; command flock "$@"; }
        virsh() {
          [[ $move$1 != secondsuspend ]] || { touch second_ready; wait_for_file first_resume; }
          command virsh "$@" && touch "${move}_$1" || return
          case $move$1 in
            firstblockcopy) wait_for_file second_blockcopy ;;
            secondblockcopy) wait_for_file first_suspend ;;
            firstsuspend) wait_for_file second_ready ;;
          esac
        }
        move=first move_disk vm1-root vda & move=second move_disk data vdb && wait $!""")
    assert host.get_guest_state() == "running"
    host.run_commands("virsh destroy vm1 --graceful && virsh start vm1")
    verify_disks(host, 1)


def test_guest_stays_paused_while_a_failed_switch_leaves_its_volume_read_only(clusters, host):
    kill_controller = f"command ecvol cluster kill {clusters[0].directory} controller0"
    result = host.try_commands(f'ecvol() {{ command ecvol "$@" || return; [[ $* != *" --read-only" ]] || '
                               f"{kill_controller}; }}; move_disk vm1-root vda")
    assert result.returncode != 0 and host.get_guest_state() == "paused"
    clusters[0].run_verb("restart", "controller0")
    clusters[0].wait_for_state("healthy")
    host.run_commands("virsh blockjob vm1 vda --abort && ecvol volume set vm1-root --no-read-only && virsh resume vm1")
    assert send_request(host, "vda", "write -f -P 2 1M 1M")


def test_migration_admits_the_disks_of_two_sets(hosts):
    hosts[0].run_commands("move_disk data vdb")
    write_disks(hosts[0], 1)
    hosts[0].run_commands(MIGRATE)
    verify_disks(hosts[1], 1)


@pytest.mark.parametrize("fault", ["false", "destroy_guest"])
def test_definition_names_the_data_after_a_failed_move(clusters, host, fault):
    for step_index in itertools.count():
        name = f"disk{step_index}"
        host.run_commands(f"ecvol volume create {name} --size 8MiB && add_disk {name} vdd")
        assert send_request(host, "vdd", "write -P 1 0 8M")
        is_successful, has_fault = run_with_fault(host, f"move_disk {name} vdd", step_index, fault)
        value = 1
        if host.get_guest_state() == "running":
            value = 2
            assert send_request(host, "vdd", "write -P 2 0 8M")
        host.run_commands("virsh destroy vm1; virsh start vm1")
        assert send_request(host, "vdd", f"read -P {value} 0 8M")
        assert is_successful == (name not in [volume["name"] for volume in run_json(clusters[0], "volume", "list")])
        if not has_fault:
            assert is_successful
            break
        host.run_commands("virsh destroy vm1 && virsh detach-disk vm1 vdd --config && virsh start vm1")
