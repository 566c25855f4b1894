"""The lifetime of attachments, and the tools that use ecvol-agent."""

import json
import os
import signal
import subprocess
import uuid

import pytest

from agent import AGENT, ClientProcess, NbdError
from daemon_support import run_json
from harness import BIN_DIRECTORY, MIB, REPOSITORY, run_program, verify_pattern, wait_until, write_pattern

GUEST_UUID = str(uuid.UUID(int=0xabc))
GUEST = ("-uuid", GUEST_UUID)
INCOMING_GUEST = (*GUEST, "-incoming", "defer")


@pytest.fixture(autouse=True)
def volume(cluster):
    cluster.create_volume("db", "64MiB")


def list_attachments(cluster, name="db"):
    return run_json(cluster, "volume", "show", name)["attachments"]


def wait_for_holders(cluster, *clients):
    expected_ids = [client.process.pid for client in clients]
    wait_until(lambda: [entry["pid"] for entry in list_attachments(cluster)] == expected_ids, f"holders {expected_ids}")


def test_tools_write_read_and_map_a_volume(cluster, agent, work_directory):
    uri = agent.get_uri("db")
    content = os.urandom(40 * MIB)
    (work_directory / "input").write_bytes(content)
    run_program("nbdcopy", "--flush", work_directory / "input", uri)
    run_program("qemu-io", "-f", "raw", "-c", "write -P 7 100 32M", "-c", "write -z 33M 1M",
                "-c", "discard 35M 1M", uri)
    expected = bytearray(content.ljust(64 * MIB, b"\0"))
    expected[100:100 + 32 * MIB] = b"\7" * 32 * MIB
    expected[33 * MIB:34 * MIB] = expected[35 * MIB:36 * MIB] = bytes(MIB)
    for source in (uri, f"{cluster.uri}/db"):
        run_program("qemu-img", "convert", "-f", "raw", "-O", "raw", source, work_directory / "output")
        assert (work_directory / "output").read_bytes() == expected
    maps = [run_program("nbdinfo", "--map", source).stdout for source in (uri, f"{cluster.uri}/db")]
    assert maps[0] == maps[1] and "hole,zero" in maps[0]
    [export] = json.loads(run_program("nbdinfo", "--list", "--json", agent.get_uri("")).stdout)["exports"]
    assert (export["export-name"], export["export-size"], export["is_read_only"]) == ("db", 64 * MIB, False)
    wait_until(lambda: not list_attachments(cluster) and not agent.list_workers(), "the end of every worker")


def test_fio_runs_several_jobs_as_threads(agent):
    run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={agent.get_uri('db')}", "--thread", "--numjobs=4",
                "--rw=randwrite", "--iodepth=16", "--size=2M", "--offset_increment=2M", "--verify=crc32c",
                "--verify_state_save=0")


def test_load_generator_accepts_the_socket(agent):
    run_program(BIN_DIRECTORY / "ecvol-bench", "load", "--address", agent.socket, "--volume", "db", "--duration", "1s",
                "--rate", 1000)


def test_refusal_names_the_holder_and_the_command(cluster, agent, start_agent, start_client):
    holder = start_client(agent.get_uri("db"), *GUEST)
    other_agent = start_agent(cluster)
    result = run_program("qemu-io", "-f", "raw", "-c", "write 0 4k", other_agent.get_uri("db"), expected_status=1)
    for text in (result.stderr, other_agent.log_path.read_text()):
        assert f"process {holder.process.pid}" in text and "host1" in text and "ecvol volume evict db" in text
    assert "nosuch" in run_program("qemu-img", "info", agent.get_uri("nosuch"), expected_status=1).stderr
    assert "no label" in run_program("qemu-img", "info", agent.get_uri("db+vm1"), expected_status=1).stderr


def test_readers_exclude_no_client(cluster, agent, start_client):
    reader = start_client(agent.get_uri("db+ro"))
    holder = start_client(agent.get_uri("db"))
    holder.write_value(1)
    assert reader.read_values() == [1] and reader.evaluate("connections[-1].is_read_only()")
    holder.connect(agent.get_uri("db+ro")).disconnect()
    wait_for_holders(cluster, reader, holder)
    holder.write_value(2)
    cluster.run_admin("volume", "evict", "db")
    holder.kill()
    wait_for_holders(cluster, reader)
    assert reader.read_values() == [2]
    assert f"{reader.process.pid} on host host1), read-only" in cluster.run_admin("volume", "show", "db").stdout
    reader.disconnect()
    wait_for_holders(cluster)


