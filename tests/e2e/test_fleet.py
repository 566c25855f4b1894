"""`ecvol fleet`, and agents that use a fleet's file."""

import json
import os
import random
import secrets
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from agent import NbdError
from daemon_support import run_daemon
from fleet_support import Pod
from harness import BIN_DIRECTORY, run_ecvol, run_program, verify_pattern, wait_until, write_pattern


@pytest.fixture
def pod(start_cluster):
    return Pod(start_cluster, 3, 2, data=2, parity=1)


def list_placements(pod, **keywords):
    return {volume["name"]: volume["set"] for volume in pod.read_json("volume", "list", **keywords)["volumes"]}


def read_export_name(pod, name):
    return f"{name}@{pod.read_json('volume', 'show', name)['identity']}"


def test_volumes_are_placed_found_and_changed_in_any_set(pod, start_agent):
    for name, size in (("large", "32MiB"), ("a", "8MiB"), ("b", "8MiB")):
        pod.run_fleet("volume", "create", name, "--size", size)
    assert list_placements(pod) == {"large": "set0", "a": "set1", "b": "set1"}
    assert "in set set0" in pod.run_fleet("volume", "create", "large", "--size", "8MiB", expected_status=1).stderr
    assert "has room" in pod.run_fleet("volume", "create", "c", "--size", "1TiB", expected_status=1).stderr
    assert pod.run_fleet("volume", "find", "a").stdout == "set1\n"
    pod.run_fleet("volume", "resize", "b", "--size", "16MiB")
    lines = pod.run_fleet("volume", "list", "--sort", "size").stdout.splitlines()
    assert [line.split()[:2] for line in lines] == [["NAME", "SET"], ["large", "set0"], ["b", "set1"], ["a", "set1"]]
    assert "already exists" in pod.run_fleet("volume", "rename", "b", "large", expected_status=1).stderr
    pod.run_fleet("volume", "delete", "b")

    agent = start_agent(None, "--fleet", pod.path)
    for value, name in enumerate(("large", "a"), 1):
        write_pattern(agent.get_uri(name), value)
    for value, index, name in ((1, 0, "large"), (2, 2, "a")):
        verify_pattern(f"{pod.cluster.controllers[index]['uri']}/{name}", value)
    exports = json.loads(run_program("nbdinfo", "--list", "--json", agent.get_uri("")).stdout)["exports"]
    assert sorted(export["export-name"] for export in exports) == ["a", "large"]
    assert "no set has" in run_program("qemu-img", "info", agent.get_uri("b"), expected_status=1).stderr
    assert pod.count_log_lines("client_refused") == 0
    wait_until(lambda: pod.list_sets()[0]["recent_writes_per_second"] > 0, "the average of the writes")


def test_set_that_is_down_is_named_and_the_others_serve(pod, start_agent, start_client):
    for index, name in enumerate(("a", "b")):
        pod.run_fleet("volume", "create", name, "--size", "8MiB", "--set", f"set{index}")
    export_name = read_export_name(pod, "b")
    pod.apply_to_controllers("pause", "set0")
    wait_until(lambda: list_placements(pod, timeout="1.5s", expected_status=1) == {"b": "set1"}, "the other set's list")
    assert "set set0 is down" in pod.run_fleet("volume", "list", timeout="100ms", expected_status=1).stderr
    pod.apply_to_controllers("kill", "set0")
    assert "--ignore-down-sets" in pod.run_fleet("volume", "create", "a", "--size", "8MiB", timeout="100ms",
                                                 expected_status=1).stderr
    start_client(start_agent(None, "--fleet", pod.path).get_uri(export_name)).write_value(1)


