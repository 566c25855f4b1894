"""The commands of ecvol: results, text, exit statuses and bad input."""

import http.server
import json
import re
import shlex
import socketserver
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from client_support import get_block_device
from daemon_support import list_event_types, run_json
from harness import (BIN_DIRECTORY, MIB, find_free_port, run_ecvol, run_program, verify_pattern, wait_until,
                     write_pattern)


def list_leaf_commands(path=()):
    text = run_ecvol(*path, "--help").stdout
    names = re.findall(r"^  ([a-z][a-z-]*) ", text.partition("Subcommands:")[2].partition("Example")[0], re.MULTILINE)
    return [leaf for name in names for leaf in list_leaf_commands((*path, name))] or [(path, text)]


def test_every_command_has_json_timeout_and_example():
    commands = list_leaf_commands()
    assert len(commands) > 25
    for path, text in commands:
        assert "--json" in text and "--timeout" in text, path
        assert " ".join(("ecvol", *path)) in text.partition("Example:")[2], path


@pytest.mark.parametrize("arguments, expected_text", [
    (["volume", "create", "a", "--size", "4 parsecs"], "4 parsecs"),
    (["volume", "create", "a"], "--size"),
    (["volume", "set", "a", "--max-iops", "5k"], "'5k' is not a non-negative integer"),
    (["disk", "offline", "three"], "three"),
    (["disk", "offline", "4294967296"], "4294967296"),
    (["rebuild", "wait", "--timeout", "soon"], "soon"),
    (["bad-block", "resolve", "a", "0", "--use", "best"], "best"),
    (["statsu"], "statsu"),
    (["volume", "craete"], "craete"),
    (["fleet", "status"], "ENDPOINT"),
])
def test_usage_error_exits_with_2_and_names_the_value(work_directory, arguments, expected_text):
    assert expected_text in run_ecvol("--socket", work_directory / "none", *arguments, expected_status=2).stderr


def test_missing_controller_is_an_error_and_unknown_health(work_directory):
    socket_path = work_directory / "none"
    result = run_ecvol("status", "--socket", socket_path, "--json", expected_status=1)
    assert str(socket_path) in result.stderr and json.loads(result.stdout)["error"]["code"] == "UNAVAILABLE"
    run_ecvol("--socket", socket_path, "health", expected_status=3)


