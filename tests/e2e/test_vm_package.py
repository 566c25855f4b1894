"""The agent's package under systemd, libvirt and AppArmor, on an emulated VM host. Run through scripts/test-vm."""

import os
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from daemon_support import run_json
from guest import NBD_PROXY_HOST, Guest
from harness import BIN_DIRECTORY, run_program, wait_until

pytestmark = pytest.mark.skipif("ECVOL_HOST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

CONFIGURE_NETWORK = "ip link set eth0 up && ip address add 10.0.2.15/24 dev eth0"
DOMAIN = ("<domain type='qemu'><name>vm1</name><memory unit='MiB'>64</memory><os><type arch='x86_64'>hvm</type></os>"
          "<devices>{}<memballoon model='none'/></devices></domain>")


@pytest.fixture
def boot_host(cluster, work_directory):
    image_directory = Path(os.environ["ECVOL_HOST_IMAGE"])
    run_program("cpack", "-G", "DEB", "--config", BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", work_directory)
    [package] = work_directory.glob("ecvol-agent_*.deb")
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", image_directory / "root.img",
                work_directory / "root.qcow2")
    forward = f"tcp:{NBD_PROXY_HOST}:10809-cmd:socat STDIO TCP:{urlsplit(cluster.uri).netloc}"
    hosts: list[Guest] = []

    def boot_new_host():
        hosts.append(Guest(work_directory / f"host{len(hosts)}", [
            "-accel", "tcg", "-smp", "2", "-m", "2048", "-kernel", f"{image_directory}/vmlinuz",
            "-initrd", f"{image_directory}/initrd.img", "-append", "root=/dev/vda rw console=ttyS0 net.ifnames=0 quiet",
            "-nic", f"user,model=virtio-net-pci,restrict=on,guestfwd={forward}",
            "-drive", f"if=virtio,file={work_directory}/root.qcow2",
            "-drive", f"if=virtio,format=raw,readonly=on,file={package}"]))
        hosts[-1].wait_for_command("boot")
        hosts[-1].run_command(f"{CONFIGURE_NETWORK} && head -c {package.stat().st_size} /dev/vdb >/agent.deb")
        return hosts[-1]

    yield boot_new_host
    for host in hosts:
        host.cut_power()
        print(host.read_console())


def test_confined_guest_runs_through_an_upgrade_and_is_detached_after_a_reboot(cluster, boot_host):
    uri = cluster.create_volume("db", "8MiB")
    definition = DOMAIN.format(run_json(cluster, "volume", "show", "db")["libvirt_xml"].replace("\n", ""))

    def list_attachments():
        return run_json(cluster, "volume", "show", "db")["attachments"]

    def write_value(value):
        host.run_command("virsh qemu-monitor-command vm1 --hmp "
                         f"""'qemu-io -d virtio-disk0/virtio-backend "write -P {value} 1M 1M"'""")
        run_program("qemu-io", "-r", "-f", "raw", "-c", f"read -P {value} 1M 1M", uri)

    host = boot_host()
    host.run_command(f'virsh define /dev/stdin <<<"{definition}"')
    host.run_command(f"dpkg --install /agent.deb && sed -i s/127.0.0.1/{NBD_PROXY_HOST}/ /etc/ecvol/agent.toml")
    host.run_command("systemctl enable --now ecvol-agent@default")
    host.run_command("virsh start vm1")
    # Debian 12's kernel does not check connections to Unix sockets, so only the profile's text shows the rule.
    host.run_command("apparmor_parser --preprocess /etc/apparmor.d/libvirt/libvirt-$(virsh domuuid vm1) | "
                     "grep /run/ecvol-agent/")
    assert "(enforce)" in host.run_command("cat /proc/$(cat /run/libvirt/qemu/vm1.pid)/attr/current")
    write_value(1)
    entries = list_attachments()

    main_process_command = "systemctl show --property MainPID ecvol-agent@default"
    listener = host.run_command(main_process_command)
    host.run_command("dpkg --install /agent.deb")
    assert host.run_command(main_process_command) != listener
    write_value(2)
    host.run_command("systemctl stop ecvol-agent@default.service")
    write_value(3)
    assert list_attachments() == entries

    # The socket starts the listener, and the hook, which libvirtd has found without a restart, removes the marker.
    host.run_command("ecvol-agent expect $(virsh domuuid vm1) && virsh destroy vm1 && virsh start vm1")
    assert "incoming" not in host.run_command("ls /run/ecvol-agent")
    write_value(4)
    host.run_command("sync")
    host.cut_power()
    assert len(list_attachments()) == 1
    host = boot_host()
    wait_until(lambda: not list_attachments(), "the sweep")
    host.run_command("dpkg --purge ecvol-agent && ! grep ecvol /etc/apparmor.d/local/abstractions/libvirt-qemu")