def test_name_is_not_resolved_while_a_set_that_may_have_it_is_down(pod, start_agent):
    for set_name in ("set0", "set1"):
        pod.run_command("--set", set_name, "volume", "create", "db", "--size", "8MiB")
    uri = start_agent(None, "--fleet", pod.path).get_uri("db")
    pod.apply_to_controllers("pause", "set0")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_program, "qemu-img", "info", uri, expected_status=1)
        pod.run_fleet("volume", "delete", "db", timeout="2s", expected_status=1)
        pod.apply_to_controllers("resume", "set0")
        assert "set0 and set1" in result.result().stderr


@pytest.mark.parametrize("arguments", [("rename", "db", "old"), ("delete", "db")])
def test_client_of_a_name_reaches_no_later_volume_in_another_set(pod, start_agent, start_client, arguments):
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set0")
    agent = start_agent(None, "--fleet", pod.path)
    client = start_client(agent.get_uri("db"))
    client.write_value(1)
    os.kill(agent.list_workers()[client.process.pid], signal.SIGKILL)
    pod.run_fleet("volume", "evict", "db")
    pod.run_fleet("volume", *arguments)
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set1")
    wait_until(lambda: client.process.pid not in agent.list_workers(), "the end of the worker")
    with pytest.raises(NbdError):
        client.connect(agent.get_uri("db"))
    assert "earlier volume named db" in agent.log_path.read_text()
    assert start_client(agent.get_uri("db")).read_values() == [0]


def test_pending_detach_in_a_set_that_is_down_delays_no_other_set(pod, start_agent, start_client):
    for index, name in enumerate(("a", "b")):
        pod.run_fleet("volume", "create", name, "--size", "8MiB", "--set", f"set{index}")

    def count_attachments(name, set_name):
        return len(pod.read_json("volume", "show", name, "--set", set_name)["attachments"])

    agent = start_agent(None, "--fleet", pod.path)
    client = start_client(agent.get_uri("a"))
    uri = agent.get_uri(read_export_name(pod, "b"))
    pod.apply_to_controllers("kill", "set0")
    client.disconnect()
    client.connect(uri).write_value(1)
    client.disconnect()
    wait_until(lambda: count_attachments("b", "set1") == 0, "the detach in set1")
    pod.apply_to_controllers("restart", "set0")
    pod.wait_until_healthy()
    wait_until(lambda: count_attachments("a", "set0") == 0, "the detach in set0")


@pytest.mark.parametrize("content", [None, "", "[sets"])
def test_attached_volumes_need_neither_the_fleet_file_nor_the_listener(pod, start_agent, start_client, content):
    agent = start_agent(None, "--fleet", pod.path)
    clients = {}
    for index, name in enumerate(("a", "b")):
        pod.run_fleet("volume", "create", name, "--size", "8MiB", "--set", f"set{index}")
        clients[index + 1] = start_client(agent.get_uri(name))
        clients[index + 1].write_value(index + 1)
    saved_path = pod.path.rename(pod.path.with_suffix(".saved"))
    if content is not None:
        pod.path.write_text(content)
    agent.kill_listener()
    for verb in ("kill", "restart"):
        for set_name in ("set0", "set1"):
            pod.apply_to_controllers(verb, set_name)
    for value, client in clients.items():
        assert client.read_values() == [value]
        client.write_value(value + 2)
    saved_path.rename(pod.path)
    agent.start_listener()
    assert [start_client(agent.get_uri(f"{name}+ro")).read_values() for name in ("a", "b")] == [[3], [4]]


def test_name_in_two_sets_opens_neither_volume(pod, start_agent, start_client):
    agent = start_agent(None, "--fleet", pod.path)
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set1")
    holder = start_client(agent.get_uri("db"))
    holder.write_value(7)
    pod.run_command("--set", "set0", "volume", "create", "db", "--size", "8MiB")
    assert "set0 and set1" in run_program("qemu-img", "info", agent.get_uri("db+ro"), expected_status=1).stderr
    assert "set0 and set1" in pod.run_fleet("volume", "delete", "db", expected_status=1).stderr
    pod.run_command("--set", "set1", "controller", "hand-over")
    assert holder.read_values() == [7]
    identity = pod.read_json("volume", "show", "db", "--set", "set1")["identity"]
    assert start_client(agent.get_uri(f"db@{identity}+ro")).read_values() == [7]
    assert len(pod.read_json("host", "evict", "host1")["attachments"]) == 1
    with pytest.raises(NbdError):
        holder.write_value(8)


