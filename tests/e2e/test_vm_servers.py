"""The manual's commands for storage servers, from the installed packages under systemd. Run through scripts/test-vm."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from debian_machine import DebianMachine, build_package_archive
from harness import run_program

pytestmark = pytest.mark.skipif("ECVOL_HOST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

DRIVE_PREFIX = "/dev/disk/by-id/virtio-bay"
STATUS_COMMAND = "ecvol fleet status --timeout 20s"
FLEET_PATH = "/etc/ecvol/fleet.toml"
# The first three suit emulated processors, and the others shorten the test.
CONTROLLER_SETTINGS = """[controller]
engine.lease_duration = "12s"
engine.absence_timeout = "12s"
engine.io_timeout = "54s"
engine.spare_timeout = "20s"
failback_delay = "10s"
"""


def run_in_parallel(machines, function):
    with ThreadPoolExecutor(len(machines)) as executor:
        list(executor.map(function, machines))


@pytest.fixture
def boot_machines(work_directory):
    """Takes the number of drives by name. Machine i has the address 10.0.0.i, in a network namespace of the test."""
    package_archive = build_package_archive(work_directory)
    machines = []
    with ExitStack() as stack:
        holder = stack.enter_context(subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link add switch up type bridge && echo ready && cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout is not None and holder.stdout.readline()
        prefix = ["nsenter", "--net", f"--target={holder.pid}"]

        def boot_new_machines(**drive_counts):
            for number, (name, drive_count) in enumerate(drive_counts.items(), 1):
                run_program(*prefix, "ip", "tuntap", "add", name, "mode", "tap")
                run_program(*prefix, "ip", "link", "set", name, "master", "switch", "up")
                nic = f"tap,ifname={name},script=no,downscript=no,mac=02:00:00:00:00:{number:02x}"
                machines.append(DebianMachine(work_directory / name, package_archive, f"10.0.0.{number}", nic,
                                              drive_count, prefix))
                machines[-1].power_on()
                stack.callback(machines[-1].cut_power)
            run_in_parallel(machines, DebianMachine.wait_for_boot)
            return machines

        yield boot_new_machines
        for machine in machines:
            if machine.guests[-1].process.poll() is None:
                print(machine.name, machine.run_command("journalctl --quiet | sed -n /ecvol/p | tail -n 300"))


def read_json(machine, command):
    return json.loads(machine.run_command(f"{command} --json"))


def run_timer_service(machine, name):
    machine.run_command(f"systemctl is-active {name}.timer && systemctl start {name}.service")


def test_packaged_demo_runs_without_root(work_directory):
    """An emulated machine is too slow for the demo's 14 processes."""
    build_package_archive(work_directory)
    run_program("dpkg-deb", "--extract", *work_directory.glob("ecvol_*.deb"), work_directory / "root")
    work_directory.chmod(0o755)
    run_program("setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups", "env", "--ignore-environment",
                work_directory / "root/usr/bin/ecvol", "demo")


def test_local_sets_survive_a_reboot_and_are_backed_up(boot_machines):
    [server] = boot_machines(server=6)
    server.run_command("apt-get install --yes ./ecvol_*.deb && ! dpkg --listfiles ecvol | grep journal")
    for name, first_bay, port_suffix in (("main", 0, 809), ("vault", 3, 810)):
        disks = [f"{DRIVE_PREFIX}{first_bay + index}" for index in range(3)]
        server.run_command(f"ecvol format --data 2 --parity 1 {' '.join(disks)}")
        server.run_command(f"sed -e '/^disks = /,/]/c disks = {json.dumps(disks)}' -e 's/809/{port_suffix}/' "
                           f"/usr/share/ecvol/ecvold.toml >/etc/ecvol/{name}.toml")
        server.run_command(f"systemctl enable --now ecvold@{name}.service ecvol-scrub@{name}.timer")
        if name == "main":
            server.run_command("ecvol status && ecvol volume create db --size 16MiB && ecvol volume show db")
    server.run_command("echo 'OPTIONS=--all --to /run/ecvol/vault.sock --keep 2' >/etc/ecvol/main.backup")
    server.run_command("systemctl enable --now ecvol-backup@main.timer")
    server.run_command("qemu-io -f raw -c 'write -P 1 0 4M' nbd://127.0.0.1/db")
    run_timer_service(server, "ecvol-backup@main")
    server.run_command("qemu-io -r -f raw -c 'read -P 1 0 4M' nbd://127.0.0.1:10810/db")

    # The machine is off at the time of the next backup, so the timer runs that after the boot.
    server.run_command("qemu-io -f raw -c 'write -P 2 0 1M' nbd://127.0.0.1/db")
    server.run_command("mkdir /etc/systemd/system/ecvol-backup@main.timer.d")
    server.write_file("/etc/systemd/system/ecvol-backup@main.timer.d/delay.conf", "[Timer]\nRandomizedDelaySec=0\n")
    server.run_command("touch --date='2 days ago' /var/lib/systemd/timers/stamp-ecvol-backup@main.timer")
    server.shut_down()
    server.power_on()
    server.wait_for_boot()
    server.wait_for_success("journalctl --boot --unit ecvol-backup@main | grep -E 'Finished|Failed'")
    server.run_command("! systemctl is-failed ecvol-backup@main")
    server.run_command("qemu-io -r -f raw -c 'read -P 2 0 1M' -c 'read -P 1 1M 3M' nbd://127.0.0.1:10810/db")
    run_timer_service(server, "ecvol-scrub@main")
    server.run_command("ecvol --socket /run/ecvol/main.sock events | grep scrub_finished")

    server.run_command("dpkg --purge ecvol && ! systemctl is-active 'ecvol*' && test -f /etc/ecvol/main.toml")