def test_reader_does_not_reconnect_to_a_later_volume_of_its_name(cluster, agent, start_client):
    write_pattern(agent.get_uri("db"), 1)
    reader = start_client(agent.get_uri("db+ro"))
    cluster.run_admin("volume", "rename", "db", "old")
    write_pattern(cluster.create_volume("db", "8MiB"), 2)
    cluster.run_verb("restart", "controller")
    assert reader.read_values() == [1]


def test_reader_whose_worker_was_killed_reaches_no_later_volume_of_its_name(cluster, agent, start_client):
    reader = start_client(agent.get_uri("db+ro"), *GUEST)
    agent.signal_worker(reader.process.pid, signal.SIGKILL)
    cluster.run_admin("volume", "rename", "db", "old")
    cluster.create_volume("db", "8MiB")
    with pytest.raises(NbdError):
        reader.connect(agent.get_uri("db+ro"))
    assert "earlier volume named db" in agent.log_path.read_text()


@pytest.mark.parametrize("export_name, arguments", [("db", GUEST), ("db+ro", GUEST), ("db", ())])
def test_idle_reader_keeps_its_volume_through_a_restart(cluster, agent, start_client, export_name, arguments):
    if export_name == "db":
        cluster.run_admin("volume", "set", "db", "--read-only")
    reader = start_client(agent.get_uri(export_name), *arguments)
    cluster.run_verb("restart", "controller")
    cluster.wait_for_state("healthy")
    refusal = cluster.run_admin("volume", "delete", "db", expected_status=1).stderr
    assert f"process {reader.process.pid} on host host1" in refusal and "ecvol volume detach db" in refusal
    assert reader.read_values() == [0]
    reader.kill()
    wait_for_holders(cluster)
    cluster.run_admin("volume", "delete", "db")


def test_reader_stays_attached_without_a_worker_until_it_has_ended(cluster, agent, start_client):
    running_reader, ended_reader = (start_client(agent.get_uri("db+ro"), *GUEST) for _ in range(2))
    agent.kill_listener()
    for reader in (running_reader, ended_reader):
        agent.signal_worker(reader.process.pid, signal.SIGKILL)
    ended_reader.kill()
    agent.start_listener()
    wait_for_holders(cluster, running_reader)
    cluster.run_admin("volume", "evict", "--host", "host1")
    cluster.run_admin("volume", "delete", "db", expected_status=1)
    cluster.run_admin("volume", "detach", "--host", "host1")
    cluster.run_admin("volume", "delete", "db")


def test_readers_beyond_the_list_keep_their_volume(cluster, start_agent, start_client):
    """Each host's name takes 64 bytes, so that few processes fill the list."""
    readers: list[ClientProcess] = []
    while "unlisted-readers" not in [entry["id"] for entry in list_attachments(cluster)]:
        assert len(readers) < 20
        agent = start_agent(cluster, "--host-name", f"{len(readers):h>64}")
        readers.append(start_client(agent.get_uri("db+ro"), *GUEST))
    start_client(agent.get_uri("db")).kill()
    for reader in readers[:-1]:
        reader.kill()
    wait_until(lambda: len(list_attachments(cluster)) == 1, "the end of the listed attachments")
    cluster.run_verb("restart", "controller")
    cluster.wait_for_state("healthy")
    refusal = cluster.run_admin("volume", "delete", "db", expected_status=1).stderr
    assert "ecvol volume detach db --attachment unlisted-readers" in refusal
    assert "unlisted-readers, read-only" in cluster.run_admin("volume", "show", "db").stdout
    assert readers[-1].read_values() == [0]
    readers[-1].kill()
    cluster.run_admin("volume", "detach", "db", "--attachment", "unlisted-readers")
    wait_until(lambda: cluster.run_admin("volume", "delete", "db", expected_status=None).returncode == 0, "deletion")