def test_concurrent_creations_leave_a_name_in_at_most_one_set(pod):
    def create_volume(set_name):
        return pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", set_name, expected_status=None)

    with ThreadPoolExecutor() as executor:
        results = list(executor.map(create_volume, ("set0", "set1")))
    volumes = pod.read_json("volume", "list")["volumes"]
    assert len(volumes) == sum(result.returncode == 0 for result in results) <= 1


def test_rolling_restart_under_load_fails_no_request_and_starts_no_rebuild(start_cluster, start_agent):
    pod = Pod(start_cluster, 6, 2, "engine.spare_timeout=100ms", extra_disk_count=2)
    with pod.record_load(start_agent(None, "--fleet", pod.path), ("a", "b")):
        for server in (f"server{index}" for index in range(6)):
            wait_until(lambda: pod.run_fleet("server", "ok-to-stop", server, expected_status=None).returncode == 0,
                       "the permission to stop")
            pod.run_fleet("server", "maintenance", server)
            assert server not in [controller["server"] for status in pod.list_sets()
                                  for controller in status["controllers"] if controller["is_active"]]
            pod.cluster.run_verb("kill", server)
            pod.wait_for_writes()
            pod.cluster.run_verb("restart", server)
            pod.run_fleet("server", "maintenance", server, "--end")
    assert pod.count_log_lines("rebuild_started") == 0


def test_controller_on_a_server_in_maintenance_neither_counts_nor_takes_over(start_cluster):
    pod = Pod(start_cluster, 5, 1, "engine.lease_duration=2s")
    servers = [controller["server"] for controller in pod.cluster.controllers]
    pod.run_fleet("server", "maintenance", servers[1])
    pod.cluster.run_verb("kill", "controller2")
    for verb in ("ok-to-stop", "maintenance"):
        assert "no ready controller" in pod.run_fleet("server", verb, servers[0], "--yes", expected_status=1).stderr
    pod.cluster.run_verb("restart", "controller2")
    wait_until(lambda: pod.run_fleet("server", "ok-to-stop", servers[0], "--yes", expected_status=None).returncode == 0,
               "the permission to stop")
    pod.run_fleet("server", "maintenance", servers[0], "--yes")
    assert [controller["is_active"] for controller in pod.list_sets()[0]["controllers"]] == [False, False, True]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only offline members record a maintenance")
def test_maintenance_of_a_server_without_members_counts(start_cluster):
    """The controllers are on the servers 5, 0 and 1, and server 5 has only a blank drive."""
    pod = Pod(start_cluster, 6, 1, "engine.lease_duration=2s", extra_disk_count=1)

    def may_stop(server):
        return pod.run_fleet("server", "ok-to-stop", server, expected_status=None).returncode == 0

    pod.cluster.run_verb("kill", "controller2")
    wait_until(lambda: may_stop("server5"), "the permission to stop")
    pod.run_fleet("server", "maintenance", "server5")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if may_stop("server0"):
            pytest.fail("the last controller in service may stop")


def test_concurrent_maintenances_keep_a_controller(start_cluster):
    pod = Pod(start_cluster, 5, 1, "engine.lease_duration=2s")
    servers = [controller["server"] for controller in pod.cluster.controllers[:2]]
    pod.cluster.run_verb("kill", "controller2")

    def begin_maintenance(server):
        return pod.run_fleet("server", "maintenance", server, "--yes", expected_status=None).returncode

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(begin_maintenance, servers)) != [0, 0]


