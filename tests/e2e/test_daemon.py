"""The life cycle of ecvold: configuration, sockets, signals, systemd, hooks, metrics and the standby."""

import http.client
import json
import os
import signal
import socket
import stat

import nbd
import pytest

from daemon_support import fetch_url, list_event_types, run_daemon, run_json, start_configured_cluster
from harness import (BIN_DIRECTORY, MIB, REPOSITORY, run_ecvol, run_program, verify_pattern, wait_until,
                     write_pattern)

ECVOLD = BIN_DIRECTORY / "ecvold"


def test_example_configuration_is_valid_and_can_be_overridden():
    output = run_program(ECVOLD, "--config", REPOSITORY / "packaging/ecvold.toml", "--set", "engine.io_timeout=2500ms",
                         "--listen", "127.0.0.1:1", "--print-config").stdout
    assert 'io_timeout = "2.5s"' in output and 'listen = "127.0.0.1:1"' in output


def test_every_configuration_key_is_documented():
    documentation = (REPOSITORY / "docs/configuration.md").read_text()
    lines = run_program(ECVOLD, "--print-config").stdout.splitlines()
    keys = [line.partition(" = ")[0] for line in lines if " = " in line]
    assert len(keys) > 40
    assert [key for key in keys if f"{key}`" not in documentation] == []


@pytest.mark.parametrize("arguments, expected_status, expected_text", [
    (["--set", "engine.io_timout=1"], 2, "engine.io_timout"),
    (["--set", "engine.max_dirty_bytes=lots"], 2, "lots"),
    (["--config", "missing.toml"], 2, "missing.toml"),
    (["--set", "hook.program=missing-hook"], 2, "missing-hook"),
    (["--set", "tls.psk_file=missing.psk"], 2, "missing.psk"),
    (["--set", "listen=0.0.0.0:0"], 2, "--allow-remote"),
    (["--set", "listen=0.0.0.0:0", "--print-config"], 2, "--allow-remote"),
    (["127.0.0.1:1"], 2, "invalid disk '127.0.0.1:1'"),
    (["--set", "listen=nonsense"], 2, "nonsense"),
])
def test_bad_configuration_is_refused(work_directory, arguments, expected_status, expected_text):
    result = run_program(ECVOLD, "--set", "listen=127.0.0.1:0", "--socket", work_directory / "admin.sock", *arguments,
                         work_directory / "disk", expected_status=expected_status, timeout=30)
    assert expected_text in result.stderr
    assert list(work_directory.iterdir()) == []


def test_admin_socket_is_private_and_only_a_stale_one_is_replaced(work_directory):
    socket_path, disk_path = work_directory / "admin.sock", work_directory / "missing-disk"
    second_command = [ECVOLD, "--listen", "127.0.0.1:0", "--socket", socket_path, disk_path]
    with run_daemon(socket_path, disk_path):
        assert stat.S_IMODE(socket_path.stat().st_mode) & 0o077 == 0
        assert str(socket_path) in run_program(*second_command, expected_status=1, timeout=30).stderr
        assert not json.loads(run_ecvol("--socket", socket_path, "status", "--json").stdout)["is_active"]
    assert socket_path.exists()
    with run_daemon(socket_path, disk_path) as process:
        process.terminate()
        assert process.wait(timeout=60) == 0
    assert not socket_path.exists()
    socket_path.write_text("not a socket")
    run_program(*second_command, expected_status=1, timeout=30)
    assert socket_path.read_text() == "not a socket"


def test_malformed_admin_requests_are_refused(cluster):
    for operation, body, expected_status in [
        ("volume/create", "{", 400),
        ("volume/create", '{"name": "a"}', 400),
        ("volume/create", '{"name": "a", "size_bytes": -4096}', 400),
        ("volume/create", '{"name": "a", "size_bytes": 4096, "sparse": true}', 400),
        ("volume/create", '{"name": ' + "[" * 30000 + "]" * 30000 + "}", 400),
        ("volume/create", " " * 70000, 413),
        ("disk/offline", '{"index": 4294967296}', 400),
        ("volume/explode", "{}", 404),
    ]:
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(cluster.socket)
        connection.request("POST", f"/v1/{operation}", body, {"Content-Type": "application/json"})
        assert connection.getresponse().status == expected_status, body[:80]
        connection.close()
    status = cluster.get_status()
    assert (status["state"], status["volume_count"]) == ("healthy", 0)


def test_sigterm_drains_and_notifies_systemd(cluster, work_directory):
    write_pattern(cluster.create_volume("db", "8MiB"), 5)
    cluster.run_verb("kill", "controller0")
    addresses = [disk["uri"] for disk in cluster.disks[:6]]
    socket_path, notify_path = work_directory / "admin.sock", work_directory / "notify.sock"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(notify_path))
        manager.settimeout(60)

        def receive_until(expected_line):
            while expected_line not in manager.recv(4096).decode().splitlines():
                pass

        with run_daemon(socket_path, *addresses, NOTIFY_SOCKET=str(notify_path), WATCHDOG_USEC="10000000") as process:
            receive_until("READY=1")
            receive_until("WATCHDOG=1")
            volume = json.loads(run_ecvol("--socket", socket_path, "volume", "show", "db", "--json").stdout)
            client = nbd.NBD()
            client.connect_uri(volume["uri"])
            client.pwrite(b"\6" * 4096, 0)
            process.terminate()
            receive_until("STOPPING=1")
            manager.close()
            assert process.wait(timeout=60) == 0
    assert json.loads(run_ecvol("examine", addresses[0], "--json").stdout)["is_stopped_cleanly"]
    run_ecvol("check", *addresses)
    cluster.run_verb("up")
    verify_pattern(f"{cluster.uri}/db", 6, 4096)


