"""A set that is spread over servers, which `ecvol cluster up --servers` starts."""

import json
import signal
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from agent import NbdError
from harness import BIN_DIRECTORY, MIB, run_ecvol, run_program, wait_until

BENCH = BIN_DIRECTORY / "ecvol-bench"


def start_spread_set(start_cluster, *settings):
    """Member i is on server i. The controllers are on the servers 6, 0 and 1."""
    arguments = [f"--controller-argument=--set={setting}" for setting in ("failback_delay=0", *settings)]
    return start_cluster("--servers", 7, "--volatile-cache", *arguments, disk_size="128MiB")


def select_active_controller(cluster, excluded_servers=()):
    """Returns the controller's server."""
    def find_server():
        for index, controller in enumerate(cluster.controllers):
            if controller["server"] in excluded_servers:
                continue
            cluster.select_controller(index)
            if cluster.get_status()["state"] in ("healthy", "degraded", "rebuilding"):
                return controller["server"]
        return None

    return wait_until(find_server, "an active controller")


def wait_for_writes(cluster):
    def count_written_bytes():
        return sum(member["written_bytes"] for member in cluster.get_status()["members"])

    expected_bytes = count_written_bytes() + 2**21
    wait_until(lambda: count_written_bytes() >= expected_bytes, "writes to the members")


@pytest.mark.parametrize("verb, servers", [("kill", ("server6", "server0")), ("pause", ("server6", "server1")),
                                           ("cut", ("server6", "server3")), ("erase", ("server0", "server1"))])
def test_loss_of_two_servers_fails_no_request(start_cluster, start_agent, work_directory, verb, servers):
    cluster = start_spread_set(start_cluster)
    agent = start_agent(cluster)
    for name in ("a", "b"):
        cluster.create_volume(name, "8MiB")
    history_path = work_directory / "history"
    with subprocess.Popen([BENCH, "history", "record", history_path, "--address", agent.socket, "--volume", "a,b",
                           "--duration", "1h", "--stall-interval", "0", "--read-back"]) as recorder:
        try:
            wait_until(lambda: len(agent.list_workers()) == 1, "the recorder's worker")
            wait_for_writes(cluster)
            for server in servers:
                cluster.run_verb(verb, server)
            select_active_controller(cluster, servers)
            wait_for_writes(cluster)
            for server in servers:
                cluster.run_verb({"pause": "resume", "cut": "heal"}.get(verb, "restart"), server)
            cluster.wait_for_state("healthy")
            wait_for_writes(cluster)
        finally:
            recorder.send_signal(signal.SIGTERM)
    assert recorder.returncode == 0
    # The limits for the replies are the campaign's subject. Here they would measure the test machine.
    run_program(BENCH, "history", "check", history_path, "--agent", "--within-parity", "--reply-timeout", "60s",
                "--resume-timeout", "60s")


def test_slow_takeover_from_a_cut_off_controller_fails_no_request(start_cluster, start_agent, start_client):
    cluster = start_spread_set(start_cluster, "engine.lease_duration=20s")
    cluster.create_volume("db", "8MiB")
    client = start_client(start_agent(cluster).get_uri("db"))
    cluster.run_verb("cut", "server6")
    client.write_value(1)


def test_controller_that_reconnects_before_the_takeover_fails_no_request(start_cluster, start_agent, start_client):
    cluster = start_spread_set(start_cluster, "engine.lease_duration=60s")
    cluster.create_volume("db", "8MiB")
    agent = start_agent(cluster)
    client = start_client(agent.get_uri("db"))
    cluster.run_verb("cut", "server6")
    cookie = client.start_write(1)
    wait_until(lambda: "another controller is able" in agent.log_path.read_text(), "a held error")
    cluster.run_verb("heal", "server6")
    client.wait_for_request(cookie)
    assert client.read_values() == [1]


def test_outage_of_the_set_fails_requests_through_the_agent(start_cluster, start_agent, start_client):
    cluster = start_spread_set(start_cluster)
    cluster.create_volume("db", "8MiB")
    client = start_client(start_agent(cluster, "--request-timeout", "1h").get_uri("db"))
    for server in ("server2", "server3", "server4"):
        cluster.run_verb("kill", server)
    with pytest.raises(NbdError, match="EIO"):
        client.write_value(1)