def test_second_server_is_refused_and_nothing_changes(start_cluster):
    pod = Pod(start_cluster, 6, 2)
    for _ in range(2):
        pod.run_fleet("server", "maintenance", "server0")
    for verb in ("ok-to-stop", "maintenance"):
        assert "set set0 would have no redundancy" in pod.run_fleet("server", verb, "server1", expected_status=1).stderr
    assert [[member["index"] for member in status["members"] if member["is_offline"]]
            for status in pod.list_sets()] == [[0], []]
    pod.run_fleet("server", "maintenance", "server1", "--yes")
    assert "would stop" in pod.run_fleet("server", "maintenance", "server2", "--yes", expected_status=1).stderr
    for server in ("server0", "server1"):
        pod.run_fleet("server", "maintenance", server, "--end")
    assert all(member["state"] == "in_sync" for status in pod.list_sets() for member in status["members"])


def test_pod_is_set_up_from_its_file(work_directory, start_agent):
    """ecvol-disk stands in for ecvol-diskd, which needs block devices."""
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    addresses = {f"s{index}": f"{network}.{index}" for index in (1, 2, 3)}
    path, key_path = work_directory / "fleet.toml", work_directory / "disks.psk"
    key_path.write_text(f"pod:{secrets.token_hex(32)}\n")
    path.write_text('credentials = "credentials"\ndisk_psk_file = "disks.psk"\n'
                    '[controller]\nvolume."*".max_iops = 900\n'
                    + "".join(f'[servers.{name}]\naddress = "{address}"\ndrives.7001 = "/dev/example"\n'
                              for name, address in addresses.items()))
    run_ecvol("certificate", "create-authority", work_directory / "authority")
    for role in ("operator", "host", "server"):
        options = [f"--address={address}" for address in addresses.values() if role == "server"]
        run_ecvol("certificate", "issue", role, "--role", role, "--authority", work_directory / "authority",
                  "--output", work_directory / "credentials" / role, *options)

    def run_fleet(*arguments, **keywords):
        return run_ecvol("fleet", *arguments, "--fleet", path, "--timeout", "60s", **keywords)

    assert "--sets" in run_fleet("plan", "--data", 2, "--parity", 1, expected_status=1).stderr
    path.write_text(path.read_text() + run_fleet("plan", "--data", 2, "--parity", 1, "--sets", 1).stdout)
    with ExitStack() as stack:
        for name, address in addresses.items():
            for _ in range(2):
                run_fleet("configure", name, "--output", work_directory / name)
            run_program(BIN_DIRECTORY / "ecvol-diskd", "--config", work_directory / name / "diskd.toml", "--disk", 7001,
                        "--check-config")
            disk = stack.enter_context(subprocess.Popen([
                BIN_DIRECTORY / "ecvol-disk", "--file", work_directory / name / "disk", "--size", "128MiB",
                "--listen", f"{address}:7001", "--server", name, "--psk-file", key_path]))
            stack.callback(disk.kill)
        wait_until(lambda: "created" in run_fleet("format", expected_status=None).stdout, "the format")
        for configuration_path in sorted(work_directory.glob("s?/set0.toml")):
            stack.enter_context(run_daemon(configuration_path.with_suffix(".sock"), "--config", configuration_path,
                                           port=None))
        assert "exists" in run_fleet("format").stdout
        assert json.loads(run_fleet("volume", "create", "db", "--size", "8MiB", "--json").stdout)["max_iops"] == 900
        uri = start_agent(None, "--fleet", path).get_uri("db")
        write_pattern(uri, 5)
        verify_pattern(uri, 5)
        wait_until(lambda: run_fleet("status", expected_status=None).returncode == 0, "a healthy fleet")
    (work_directory / "s1/diskd.toml").write_text("# The operator's own file\n")
    assert "move it away" in run_fleet("configure", "s1", "--output", work_directory / "s1", expected_status=1).stderr