def write_hook(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)


def test_hook_runs_at_the_start_and_for_each_change(start_cluster, work_directory):
    hook_path, output_path = work_directory / "my hook", work_directory / "hook.txt"
    write_hook(hook_path, f'echo "$ECVOL_STATE $ECVOL_SEVERITY $ECVOL_TOLERATED_FAILURE_COUNT" >> {output_path}')
    output_path.touch()
    cluster = start_cluster(f"--controller-argument=--set=hook.program={hook_path}")

    def wait_for_line(expected_line):
        wait_until(lambda: output_path.read_text().splitlines()[-1:] == [expected_line], expected_line)

    wait_for_line("healthy info 2")
    for index, expected_line in enumerate(["degraded warning 1", "degraded critical 0", "unavailable critical 0"]):
        cluster.run_verb("kill", f"disk{index}")
        wait_for_line(expected_line)
    cluster.run_verb("up")
    wait_for_line("healthy info 2")


@pytest.mark.parametrize("body, expected_text", [("exit 7", "exited with status 7"), ("sleep 600", "was killed")])
def test_failing_hook_is_reported(work_directory, body, expected_text):
    hook_path, socket_path = work_directory / "hook", work_directory / "admin.sock"
    write_hook(hook_path, body)
    with run_daemon(socket_path, f"--set=hook.program={hook_path}", "--set=hook.timeout=2s", work_directory / "disk"):
        wait_until(lambda: expected_text in run_ecvol("--socket", socket_path, "events").stdout, "hook_failed")


def test_reload_applies_valid_changes_and_keeps_the_old_ones_otherwise(start_cluster, work_directory):
    path = work_directory / "ecvold.toml"
    cluster = start_configured_cluster(start_cluster, path, "")
    path.write_text("pacer.latency_goal = '3ms'\nengine.io_timeout = 9")
    os.kill(cluster.controllers[0]["process_id"], signal.SIGHUP)
    wait_until(lambda: cluster.get_status()["pacer"]["latency_goal_seconds"] == 0.003, "the new latency goal")
    assert "need a restart: engine.io_timeout" in cluster.run_admin("reload").stdout
    path.write_text("pacer.latency_goal = '5ms'\ntypo = 1")
    assert f"{path}:2: unknown key 'typo'" in cluster.run_admin("reload", expected_status=1).stderr
    assert run_json(cluster, "rebuild", "set")["latency_goal_seconds"] == 0.003
    assert "reload_failed" in list_event_types(cluster)
    assert "ecvol_configuration_loaded 0\n" in fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]


def test_monitoring_listener_reports_the_set_and_accepts_no_change(cluster):
    url = cluster.controllers[0]["http_url"]
    write_pattern(cluster.create_volume("db", "8MiB"), 1)
    cluster.run_verb("kill", "disk2")
    cluster.wait_for_state("degraded")
    samples = dict(line.rsplit(" ", 1) for line in fetch_url(url, "/metrics")[1].splitlines() if line[0] != "#")
    assert samples['ecvol_member_state{index="2",state="absent"}'] == "1"
    assert samples["ecvol_set_tolerated_failures"] == "1"
    assert int(samples['ecvol_request_duration_seconds_count{operation="write"}']) > 0
    assert fetch_url(url, "/active") == (200, "degraded\n")
    assert fetch_url(url, "/v1/rebuild/pause", "POST")[0] == 404


def test_standby_raises_no_alarm_during_frequent_checkpoints(start_cluster):
    cluster = start_cluster("--standby")
    write_pattern(cluster.create_volume("db", "128MiB"), 1, 128 * MIB)
    cluster.run_verb("kill", "disk3")
    cluster.run_admin("rebuild", "set", "--cap", "16MiB")
    cluster.run_admin("disk", "replace", 3, cluster.disks[6]["uri"])
    cluster.run_admin("rebuild", "wait")
    cluster.select_controller(1)
    assert [event for event in run_json(cluster, "events") if event["severity"] == "critical"] == []


def test_standby_refuses_clients_and_deposed_controller_closes_them(start_cluster):
    cluster = start_cluster("--standby")
    first, second = cluster.controllers
    write_pattern(cluster.create_volume("db", "8MiB"), 8)
    assert [fetch_url(node["http_url"], "/active")[0] for node in (first, second)] == [200, 503]
    run_ecvol("--socket", second["socket"], "health", expected_status=3)
    assert "standby" in run_ecvol("--socket", second["socket"], "volume", "list", expected_status=1).stderr
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(f"{second['uri']}/db")

    idle_client = nbd.NBD()
    idle_client.connect_uri(f"{first['uri']}/db")
    cluster.run_verb("pause", "controller0")
    wait_until(lambda: fetch_url(second["http_url"], "/active")[0] == 200, "the takeover")
    cluster.run_verb("resume", "controller0")
    with socket.socket(fileno=os.dup(idle_client.aio_get_fd())) as connection:
        connection.settimeout(60)
        assert connection.recv(1) == b""
    cluster.wait_for_state("standby")
    assert fetch_url(first["http_url"], "/active")[0] == 503
    verify_pattern(f"{second['uri']}/db", 8)