def set_up_pod(servers, host):
    """The steps of "Set up a pod", with `servers[-1]` as the operator's machine."""
    operator = servers[-1]
    run_in_parallel([*servers, host], lambda machine: machine.run_command(
        f"apt-get install --yes ./{'ecvol-agent' if machine is host else 'ecvol'}_*.deb"))
    operator.run_command(
        "(umask 077; echo \"pod:$(od -An -N32 -tx1 /dev/urandom | tr -d ' \\n')\" >/etc/ecvol/disks.psk)")
    operator.run_command("ecvol certificate create-authority /root/authority")
    for machine, role in [(operator, "operator"), (host, "host"), *((server, "server") for server in servers)]:
        address_option = f"--address {machine.address}" if role == "server" else ""
        operator.run_command(f"ecvol certificate issue {machine.name} --role {role} {address_option} "
                             f"--authority /root/authority --output {machine.name}/credentials/{role}")
        operator.copy_files(machine, machine.name, f"credentials/{role}", "/etc/ecvol")
    operator.write_file(FLEET_PATH, CONTROLLER_SETTINGS + "".join(
        f'[servers.{server.name}]\naddress = "{server.address}"\n'
        + "".join(f'drives.{7001 + index} = "{DRIVE_PREFIX}{index}"\n' for index in range(2)) for server in servers))
    operator.run_command(f"ecvol fleet plan --data 3 --parity 2 >>{FLEET_PATH}")
    for server in servers:
        operator.copy_files(server, "/etc/ecvol", "fleet.toml disks.psk", "/etc/ecvol")
    # On a busy machine an emulated drive can miss its timeout for opening, and its unit then starts again.
    run_in_parallel(servers, lambda server: server.wait_for_success(
        server.run_command(f"ecvol fleet configure {server.name}").splitlines()[-1]))
    operator.run_command("ecvol fleet format")
    operator.copy_files(host, "/etc/ecvol", "fleet.toml", "/etc/ecvol")
    host.run_command(f"sed -i 's|^controllers = .*|fleet = \"{FLEET_PATH}\"|' /etc/ecvol/agent.toml")
    host.run_command("chown -R ecvol-agent /etc/ecvol/credentials/host && systemctl enable --now ecvol-agent@default")


def test_pod_survives_a_reboot_a_dead_drive_and_a_power_loss(boot_machines):
    *servers, host = boot_machines(s1=2, s2=2, s3=2, s4=2, s5=2, h1=0)
    set_up_pod(servers, host)
    operator, preferred_server = servers[-1], servers[0]
    operator.wait_for_success(f"{STATUS_COMMAND} | grep -F 's1*'")
    operator.run_command("ecvol fleet volume create db --size 16MiB --timeout 60s")
    uri = read_json(operator, "ecvol fleet volume show db --timeout 60s")["agent_uri"]
    # Each pass reads what the previous one has written, and the first error ends the unit.
    host.write_file("/load", f"""for ((pass = 1; ; ++pass)); do
        qemu-io -f raw -c "read -P $(((pass - 1) % 256)) 0 256k" -c "write -P $((pass % 256)) 0 256k" '{uri}'
        touch /pass
      done""")
    host.run_command("systemd-run --unit load bash -e /load")

    def wait_for_load():
        for _ in range(2):
            host.run_command("rm -f /pass")
            host.wait_for_success("test -f /pass || ! systemctl is-active --quiet load")
        host.run_command("systemctl is-active load || { journalctl --unit load --lines 10; false; }")

    def list_members():
        return [member["address"] for member in read_json(operator, "ecvol --set set0 --timeout 60s status")["members"]]

    wait_for_load()
    members = list_members()
    operator.run_command("ecvol fleet server maintenance s1 --timeout 5m")
    preferred_server.shut_down()
    wait_for_load()
    preferred_server.power_on()
    preferred_server.wait_for_boot()
    operator.run_command("ecvol fleet server maintenance s1 --end --timeout 5m")
    operator.wait_for_success(f"{STATUS_COMMAND} | grep -F 's1*'")
    assert list_members() == members

    servers[1].run_command(f"echo 1 >$(realpath /sys/block/$(basename $(realpath {DRIVE_PREFIX}0))/device)/../remove")
    operator.wait_for_success("ecvol --set set0 --timeout 60s disk list | grep '10.0.0.2:7001 *replaced'")
    operator.wait_for_success(STATUS_COMMAND)
    wait_for_load()

    members = list_members()
    preferred_server.cut_power()
    wait_for_load()
    preferred_server.power_on()
    preferred_server.wait_for_boot()
    operator.wait_for_success(STATUS_COMMAND)
    wait_for_load()
    assert list_members() == members
