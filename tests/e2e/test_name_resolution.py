"""A process that has opened a name through ecvol-agent keeps that volume or snapshot, as does its migration."""

import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from agent import NbdError
from daemon_support import run_json
from fleet_support import Pod
from format_reader import BLOCK_SIZE
from harness import run_program, verify_pattern, wait_until, write_pattern
from test_catalog import edit_catalog_block

GUEST_UUID = str(uuid.UUID(int=0xabc))
GUEST = ("-uuid", GUEST_UUID)


@pytest.fixture
def uri(cluster):
    volume_uri = cluster.create_volume("db", "8MiB")
    write_pattern(volume_uri, 1)
    return volume_uri


@pytest.fixture
def pod(start_cluster):
    return Pod(start_cluster, 3, 2, data=2, parity=1)


@pytest.fixture
def start_destination(start_client):
    def start_new_destination(agent, export_name):
        agent.expect_guest(GUEST_UUID)
        return start_client(agent.get_uri(export_name), *GUEST, "-incoming", "defer")

    return start_new_destination


def replace_volume(cluster):
    cluster.run_admin("volume", "rename", "db", "old")
    write_pattern(cluster.create_volume("db", "8MiB"), 2)


def replace_snapshot(cluster, uri):
    write_pattern(uri, 2)
    cluster.run_admin("snapshot", "delete", "db/daily")
    cluster.run_admin("snapshot", "create", "daily", "db")


def kill_worker(agent, client):
    agent.signal_worker(client.process.pid, signal.SIGKILL)


@pytest.mark.parametrize("export_name", ["db", "db+ro", "db/daily"])
def test_connections_that_workers_have_lost_reach_only_their_volume(cluster, uri, agent, start_client, export_name):
    cluster.run_admin("snapshot", "create", "daily", "db")
    client = start_client(agent.get_uri(export_name)).connect(agent.get_uri(export_name))
    replace_volume(cluster)
    cluster.run_admin("snapshot", "create", "daily", "db")
    for _ in range(2):
        kill_worker(agent, client)
        agent.kill_listener()
        agent.start_listener()
        with pytest.raises(NbdError, match="policy"):
            client.connect(agent.get_uri(export_name))
    cluster.run_admin("volume", "rename", "db", "new")
    cluster.run_admin("volume", "rename", "old", "db")
    for _ in range(2):
        assert client.connect(agent.get_uri(export_name)).read_values() == [1]


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_disk_that_is_added_again_never_gets_the_renamed_volume(cluster, uri, agent, start_client, has_reconnected):
    guest = start_client(agent.get_uri("db"), *GUEST)
    kill_worker(agent, guest)
    guest.cut_connection()
    if has_reconnected:
        for _ in range(2):
            assert guest.connect(agent.get_uri("db")).read_values() == [1]
            guest.disconnect()
    replace_volume(cluster)
    with pytest.raises(NbdError, match="policy"):
        guest.connect(agent.get_uri("db"))


def test_further_connection_after_a_rename_must_say_which_volume_it_means(cluster, uri, agent, start_client):
    guest = start_client(agent.get_uri("db"), *GUEST)
    replace_volume(cluster)
    with pytest.raises(NbdError, match="policy"):
        guest.connect(agent.get_uri("db"))
    # As `ecvol-agent grow` does.
    assert guest.connect(agent.get_uri("db+same")).read_values() == [1]
    guest.evaluate("connections.pop(0).shutdown()")
    kill_worker(agent, guest)
    assert guest.connect(agent.get_uri("db+same")).read_values() == [1]
    with pytest.raises(NbdError):
        start_client(agent.get_uri("db+same"))


@pytest.mark.parametrize("arguments, end_connection", [
    ((), kill_worker), (GUEST, kill_worker), (GUEST, lambda _, client: client.cut_connection())])
def test_reconnection_reaches_no_later_snapshot(cluster, uri, agent, start_client, arguments, end_connection):
    cluster.run_admin("snapshot", "create", "daily", "db")
    client = start_client(agent.get_uri("db/daily"), *arguments)
    replace_snapshot(cluster, uri)
    end_connection(agent, client)
    for _ in range(2):
        with pytest.raises(NbdError):
            client.connect(agent.get_uri("db/daily"))
    assert start_client(agent.get_uri("db/daily")).read_values() == [2]


def test_process_that_has_closed_a_name_resolves_it_again(cluster, uri, agent, start_client):
    cluster.run_admin("snapshot", "create", "daily", "db")
    client = start_client(agent.get_uri("db/daily"))
    replace_snapshot(cluster, uri)
    with pytest.raises(NbdError):
        client.connect(agent.get_uri("db/daily"))
    client.disconnect()
    assert client.connect(agent.get_uri("db/daily")).read_values() == [2]


def test_guest_keeps_its_renamed_volume_through_migrations(cluster, uri, start_agent, start_client, start_destination):
    agents = [start_agent(cluster) for _ in range(2)]
    guest = start_client(agents[0].get_uri("db"), *GUEST)
    replace_volume(cluster)
    for value, agent in zip((3, 4, 5), (agents[1], agents[0], agents[1])):
        source, guest = guest, start_destination(agent, "db")
        guest.write_value(value)
        source.kill()
        wait_until(lambda: len(run_json(cluster, "volume", "show", "old")["attachments"]) == 1, "the source's detach")
    verify_pattern(f"{cluster.uri}/old", 5, BLOCK_SIZE)
    verify_pattern(uri, 2)
    guest.kill()
    wait_until(lambda: not run_json(cluster, "volume", "show", "db")["former_name_holders"], "the release of the name")


