"""Which clients reach a volume, its stored settings, and its statistics."""

import json
import shlex
import shutil
import socket
import subprocess
from contextlib import ExitStack

import nbd
import pytest

from client_support import QemuClient, attach_manually, get_block_device, restart_controller, show_volume
from daemon_support import fetch_url, list_event_types, run_json, start_configured_cluster
from harness import MIB, run_program, verify_pattern, wait_until, write_pattern
from raw_client import RawClient

DEVICE_PATH = "/machine/peripheral-anon/device[0]/virtio-backend"
GUEST_UUID = "00000000-0000-0000-0000-000000000abc"


@pytest.fixture
def start_qemu(cluster, work_directory):
    with ExitStack() as stack:
        def start_client(block_device=None):
            """Without `block_device`, it uses the printed settings of a manual attachment."""
            if block_device is None:
                attach_manually(cluster)
                block_device = get_block_device(show_volume(cluster, "--label", "vm1"))
            client = QemuClient(block_device, work_directory / f"qemu{len(list(work_directory.iterdir()))}.txt")
            stack.callback(client.process.kill)
            return client

        yield start_client


@pytest.fixture
def cluster(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", "volume.db.single_writer = true")
    cluster.create_volume("db", "8MiB")
    return cluster


def test_idle_client_never_reaches_a_new_volume_of_the_same_name(cluster, start_qemu):
    block_device = get_block_device(show_volume(cluster, "--label", "vm1")).replace("+vm1", "")
    client = start_qemu(block_device=block_device.replace("reconnect-delay=120", "reconnect-delay=1"))
    restart_controller(cluster)
    cluster.run_admin("volume", "delete", "db")
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 7, MIB)
    assert not client.write_value(1)
    assert not client.is_successful("read 0 4k")
    verify_pattern(uri, 7, MIB)
    assert "client_refused" in list_event_types(cluster)


def start_plain_name_qemu(cluster, start_qemu):
    """The export name is the one that 1.0.0 prints."""
    port = cluster.uri.rpartition(":")[2]
    host = cluster.uri.removeprefix("nbd://").rpartition(":")[0]
    client = start_qemu(block_device=f"driver=nbd,server.type=inet,server.host={host},server.port={port},export=db,"
                        "reconnect-delay=1")
    # The holder is recorded before any later change of a volume.
    cluster.create_volume("other", "4MiB")
    return client


@pytest.mark.parametrize("has_other_program", [False, True])
@pytest.mark.parametrize("command", [("delete", "db"), ("rename", "db", "db-old")], ids=["delete", "rename"])
def test_idle_client_of_the_plain_name_never_reaches_a_new_volume(cluster, start_qemu, command, has_other_program):
    client = start_plain_name_qemu(cluster, start_qemu)
    restart_controller(cluster)
    if has_other_program:
        run_program("nbdinfo", f"{cluster.uri}/db")
        write_pattern(f"{cluster.uri}/db", 7, MIB)
    cluster.run_admin("volume", *command)
    restart_controller(cluster)
    plain_uri = cluster.create_volume("db", "8MiB")
    assert not client.write_value(1)
    assert not client.is_successful("read 0 4k")
    volume = show_volume(cluster)
    verify_pattern(volume["uri"], 0, MIB)
    assert "volume readmit db" in run_program("qemu-img", "info", plain_uri, expected_status=1).stderr
    client.process.kill()
    client.process.wait()
    cluster.run_admin("volume", "readmit", "db", "--client", *volume["former_name_holders"])
    restart_controller(cluster)
    write_pattern(plain_uri, 7, MIB)


@pytest.mark.parametrize("ending", ["quit", "kill"])
def test_plain_name_is_reusable_after_its_client_has_ended(cluster, start_qemu, ending):
    client = start_plain_name_qemu(cluster, start_qemu)
    assert client.write_value(1)
    client.quit() if ending == "quit" else client.process.kill()
    for value in range(2, 12):
        cluster.run_admin("volume", "delete", "db")
        write_pattern(cluster.create_volume("db", "8MiB"), value, MIB)


def test_writer_reconnects_after_a_restart_and_after_an_unnoticed_loss(cluster, start_qemu):
    client = start_qemu()
    assert client.write_value(1)
    restart_controller(cluster)
    assert client.write_value(2)
    client.process.kill()
    assert start_qemu(block_device=client.block_device).write_value(3)