@pytest.mark.parametrize("arguments, end_connection, is_kept", [
    ((), ClientProcess.disconnect, False), ((), ClientProcess.cut_connection, False), ((), ClientProcess.kill, False),
    (GUEST, ClientProcess.disconnect, False), (GUEST, ClientProcess.cut_connection, True),
    (GUEST, ClientProcess.kill, False)])
def test_attachment_ends_with_the_last_connection(cluster, agent, start_client, arguments, end_connection, is_kept):
    client = start_client(agent.get_uri("db"), *arguments)
    entries = list_attachments(cluster)
    client.connect(agent.get_uri(run_json(cluster, "volume", "show", "db")["uri"].rpartition("/")[2])).disconnect()
    client.write_value(1)
    assert list_attachments(cluster) == entries
    end_connection(client)
    if is_kept:
        with pytest.raises(NbdError):
            start_client(agent.get_uri("db"))
        client.kill()
    wait_for_holders(cluster)


def test_snapshot_connection_outlives_its_process(cluster, agent, start_client):
    cluster.run_admin("snapshot", "create", "daily", "db")
    client = start_client(agent.get_uri("db/daily"))
    client.evaluate("os.fork() and os._exit(0)")
    client.process.wait()
    handover_directory = agent.directory / "default.sock.workers"
    try:
        wait_until(lambda: not any(path.is_socket() for path in handover_directory.iterdir()), "the noticed exit")
        assert client.read_values() == [0]
    finally:
        client.process.stdin.close()
    wait_until(lambda: not agent.list_workers(), "the worker's exit")


def test_ended_process_does_not_hold_its_volume_for_its_throttled_writes(cluster, agent, start_client):
    cluster.run_admin("volume", "set", "db", "--max-iops", 10)
    client = start_client(agent.get_uri("db"))
    client.evaluate("[start_write(1, 512 * index, 512) for index in range(1000)]")
    client.kill()
    wait_for_holders(cluster)


def test_connection_outlives_its_process(cluster, agent, start_client):
    """As that of the kernel's client does. The refusal below follows a sweep."""
    client = start_client(agent.get_uri("db"))
    client.evaluate("os.fork() and os._exit(0)")
    client.process.wait()
    try:
        with pytest.raises(NbdError):
            start_client(agent.get_uri("db"))
        client.write_value(1)
    finally:
        client.process.stdin.close()
    wait_for_holders(cluster)


def test_new_connection_has_the_current_size(cluster, agent, start_client):
    client = start_client(agent.get_uri("db"))
    cluster.run_admin("volume", "resize", "db", "--size", "96MiB")
    client.connect(agent.get_uri("db")).write_value(1, 95 * MIB)
    client.disconnect()
    client.write_value(2)
    assert client.evaluate("connections[-1].get_size()") == 64 * MIB


def test_client_does_not_notice_a_restart_of_the_listener(cluster, agent, start_client):
    client = start_client(agent.get_uri("db"), *GUEST)
    workers = agent.list_workers()
    agent.kill_listener()
    client.write_value(1)
    agent.start_listener()
    assert client.connect(agent.get_uri("db")).read_values() == [1]
    assert agent.list_workers() == workers


def test_guest_keeps_its_attachment_when_its_worker_is_killed(cluster, agent, start_client):
    client = start_client(agent.get_uri("db"), *GUEST)
    [entry] = list_attachments(cluster)
    agent.signal_worker(client.process.pid, signal.SIGKILL)
    with pytest.raises(NbdError):
        start_client(agent.get_uri("db"))
    client.connect(agent.get_uri("db")).write_value(1)
    assert [other["id"] for other in list_attachments(cluster)] == [entry["id"]]


def test_evicted_guest_stays_revoked_until_it_ends(cluster, agent, start_agent, start_client):
    client = start_client(agent.get_uri("db"), *GUEST)
    cluster.run_admin("volume", "evict", "db")
    successor = start_client(start_agent(cluster).get_uri("db"), *GUEST)
    successor.write_value(2)
    for request in (lambda: client.write_value(1), client.read_values):
        with pytest.raises(NbdError, match="EPERM"):
            request()
    successor.kill()
    agent.signal_worker(client.process.pid, signal.SIGKILL)
    for _ in range(2):
        with pytest.raises(NbdError):
            client.connect(agent.get_uri("db"))
    wait_for_holders(cluster, client)
    client.kill()
    wait_for_holders(cluster)
    verify_pattern(agent.get_uri("db"), 2, 4096)