@pytest.mark.parametrize("arguments, expected_status", [(["status"], 1), (["health"], 3), (["volume", "show", "a"], 1)])
def test_answer_of_another_version_is_named(work_directory, arguments, expected_status):
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_answer(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 20\r\n\r\n{"state": "healthy"}')

        do_GET = do_POST = send_answer

    with socketserver.UnixStreamServer(str(work_directory / "admin.sock"), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        result = run_ecvol("--socket", work_directory / "admin.sock", *arguments, expected_status=expected_status)
    assert "another version" in result.stderr


def test_bash_completion_offers_subcommands_and_visible_options():
    def complete_line(*words):
        script = (f"{run_ecvol('completion', 'bash').stdout}\nCOMP_WORDS=({shlex.join(words)})\n"
                  f'COMP_CWORD={len(words) - 1}; _ecvol; echo "${{COMPREPLY[@]}}"')
        return run_program("bash", "-c", script).stdout.split()

    assert complete_line("ecvol", "--socket", "s", "disk", "re") == ["replace", "remove-spare"]
    assert complete_line("ecvol", "disk", "replace", "3", "--a") == ["--accept-data-loss"]
    assert complete_line("ecvol", "format", "--s") == []


def test_volume_life_cycle(cluster):
    free_bytes = cluster.get_status()["free_bytes"]
    uri = cluster.create_volume("db", "16 mib")
    write_pattern(uri, 7)
    cluster.run_admin("volume", "resize", "db", "--size", "32M")
    volumes = run_json(cluster, "volume", "list")
    assert [(volume["name"], volume["size_bytes"]) for volume in volumes] == [("db", 32 * MIB)]
    client = nbd.NBD()
    client.connect_uri(uri)
    volume = run_json(cluster, "volume", "show", "db", "--label", "vm1")
    assert volume["uri"] == f"{uri}@{volume['identity']}+vm1" and len(volume["connections"]) == 1
    assert "db" in cluster.run_admin("volume", "delete", "db", expected_status=1).stderr
    client.shutdown()
    wait_until(lambda: run_json(cluster, "volume", "list")[0]["open_count"] == 0, "the volume to be closed")
    verify_pattern(uri, 7)
    cluster.run_admin("volume", "delete", "db")
    wait_until(lambda: cluster.get_status()["free_bytes"] == free_bytes, "the capacity to be free")


def test_printed_qemu_settings_open_the_volume(cluster, agent):
    write_pattern(cluster.create_volume("db", "8MiB"), 9)
    volume = run_json(cluster, "volume", "show", "db", "--agent-socket", agent.socket)
    verify_pattern(volume["agent_uri"], 9)
    assert f"<host transport='unix' socket='{agent.socket}'/>" in volume["libvirt_xml"]
    block_device = get_block_device(volume)
    assert "reconnect-delay=" in block_device
    run_program("qemu-io", "--image-opts", block_device, "-c", "read -P 9 0 1M")


def test_rejected_requests_name_the_value_and_change_nothing(cluster):
    cluster.create_volume("db", "8MiB")
    before = cluster.get_status()
    unused_address = f"nbd://127.0.0.1:{find_free_port()}"
    for arguments, expected_text in [
        (["volume", "create", "db", "--size", "4MiB"], "db"),
        (["volume", "create", "a/b", "--size", "4MiB"], "a/b"),
        (["volume", "create", "a\nb", "--size", "4MiB"], r"a\nb"),
        (["volume", "create", "odd", "--size", "5000"], "5000"),
        (["volume", "create", "huge", "--size", "1TiB"], "1099511627776"),
        (["volume", "resize", "db", "--size", "4MiB"], "db"),
        (["volume", "show", "missing"], "missing"),
        (["volume", "delete", "missing"], "missing"),
        (["disk", "offline", "77"], "77"),
        (["disk", "replace", "77", cluster.disks[6]["uri"]], "77"),
        (["disk", "replace", "0", cluster.disks[1]["uri"], "--force"], cluster.disks[1]["uri"]),
        (["disk", "replace", "0", "nonsense"], "nonsense"),
        (["disk", "add-spare", unused_address], unused_address.removeprefix("nbd://")),
        (["disk", "remove-spare", cluster.disks[6]["uri"]], cluster.disks[6]["uri"]),
        (["bad-block", "resolve", "db", "8192", "--use", "stored"], "8192"),
        (["rebuild", "set", "--latency-goal", "0"], "latency goal"),
    ]:
        assert expected_text in cluster.run_admin(*arguments, expected_status=1).stderr, arguments
    after = cluster.get_status()
    for field in ("state", "free_bytes", "volume_count", "spare_addresses", "pacer"):
        assert after[field] == before[field]


def test_status_and_health_guide_through_a_replacement(cluster):
    uri = cluster.create_volume("db", "128MiB")
    write_pattern(uri, 3, 128 * MIB)
    cluster.run_admin("health")
    cluster.run_verb("kill", "disk3")
    cluster.wait_for_state("degraded")
    assert run_json(cluster, "health", expected_status=1)["code"] == "MEMBER_DOWN"
    text = cluster.run_admin("status").stdout
    assert f"ecvol --socket {cluster.socket} disk replace 3 NEW_DISK" in text and "tolerates 1 more" in text

    cluster.run_admin("rebuild", "set", "--cap", "512KiB")
    cluster.run_admin("disk", "replace", 3, cluster.disks[6]["uri"])
    wait_until(lambda: "limited by the cap of 524.3 kB/s" in cluster.run_admin("status").stdout, "the rate's limit")
    cluster.run_admin("rebuild", "pause")
    assert run_json(cluster, "health", expected_status=1)["code"] == "REBUILD_PAUSED"
    assert "member 3 is rebuilding" in cluster.run_admin("rebuild", "wait", "--timeout", 0.2, expected_status=1).stderr
    cluster.run_admin("rebuild", "resume")
    assert run_json(cluster, "rebuild", "set", "--cap", 0)["max_bytes_per_second"] == 0
    cluster.run_admin("rebuild", "wait")
    assert cluster.get_status()["members"][3]["state"] == "in_sync"
    cluster.wait_for_state("healthy")
    assert {"daemon_started", "health_changed", "admin_request"} <= set(list_event_types(cluster))
    verify_pattern(uri, 3, 128 * MIB)


def test_offline_online_spares_and_scrub(cluster):
    uri = cluster.create_volume("db", "8MiB")
    cluster.run_admin("disk", "offline", 1)
    assert run_json(cluster, "health", expected_status=1)["command_arguments"] == "disk online 1"
    write_pattern(uri, 4)
    cluster.run_admin("disk", "online", 1)
    cluster.wait_for_state("healthy")
    spare = cluster.disks[6]["uri"]
    cluster.run_admin("disk", "add-spare", spare)
    assert cluster.get_status()["spare_addresses"] == [spare]
    cluster.run_admin("disk", "remove-spare", spare)
    assert cluster.get_status()["spare_addresses"] == []
    scrub = run_json(cluster, "scrub", "start", "--wait")
    assert (scrub["completed_count"], scrub["corrupt_row_count"]) == (1, 0)
    assert run_json(cluster, "bad-block", "list") == []


def test_status_answers_while_other_requests_block(start_cluster):
    cluster = start_cluster("--controller-argument=--set=engine.io_timeout=10m")
    for index in range(3):
        cluster.run_verb("pause", f"disk{index}")
    with ThreadPoolExecutor(24) as pool:
        creations = [pool.submit(cluster.create_volume, f"v{index}", "1MiB") for index in range(24)]
        cluster.wait_for_state("unavailable")
        cluster.run_admin("health", expected_status=2)
        for index in range(3):
            cluster.run_verb("resume", f"disk{index}")
    created_names = {f"v{index}" for index, creation in enumerate(creations) if not creation.exception()}
    assert created_names <= {volume["name"] for volume in run_json(cluster, "volume", "list")}


def test_timeout_ends_a_request_to_a_paused_controller(cluster):
    cluster.run_verb("pause", "controller0")
    assert "did not answer within 0.3 s" in cluster.run_admin("status", "--timeout", "300ms", expected_status=1).stderr
    cluster.run_admin("health", "--timeout", "300ms", expected_status=3)


def test_watch_prints_json_lines_and_ends_with_its_reader(cluster):
    command = [BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "status", "--watch", "--json", "--interval", "10ms"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        assert [json.loads(process.stdout.readline())["state"] for _ in range(3)] == ["healthy"] * 3
        process.stdout.close()
        assert process.wait(timeout=30) == 1


def test_fleet_status_combines_sockets_urls_and_unreachable_controllers(start_cluster, work_directory):
    first, second = start_cluster("--standby"), start_cluster()
    list_path = work_directory / "fleet.txt"
    standby_socket, url = first.controllers[1]["socket"], second.controllers[0]["http_url"]
    list_path.write_text(f"\ufeff# sets\r\n{standby_socket}  # rack 2\r\n\r\n {url}/\r\n")
    arguments = ["fleet", "status", first.socket, "--file", list_path]
    wait_until(lambda: run_ecvol(*arguments, expected_status=None).returncode == 0, "a healthy fleet")
    run_ecvol("fleet", "status", standby_socket, expected_status=1)
    second.run_verb("kill", "disk0")
    second.wait_for_state("degraded")
    result = run_ecvol("fleet", "status", "--json", first.socket, work_directory / "none", "--file", list_path,
                       expected_status=1)
    assert [entry["state"] for entry in json.loads(result.stdout)] == ["healthy", "unknown", "standby", "degraded"]


def test_format_waits_for_starting_disks_and_refuses_a_second_time(work_directory):
    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(3)]
    uris = [f"nbd://{address}" for address in addresses]
    arguments = ["format", "--data", "2", "--parity", "1", *uris]
    formatting = subprocess.Popen([BIN_DIRECTORY / "ecvol", *arguments, "--json"], stdout=subprocess.PIPE)
    disks = [subprocess.Popen([BIN_DIRECTORY / "ecvol-disk", "--file", work_directory / f"disk{index}", "--size",
                               "256MiB", "--listen", address]) for index, address in enumerate(addresses)]
    try:
        set_uuid = json.loads(formatting.communicate(timeout=60)[0])["set_uuid"]
        assert uris[0] in run_ecvol(*arguments, expected_status=1).stderr
        run_ecvol("format", "--force", "--data", 2, "--parity", 1, uris[0], uris[0], uris[1], expected_status=1)
        run_ecvol("format", "--force", *uris, expected_status=1)
        description = json.loads(run_ecvol("examine", uris[2], "--json").stdout)
        assert (description["member_index"], description["set"]["set_uuid"]) == (2, set_uuid)
        assert json.loads(run_ecvol("check", "--json", *uris).stdout)["mismatched_row_count"] == 0
    finally:
        for process in [formatting, *disks]:
            process.kill()
            process.wait()