def run_monitor_command(socket_path, command):
    with socket.socket(socket.AF_UNIX) as monitor:
        wait_until(lambda: monitor.connect_ex(str(socket_path)) == 0, "QEMU's monitor")
        monitor.sendall(b'{"execute": "qmp_capabilities"}' + json.dumps(
            {"execute": "human-monitor-command", "arguments": {"command-line": command}, "id": 1}).encode())
        return next(reply["return"] for reply in map(json.loads, monitor.makefile()) if "id" in reply)


@pytest.mark.skipif(not shutil.which("qemu-system-x86_64"), reason="needs qemu-system-x86")
@pytest.mark.parametrize("is_idle_after_restart", [False, True])
def test_virtual_machine_migrates_with_the_printed_settings(cluster, work_directory, start_agent,
                                                            is_idle_after_restart):
    agents = [start_agent(cluster) for _ in range(2)]
    with ExitStack() as stack:
        def start_machine(index, *arguments):
            settings = show_volume(cluster, "--agent-socket", agents[index % 2].socket)["qemu_arguments"]
            process = stack.enter_context(subprocess.Popen(
                ["qemu-system-x86_64", "-accel", "tcg", "-m", "16", "-nodefaults", "-display", "none", "-qmp",
                 f"unix:{work_directory}/qmp{index},server,nowait", "-uuid", GUEST_UUID,
                 *shlex.split(settings.replace("\\\n", "")), *arguments]))
            stack.callback(process.kill)
            return process

        def write_value(index):
            monitor_path = work_directory / f"qmp{index}"
            wait_until(lambda: "running" in run_monitor_command(monitor_path, "info status"), "a running machine")
            run_monitor_command(monitor_path, f'qemu-io -d {DEVICE_PATH} "write -P {index + 1} 0 4k"')
            # QEMU would reconnect to flush an unflushed write when it migrates.
            run_monitor_command(monitor_path, f'qemu-io -d {DEVICE_PATH} flush')
            verify_pattern(f"{cluster.uri}/db", index + 1, 4096)

        source = start_machine(0)
        write_value(0)
        if is_idle_after_restart:
            restart_controller(cluster)
        for index in (1, 2):
            address = f"unix:{work_directory}/migration{index}"
            agents[index % 2].expect_guest(GUEST_UUID)
            destination = start_machine(index, "-incoming", address)
            run_monitor_command(work_directory / f"qmp{index}", "info status")
            run_monitor_command(work_directory / f"qmp{index - 1}", f"migrate -d {address}")
            write_value(index)
            assert [entry["state"] for entry in show_volume(cluster)["attachments"]] == ["revoked", "active"]
            assert show_volume(cluster)["hosts"] == [f"host{1 + index % 2}"]
            source.terminate()
            source.wait(timeout=60)
            wait_until(lambda: len(show_volume(cluster)["attachments"]) == 1, "the detach of the source")
            source = destination


def test_eviction_discards_a_write_that_waits_for_the_rate_limit(cluster):
    cluster.run_admin("volume", "set", "db", "--max-bandwidth", "1B/s")
    client = RawClient(f"{cluster.uri}/db")
    client.write_range(0, b"\1" * 4096)
    client.send_write(0, b"\2" * 4096)
    cluster.run_admin("volume", "evict", "db")
    cluster.run_admin("volume", "set", "db", "--reset")
    verify_pattern(f"{cluster.uri}/db", 1, 4096)


def test_stored_settings_apply_at_once_and_survive_a_takeover(start_cluster):
    cluster = start_cluster("--standby")
    cluster.run_admin("volume", "create", "db", "--size", "8MiB", "--max-iops", 500, "--single-writer")
    client = nbd.NBD()
    client.connect_uri(f"{cluster.uri}/db")
    client.pwrite(bytes(4096), 0)
    cluster.run_admin("volume", "set", "db", "--read-only", "--max-bandwidth", "40MB", "--identities", "alice")
    with pytest.raises(nbd.Error):
        client.pwrite(bytes(4096), 0)
    cluster.run_verb("kill", "controller0")
    cluster.select_controller(1)
    cluster.wait_for_state("healthy")
    keys = ["max_iops", "max_bytes_per_second", "is_read_only", "is_single_writer", "identities"]
    assert [show_volume(cluster)[key] for key in keys] == [
        500, 40_000_000, True, True, [{"name": "alice", "is_read_only": True}]]
    run_program("nbdinfo", "--is", "read-only", f"{cluster.uri}/db")
    cluster.run_admin("volume", "set", "db", "--reset", "--no-single-writer")
    assert [show_volume(cluster)[key] for key in keys] == [0, 0, False, False, []]