@pytest.mark.parametrize("is_listener_restarted", [True, False])
def test_entry_without_process_and_worker_is_swept(cluster, agent, start_agent, start_client, is_listener_restarted):
    cluster.create_volume("other", "8MiB")
    other_agent = start_agent(cluster)
    for name, owner in (("db", agent), ("other", other_agent)):
        client = start_client(owner.get_uri(name), *GUEST)
        if owner is other_agent:
            owner.kill_listener()
        owner.signal_worker(client.process.pid, signal.SIGKILL)
        client.kill()
    if is_listener_restarted:
        agent.kill_listener()
        agent.start_listener()
    else:
        start_client(agent.get_uri("db"), *GUEST).kill()
    wait_for_holders(cluster)
    assert len(list_attachments(cluster, "other")) == 1
    wait_until(lambda: not list((agent.directory / "default.sock.workers").iterdir()), "the removal of stale sockets")


def run_hook(agent, operation):
    definition = f"<domain>\n  <name>vm1</name>\n  <uuid>{GUEST_UUID}</uuid>\n  <sysinfo>\n    <uuid>x</uuid>\n"
    result = subprocess.run([REPOSITORY / "packaging/agent/libvirt-hook", "vm1", operation, "begin", "-"],
                            input=definition, stdout=subprocess.PIPE, text=True, check=True,
                            env={"PATH": f"{BIN_DIRECTORY}:/usr/bin", "ECVOL_AGENT_DIRECTORY": agent.directory})
    assert result.stdout == ""  # libvirt would take it for a changed definition.


def test_expected_destination_takes_every_disk_once(cluster, agent, start_agent, start_client):
    cluster.create_volume("log", "8MiB")
    source = start_client(agent.get_uri("log"), *GUEST).connect(agent.get_uri("db"))
    source.write_value(1)
    other_agent = start_agent(cluster)
    run_hook(other_agent, "migrate")
    run_hook(other_agent, "prepare")
    destination = start_client(other_agent.get_uri("log"), *INCOMING_GUEST).connect(other_agent.get_uri("db"))
    source.write_value(2)
    assert destination.read_values() == [2]
    destination.write_value(3)
    with pytest.raises(NbdError, match="EPERM"):
        source.write_value(4)
    assert destination.read_values() == [3] and not list(other_agent.directory.glob("incoming.*"))


@pytest.mark.parametrize("operations, arguments", [
    ([], INCOMING_GUEST), (["migrate", "restore"], INCOMING_GUEST), (["migrate", "release"], INCOMING_GUEST),
    (["migrate"], GUEST)])
def test_unexpected_process_of_the_guest_is_refused(agent, start_client, operations, arguments):
    start_client(agent.get_uri("db"), *GUEST)
    for operation in operations:
        run_hook(agent, operation)
    with pytest.raises(NbdError):
        start_client(agent.get_uri("db"), *arguments)


def test_migrated_guest_cannot_add_the_disk_of_a_manual_attachment(cluster, agent, start_client):
    cluster.create_volume("manual", "8MiB")
    cluster.run_admin("volume", "attach", "manual", "--label", "other", "--address", "127.0.0.1")
    agent.expect_guest(GUEST_UUID.upper())
    guest = start_client(agent.get_uri("db"), *INCOMING_GUEST)
    guest.write_value(1)
    with pytest.raises(NbdError):
        guest.connect(agent.get_uri("manual"))


def test_expect_takes_only_a_uuid(agent):
    result = run_program(AGENT, "expect", "--directory", agent.directory, "../x", expected_status=2)
    assert "not a UUID" in result.stderr


def test_socket_is_private_and_has_one_listener(cluster, agent, start_agent):
    assert agent.socket.stat().st_mode & 0o777 == 0o600
    assert start_agent(cluster, "--socket-mode", "0660").socket.stat().st_mode & 0o777 == 0o660
    assert "in use" in run_program(*agent.command, expected_status=1).stderr
    write_pattern(agent.get_uri("db"), 1)
