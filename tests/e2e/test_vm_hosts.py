"""A Linux guest under libvirt checks its disks through faults and the guide's recipes. Run through scripts/test-vm."""

import json
import os
import re
import signal
import socket

import pytest

from harness import MIB, run_program, wait_until
from vm_host import SECTIONS, run_vm_hosts

pytestmark = pytest.mark.skipif("ECVOL_GUEST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

SERIAL_PORT = "<serial type='tcp'><source mode='connect' host='127.0.0.1' service='{}'/><protocol type='raw'/></serial>"
# Each iteration checks the number that the previous one wrote to each disk, bypassing the guest's cache.
GUEST_LOAD = """n=0; while true; do for path in /probe /dev/vdb /dev/vdc; do
  [ $n = 0 ] || [ "$(dd if=$path bs=4096 skip=$((n % 999)) count=1 iflag=direct status=none | head -n 1)" = $n ] ||
    echo $path $n >>/dev/shm/errors;
  echo $((n + 1)) | dd of=$path bs=4096 seek=$(((n + 1) % 999)) conv=sync,notrunc oflag=direct status=none ||
    echo $path >>/dev/shm/errors;
  done; n=$((n + 1)); echo >>/dev/shm/iterations; done &""".replace("\n", " ")
# Each write starts after the previous one is durable.
COUNTER_LOAD = """n=1; while true; do for path in /counter /dev/vdb; do
  echo $n | dd of=$path bs=4096 conv=sync,notrunc,fsync oflag=direct status=none;
  done; echo $n >>/dev/shm/counter; n=$((n + 1)); done &""".replace("\n", " ")


def run_until_marker(send, stream, command):
    send(command)
    output = ""
    while not (match := re.search(r"exit_status=(\d+)", line := stream.readline())):
        assert line, f"`{command}` ended its shell:\n{output}"
        output += line
    assert match[1] == "0", f"`{command}` exited with {match[1]}:\n{output}"
    return output.strip()


class Console:
    """The serial console of guest-init. Each QEMU process connects to it."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(60)

    def accept_connection(self):
        self.connection = self.listener.accept()[0]
        self.connection.settimeout(600)
        self.stream = self.connection.makefile(errors="replace")

    def wait_for_boot(self):
        self.accept_connection()
        run_until_marker(lambda command: None, self.stream, "boot")

    def run_command(self, command):
        return run_until_marker(lambda text: self.connection.sendall(text.encode() + b"\n"), self.stream, command)


def test_guest_keeps_its_data(start_cluster, work_directory):
    cluster, other_cluster = start_cluster("--standby", disk_size="4GiB"), start_cluster(disk_size="2GiB")
    console = Console()
    run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", os.environ["ECVOL_GUEST_IMAGE"],
                work_directory / "debian.qcow2")

    def check_load():
        assert host.get_guest_state() == "running"
        console.run_command(": >/dev/shm/iterations; until (($(wc -l </dev/shm/iterations) > 2)); do sleep 0.1; done")
        assert console.run_command("touch /dev/shm/errors; cat /dev/shm/errors; dmesg | grep 'I/O error'; true") == ""

    serial_port = SERIAL_PORT.format(console.listener.getsockname()[1])
    with run_vm_hosts(work_directory, [cluster, other_cluster], serial_port) as hosts:
        host = hosts[0]
        host.run_section("Provision from an image")
        console.wait_for_boot()
        assert console.run_command("cat /sys/block/vda/queue/physical_block_size") == "4096"
        for heading, target in (("Put a qcow2 image on a volume", "vdb"), ("Encryption", "vdc")):
            host.run_section(heading)
            console.run_command(f"until [ -b /dev/{target} ]; do sleep 0.1; done")
        hosts[1].copy_secret()
        console.run_command(GUEST_LOAD)
        check_load()

        # The second fault makes controller0 active again.
        for name, verb, undo_verb in (("controller0", "kill", "restart"), ("controller1", "pause", "resume")):
            cluster.run_verb(verb, name)
            check_load()
            cluster.run_verb(undo_verb, name)
        host.agents[0].kill_listener()
        check_load()
        host.agents[0].start_listener()
        host.agents[0].signal_worker(host.get_guest_process_id(), signal.SIGKILL)
        wait_until(lambda: host.get_guest_state() == "paused", "the guest's pause")
        # Each disk's first request can fail while QEMU reconnects.
        host.run_commands("for attempt in {1..8}; do virsh resume vm1; sleep 1; done; true")
        check_load()

        host.run_section("Grow a running guest's disk")
        for name, target in (("data", "vdb"), ("private", "vdc")):
            host.run_commands(f"ecvol volume resize {name} --size 160MiB && ecvol-agent grow vm1 {target}")
        expected_sizes = [str(size * MIB) for size in (3072, 157, 158)]
        wait_until(lambda: console.run_command("blockdev --getsize64 /dev/vd?").split() == expected_sizes, "the sizes")
        console.run_command("echo grown | dd of=/dev/vda bs=4096 seek=700000 conv=sync,fsync status=none")
        console.run_command("echo saved >/markers && sync")
        host.run_section("Back up to another set")
        host.run_section("Restore a backup")
        # After `sync`, an inode may be only in the ext4 journal, which debugfs does not replay.
        host.run_commands('qemu-img convert -f raw -O raw "$(get_uri restored)" backup.img && '
                          "dd if=backup.img of=partition.img bs=1M skip=1 conv=sparse && "
                          "e2fsck -p -E journal_only partition.img && e2fsck -fn partition.img")
        assert host.run_commands("debugfs -R 'cat /markers' partition.img 2>/dev/null") == "saved"
        # The move below takes this name in the other set, and deletes the old volume.
        other_cluster.run_admin("volume", "delete", "vm1-root", "--with-snapshots")
        [bookmark] = json.loads(host.run_commands("ecvol snapshot list vm1-root --json"))
        host.run_commands(f"ecvol snapshot delete --group {bookmark['name']}")

        host.run_commands(f"""({SECTIONS["Migrate a running guest"].replace("--live", "--live --bandwidth 1")}) &
            until [[ $(virsh domjobinfo vm1) == *"Data processed"* ]]; do sleep 0.1; done
            virsh domjobabort vm1 && ! wait $!""")
        console.listener.accept()[0].close()
        check_load()
        for destination in (hosts[1], hosts[0], hosts[1]):
            host.run_section("Migrate a running guest")
            host = destination
            console.accept_connection()
            check_load()
        host.run_section("Move a running guest's disk to another set")
        check_load()
        console.run_command("echo moved >>/markers && sync")
        host.run_commands("virsh destroy vm1 && virsh start vm1")
        console.wait_for_boot()
        assert console.run_command("cat /markers").split() == ["saved", "moved"]
        assert console.run_command("dd if=/dev/vda bs=4096 skip=700000 count=1 status=none | head -n 1") == "grown"


def test_guest_boots_from_a_clone_a_rollback_and_a_backup(start_cluster, work_directory):
    console = Console()
    run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", os.environ["ECVOL_GUEST_IMAGE"],
                work_directory / "debian.qcow2")
    clusters = [start_cluster(disk_size="8GiB"), start_cluster(disk_size="2GiB")]

    def start_guest():
        host.run_commands("virsh start vm1")
        console.wait_for_boot()

    def read_counters():
        """The guest has written each number to its root disk, and then to its data disk."""
        root_counter, data_counter = map(int, console.run_command("head -qn 1 /counter /dev/vdb").split())
        assert root_counter - data_counter in (0, 1)
        return data_counter

    def wait_for_counter():
        """Returns a number that the guest has written to both disks after this call."""
        return int(console.run_command(": >/dev/shm/counter; until (($(wc -l </dev/shm/counter) > 2)); do sleep 0.1; "
                                       "done; sed -n 3p /dev/shm/counter"))

    with run_vm_hosts(work_directory, clusters, SERIAL_PORT.format(console.listener.getsockname()[1])) as hosts:
        host = hosts[0]
        host.run_commands("virsh define vm1.xml && " + SECTIONS["Create clones"].replace("vdd", "vda"))
        host.run_commands("ecvol volume rename web1 vm1-root && ecvol volume create data --size 64MiB && "
                          "add_disk data vdb")
        start_guest()
        console.run_command("head -c 20M /dev/urandom >/random && md5sum /random >/random.md5 && "
                            "truncate --size 4k /counter && sync")
        console.run_command(COUNTER_LOAD)
        earlier_counter = wait_for_counter()
        host.run_section("Take a snapshot")
        later_counter = wait_for_counter()
        assert host.run_section("Back up to another set").count("in full") == 2
        console.run_command("rm /random && echo upgraded >/marker && sync && fstrim /")
        backup_counter = wait_for_counter()
        assert host.run_section("Back up to another set").count("as the changes since") == 2
        host.run_commands(SECTIONS["Flatten a clone"].replace("web1", "vm1-root"))
        host.run_commands("for name in web2 web3 debian; do ecvol volume delete $name || exit; done")
        wait_for_counter()

        host.run_commands("virsh destroy vm1")
        host.run_section("Roll back")
        start_guest()
        console.run_command("md5sum --check /random.md5 && [ ! -e /marker ]")
        assert earlier_counter <= read_counters() < later_counter

        host.run_commands("virsh destroy vm1")
        host.run_section("Restore a backup")
        host.run_commands(SECTIONS["Restore a backup"].replace("vm1-root", "data").replace("restored", "restored-data"))
        host.run_commands("virsh undefine vm1 && virsh define vm1.xml && add_disk restored vda && "
                          "add_disk restored-data vdb")
        start_guest()
        assert console.run_command("[ ! -e /random ] && cat /marker") == "upgraded"
        assert read_counters() >= backup_counter
        assert console.run_command("dmesg | grep -E 'I/O error|EXT4-fs error'; true") == ""