def test_silent_standby_delays_only_the_first_error_of_an_outage(start_cluster, start_agent, start_client):
    cluster = start_spread_set(start_cluster)
    cluster.create_volume("db", "8MiB")
    client = start_client(start_agent(cluster).get_uri("db"))
    cluster.run_verb("pause", "server1")
    for server in ("server2", "server3", "server4"):
        cluster.run_verb("kill", server)
    start_time = time.monotonic()
    for _ in range(60):
        with pytest.raises(NbdError, match="EIO"):
            client.write_value(1)
    # A poll for each error would take 60 s.
    assert time.monotonic() - start_time < 55


def test_disk_servers_decode_a_rebuild(start_cluster, start_client):
    cluster = start_spread_set(start_cluster, "pacer.max_bytes_per_second=1MiB")
    client = start_client(cluster.create_volume("db", "64MiB"))
    for index in range(64):
        client.write_value(index + 1, index * MIB, MIB)
    cluster.run_verb("kill", "disk2")
    cluster.wait_for_state("degraded")
    cluster.run_admin("disk", "replace", 2, cluster.disks[6]["uri"])
    wait_until(lambda: cluster.get_status()["counters"]["remotely_decoded_rows"] > 0, "a decoded row")
    cluster.run_admin("rebuild", "set", "--cap", 0)
    cluster.wait_for_state("healthy")
    for name in ("disk0", "disk1"):
        cluster.run_verb("kill", name)
    assert [client.read_values(index * MIB, MIB) for index in range(64)] == [[index + 1] for index in range(64)]
    assert not any(member["checksum_error_count"] for member in cluster.get_status()["members"])


def test_disk_server_checks_a_decoded_member(start_cluster):
    cluster = start_cluster("--servers", 3, data=2, parity=1, disk_size="128MiB")
    (cluster.directory / "keys.psk").symlink_to("disks.psk")
    user_name = (cluster.directory / "keys.psk").read_text().split(":")[0]
    address = urlsplit(cluster.disks[0]["uri"])
    for name, expected_error in [("2/1/16/0/0={0},1={1}", ""), ("2/1/16/0/0={0},1=/dev/null", "invalid disk"),
                                 ("2/1/16/0/0={0},0={1}", "invalid export name"), ("", "invalid export name"),
                                 ("1/1/16/0/0={0},1={1}", "member=1"), ("2/1/0/0/0={0},1={1}", "strip_block_count=0"),
                                 ("2/1/16/0/0={0},40={1}", "member=2"), ("2/9/16/0/0={0},1={1}", "parity count")]:
        export_name = "decode/" + name.format(*(disk["uri"] for disk in cluster.disks)).replace(",", ",,")
        result = run_program("qemu-img", "info", "--object",
                             f"tls-creds-psk,id=key,endpoint=client,dir={cluster.directory},username={user_name}",
                             "--image-opts", f"driver=nbd,host={address.hostname},port={address.port},tls-creds=key,"
                             f"export={export_name}", expected_status=int(expected_error != ""))
        assert expected_error in result.stderr


def test_disk_server_without_a_key_decodes_nothing(cluster):
    uris = [disk["uri"] for disk in cluster.disks]
    result = run_program("qemu-img", "info", f"{uris[0]}/decode/2/1/16/0/0={uris[0]},1={uris[1]}", expected_status=1)
    assert "only a client with a key" in result.stderr


def test_status_counts_the_servers_that_may_fail(start_cluster):
    cluster = start_spread_set(start_cluster)
    status = cluster.get_status()
    assert [member["server"] for member in status["members"]] == [f"server{index}" for index in range(6)]
    assert "tolerates 2 more disk failures, or 2 servers" in cluster.run_admin("status").stdout
    cluster.run_admin("disk", "replace", 5, cluster.disks[7]["uri"])  # It is on server0.
    cluster.finish_rebuild()
    wait_until(lambda: cluster.get_status()["tolerated_server_failure_count"] == 1, "a limit of one server")
    nodes = json.loads(cluster.run_verb("kill", "server0", "--json").stdout)["nodes"]
    assert [(node["name"], node["state"]) for node in nodes] == [
        (name, "stopped") for name in ("controller1", "disk0", "disk7")]
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 0, "the loss of two members")


def test_too_few_servers_need_force_and_cause_a_warning(start_cluster, work_directory):
    result = run_ecvol("cluster", "up", work_directory / "refused", "--servers", 2, "--data", 4, "--parity", 2,
                       "--disk-size", "128MiB", expected_status=1)
    assert "server server0 would hold 3 members" in result.stderr
    cluster = start_cluster("--servers", 2, "--format-argument=--force", disk_size="128MiB")
    cluster.wait_for_state("healthy")
    assert "members 0, 2, 4 are on server server0" in cluster.run_admin("health", expected_status=1).stdout