@pytest.mark.parametrize("has_writable_disk", [True, False])
def test_migrated_reader_reaches_no_later_volume(cluster, uri, agent, start_client, start_destination,
                                                 has_writable_disk):
    cluster.create_volume("root", "8MiB")
    source = start_client(agent.get_uri("db+ro"), *GUEST)
    if has_writable_disk:
        source.connect(agent.get_uri("root"))
    replace_volume(cluster)
    if has_writable_disk:
        assert start_destination(agent, "db+ro").read_values() == [1]
    else:
        with pytest.raises(NbdError, match="policy"):
            start_destination(agent, "db+ro")


def test_migration_needs_the_nonce_of_a_snapshot(cluster, uri, agent, start_client, start_destination):
    cluster.run_admin("snapshot", "create", "daily", "db")
    start_client(agent.get_uri("db/daily"), *GUEST)
    replace_snapshot(cluster, uri)
    with pytest.raises(NbdError, match="policy"):
        start_destination(agent, "db/daily")
    [snapshot] = run_json(cluster, "snapshot", "list")
    assert start_destination(agent, snapshot["export_name"]).read_values() == [2]


def test_migration_reaches_no_later_volume_in_another_set(pod, start_agent, start_client, start_destination):
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set0")
    agents = [start_agent(None, "--fleet", pod.path) for _ in range(2)]
    start_client(agents[0].get_uri("db"), *GUEST).write_value(1)
    pod.run_fleet("volume", "rename", "db", "old")
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set1")
    # The source's set decides alone.
    pod.apply_to_controllers("kill", "set1")
    assert start_destination(agents[1], "db").read_values() == [1]


def test_reconnection_needs_only_the_set_of_its_volume(pod, start_agent, start_client):
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set0")
    agent = start_agent(None, "--fleet", pod.path)
    client = start_client(agent.get_uri("db"))
    client.write_value(1)
    pod.apply_to_controllers("kill", "set1")
    kill_worker(agent, client)
    assert client.connect(agent.get_uri("db")).read_values() == [1]


def test_damaged_catalog_is_not_taken_for_one_without_the_name(start_cluster, start_agent):
    pod = Pod(start_cluster, 3, 2, data=2, parity=1)
    for set_name in ("set0", "set1"):
        pod.run_command("--set", set_name, "volume", "create", "db", "--size", "8MiB")
    pod.apply_to_controllers("stop", "set0")
    for copy in (0, 1):
        edit_catalog_block(pod.cluster, 1, copy, lambda block: b"\xff" * BLOCK_SIZE)
        edit_catalog_block(pod.cluster, 1, copy, lambda block: b"\xee" * BLOCK_SIZE, is_parity=True)
    pod.apply_to_controllers("restart", "set0")
    uri = start_agent(None, "--fleet", pod.path).get_uri("db")
    assert "damaged catalog" in run_program("qemu-img", "info", uri, expected_status=1).stderr
    assert "damaged catalog" in pod.run_fleet("volume", "delete", "db", expected_status=1).stderr


def test_ignored_set_may_have_the_volume_to_rename(pod):
    for set_name in ("set0", "set1"):
        pod.run_command("--set", set_name, "volume", "create", "db", "--size", "8MiB")
    pod.apply_to_controllers("kill", "set0")
    arguments = ("volume", "rename", "db", "new", "--ignore-down-sets")
    assert "--set" in pod.run_fleet(*arguments, timeout="2s", expected_status=1).stderr


@pytest.mark.parametrize("verb", ["clone", "rename"])
def test_concurrent_commands_leave_a_name_in_at_most_one_set(pod, verb):
    set_names, round_count = ("set0", "set1"), 8
    for set_name in set_names:
        for index in range(round_count):
            pod.run_command("--set", set_name, "volume", "create", f"{set_name}-{index}", "--size", "1MiB")
            pod.run_command("--set", set_name, "volume", "freeze", f"{set_name}-{index}")
    expected_names = [volume["name"] for volume in pod.read_json("volume", "list")["volumes"]]

    def give_name(source_name, new_name):
        if pod.run_fleet("volume", verb, source_name, new_name, expected_status=None).returncode == 0:
            expected_names.append(new_name)
            if verb == "rename":
                expected_names.remove(source_name)

    with ThreadPoolExecutor() as executor:
        for index in range(round_count):
            list(executor.map(give_name, [f"{set_name}-{index}" for set_name in set_names], [f"vm{index}"] * 2))
    assert [volume["name"] for volume in pod.read_json("volume", "list")["volumes"]] == sorted(set(expected_names))
    assert len(set(expected_names)) == len(expected_names)


def test_plain_name_selects_no_backup(pod, start_agent, start_client):
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set0")
    agent = start_agent(None, "--fleet", pod.path)
    pod.run_command("--set", "set0", "snapshot", "backup", "db", "--address", agent.socket, "--to-set", "set1",
                    "--to-address", agent.socket)
    write_pattern(agent.get_uri("db"), 1)
    verify_pattern(f"{pod.cluster.controllers[0]['uri']}/db", 1)
    pod.run_fleet("volume", "delete", "db", "--with-snapshots")
    assert "backup" in pod.run_fleet("volume", "delete", "db", "--with-snapshots", expected_status=1).stderr
    with pytest.raises(NbdError):
        start_client(agent.get_uri("db"))
    [backup] = pod.read_json("volume", "list")["volumes"]
    assert start_client(agent.get_uri(f"db@{backup['identity']}+ro")).read_values() == [0]
