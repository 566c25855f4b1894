"""Only the active controller of a volume's set answers for it, whatever else the agent's addresses lead to."""

import threading
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from agent import NbdError
from daemon_support import run_daemon
from harness import BIN_DIRECTORY, find_free_port, run_program, wait_until, write_pattern
from relay import Relay

# Above the time after which the agent tries the other addresses.
STALL_SECONDS = 1.0
# No standby takes over during a pause.
LONG_LEASE = "--set=engine.lease_duration=30s"


@pytest.fixture
def cluster(start_cluster):
    started_cluster = start_cluster("--standby", f"--controller-argument={LONG_LEASE}", data=2, parity=1)
    write_pattern(started_cluster.create_volume("db", "8MiB"), 1)
    return started_cluster


def get_address(uri):
    return urlsplit(uri).netloc


def point_relay(relay, uri):
    relay.target = (urlsplit(uri).hostname, urlsplit(uri).port)


def check_requests_during_a_pause(cluster, agent, start_client, client):
    cluster.run_verb("pause", "controller0")
    cookie = client.start_write(3)
    timer = threading.Timer(STALL_SECONDS, cluster.run_verb, ("resume", "controller0"))
    timer.start()
    try:
        assert start_client(agent.get_uri("db+ro")).read_values(4096) == [1]
        client.wait_for_request(cookie)
    finally:
        timer.join()
    assert client.read_values() == [3]


@pytest.mark.parametrize("settings", [[], ["--set=tls.required=true"]])
def test_standby_with_other_settings_refuses_nothing(cluster, start_agent, start_client, work_directory, settings):
    keys_path, port = work_directory / "keys.psk", find_free_port()
    keys_path.write_text(f"alice:{'ab' * 32}\n")
    with run_daemon(work_directory / "standby.sock", f"--set=tls.psk_file={keys_path}", LONG_LEASE,
                    *settings, *(disk["uri"] for disk in cluster.disks[:3]), port=port):
        agent = start_agent(None, "--controller", get_address(cluster.uri), "--controller", f"127.0.0.1:{port}")
        check_requests_during_a_pause(cluster, agent, start_client, start_client(agent.get_uri("db")))


def test_refusal_tells_how_to_accept_a_new_set_beside_a_dead_address(cluster, start_cluster, start_agent, start_client):
    new_cluster = start_cluster(data=2, parity=1)
    write_pattern(new_cluster.create_volume("db", "8MiB"), 2)
    with Relay(cluster.uri) as relay:
        agent = start_agent(None, "--controller", relay.address, "--controller", get_address(cluster.uri))
        start_client(agent.get_uri("db+ro"))
        set_directory = agent.socket.with_name(f"{agent.socket.name}.sets")
        [link_path] = wait_until(lambda: list(set_directory.iterdir()), "the stored UUID")
        point_relay(relay, new_cluster.uri)
        cluster.run_verb("kill", "controller0")
        with pytest.raises(NbdError):
            start_client(agent.get_uri("db"))
        assert f"remove the files in {set_directory}" in agent.log_path.read_text()
        link_path.unlink()
        assert start_client(agent.get_uri("db")).read_values() == [2]


@pytest.mark.parametrize("other_name", ["db", "other"])
def test_other_set_at_a_standbys_address_answers_for_no_volume(cluster, start_cluster, start_agent, start_client,
                                                               other_name):
    other_cluster = start_cluster(data=2, parity=1)
    other_cluster.create_volume(other_name, "8MiB")
    with Relay(cluster.controllers[1]["uri"]) as relay:
        agent = start_agent(None, "--controller", get_address(cluster.uri), "--controller", relay.address)
        client = start_client(agent.get_uri("db"))
        wait_until(lambda: list((agent.directory / "default.sock.sets").iterdir()), "the identification of the set")
        point_relay(relay, other_cluster.uri)
        check_requests_during_a_pause(cluster, agent, start_client, client)


def test_name_of_two_sets_that_were_never_told_apart_opens_neither(cluster, start_cluster, start_agent, start_client):
    other_cluster = start_cluster(data=2, parity=1)
    other_cluster.create_volume("db", "8MiB")
    cluster.create_volume("unique", "8MiB")
    agent = start_agent(None, "--controller", get_address(cluster.uri), "--controller", get_address(other_cluster.uri))
    assert "each have a volume" in run_program("qemu-img", "info", agent.get_uri("db"), expected_status=1).stderr
    start_client(agent.get_uri("unique")).write_value(1)


def test_set_that_has_got_all_addresses_gets_only_new_processes(cluster, start_cluster, start_agent, start_client):
    other_cluster = start_cluster(data=2, parity=1)
    other_cluster.create_volume("db", "8MiB")
    with Relay(cluster.uri) as relay:
        agent = start_agent(None, "--controller", relay.address)
        client = start_client(agent.get_uri("db"))
        point_relay(relay, other_cluster.uri)
        assert start_client(agent.get_uri("db")).read_values() == [0]
        with pytest.raises(NbdError):
            client.connect(agent.get_uri("db"))
        assert client.read_values() == [1]


def test_second_address_of_the_controller_repeats_no_slow_request(start_cluster, start_agent, start_client):
    settings = ("engine.lease_duration=30s", "engine.absence_timeout=30s", "engine.io_timeout=60s")
    cluster = start_cluster(*(f"--controller-argument=--set={setting}" for setting in settings), data=2, parity=1)
    cluster.create_volume("db", "8MiB")
    with ExitStack() as stack:
        relays = [stack.enter_context(Relay(cluster.uri)) for _ in range(2)]
        agent = start_agent(None, *(f"--controller={relay.address}" for relay in relays))
        client = start_client(agent.get_uri("db"))
        for disk in cluster.disks[:3]:
            run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", f"{STALL_SECONDS}s")
        client.write_value(1)
        assert "another controller is active" not in agent.log_path.read_text()