def test_metrics_and_top_name_the_busy_and_throttled_volume(cluster):
    uri = cluster.create_volume("web", "8MiB")
    cluster.run_admin("volume", "set", "web", "--max-iops", 200)
    run_program("qemu-io", "-f", "raw", "-c", "write 0 8k", "-c", "write -z -n 0 1M", "-c", "read 0 4k", uri)
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1].splitlines()
    assert {'ecvol_volume_bytes_total{volume="web",operation="write"} 8192',
            'ecvol_volume_requests_total{volume="web",operation="zero"} 1',
            'ecvol_volume_request_duration_seconds_count{volume="web",operation="read"} 1'} <= set(metrics)

    with subprocess.Popen(["qemu-img", "bench", "-f", "raw", "-c", "1000000", "-d", "8", uri]) as load:
        try:
            wait_until(lambda: run_json(cluster, "volume", "top", "-n", 1, "--interval", "100ms")[0]["read_iops"],
                       "the load")
            busiest = run_json(cluster, "volume", "top", "-n", 1)[0]
            rows = cluster.run_admin("volume", "top", "-n", 1, "--interval", "200ms").stdout.split("\n")
        finally:
            load.kill()
    assert busiest["name"] == "web" and 0 < busiest["read_iops"] < 300 and busiest["limited_fraction"] > 0
    assert busiest["read_bytes_per_second"] == pytest.approx(4096 * busiest["read_iops"])
    assert {row.split()[0] for row in rows[:3]} == {"NAME", "web", "db"}


def test_handshake_offers_fast_zero_and_block_sizes(cluster):
    client = nbd.NBD()
    client.connect_uri(f"{cluster.uri}/db")
    client.pwrite(b"\1" * 8192, 0)
    client.zero(4096, 0, nbd.CMD_FLAG_FAST_ZERO)
    assert client.pread(8192, 0) == bytes(4096) + b"\1" * 4096
    assert [client.get_block_size(kind) for kind in (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)] == [
        1, 4096, 32 * MIB]
    assert '"physical_block_size":4096' in show_volume(cluster)["qemu_arguments"]


@pytest.mark.skipif(not shutil.which("qemu-system-x86_64"), reason="needs qemu-system-x86")
@pytest.mark.parametrize("has_outage", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QEMU 7.2 closes a qcow2 image whose header it cannot read again"))])
def test_qcow2_image_is_usable_after_a_failed_migration(cluster, work_directory, has_outage):
    uri = cluster.create_volume("image", "16MiB")
    run_program("qemu-img", "create", "-f", "qcow2", work_directory / "empty.qcow2", "8M")
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", work_directory / "empty.qcow2", uri)
    monitor_path = work_directory / "qmp"
    disk_names = [f"disk{index}" for index in range(3 if has_outage else 0)]
    with subprocess.Popen(["qemu-system-x86_64", "-accel", "tcg", "-m", "16", "-nodefaults", "-display", "none", "-qmp",
                           f"unix:{monitor_path},server,nowait", "-drive",
                           f"if=virtio,id=image,format=qcow2,file={uri}"]) as process:
        try:
            run_monitor_command(monitor_path, "migrate exec:cat>/dev/null")
            wait_until(lambda: "postmigrate" in run_monitor_command(monitor_path, "info status"), "the migration")
            for name in disk_names:
                cluster.run_verb("kill", name)
            cluster.wait_for_state("unavailable" if has_outage else "healthy")
            # libvirt resumes the source like this when the destination has failed.
            run_monitor_command(monitor_path, "cont")
            for name in disk_names:
                cluster.run_verb("restart", name)
            cluster.wait_for_state("healthy")
            run_monitor_command(monitor_path, "cont")
            block_status = run_monitor_command(monitor_path, "info block")
        finally:
            process.kill()
    assert "(qcow2)" in block_status
