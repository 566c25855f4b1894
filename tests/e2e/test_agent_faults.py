"""What the clients of ecvol-agent see while controllers, workers and the network fail."""

import signal
import time
import uuid
from urllib.parse import urlsplit

import pytest

from agent import NbdError
from daemon_support import run_json, start_configured_cluster
from harness import BIN_DIRECTORY, MIB, run_program, wait_until
from relay import Relay


@pytest.fixture
def cluster(start_cluster):
    started_cluster = start_cluster("--standby")
    started_cluster.create_volume("db", "64MiB")
    return started_cluster


def wait_for_log(agent, text):
    wait_until(lambda: text in agent.log_path.read_text(), f"'{text}' in the agent's log")


def stop_controllers(cluster):
    for name in ("controller1", "controller0"):
        cluster.run_verb("kill", name)


@pytest.mark.parametrize("verb", ["kill", "pause", "stop"])
def test_client_does_not_notice_a_failover(cluster, agent, start_client, verb):
    client = start_client(agent.get_uri("db"))
    client.write_value(1)
    cookies = [client.start_write(2, index * MIB, MIB) for index in range(1, 9)]
    cluster.run_verb(verb, "controller0")
    for cookie in [*cookies, client.start_write(3, 16 * MIB, 32 * MIB)]:
        client.wait_for_request(cookie)
    assert [client.read_values(), client.read_values(MIB, 8 * MIB), client.read_values(16 * MIB, 32 * MIB)] == [
        [1], [2], [3]]


def test_open_waits_for_a_controller(cluster, agent, start_client):
    cluster.run_verb("pause", "controller0")
    start_client(agent.get_uri("db")).write_value(1)


def test_open_without_a_controller_names_each_address_and_leaves_no_attachment(cluster, agent, start_client):
    cluster.create_volume("first", "8MiB")
    client = start_client(agent.get_uri("first"))
    stop_controllers(cluster)
    with pytest.raises(NbdError):
        client.connect(agent.get_uri("db"))
    [line] = [line for line in agent.log_path.read_text().splitlines() if "refused: " in line]
    assert all(urlsplit(controller["uri"]).netloc in line for controller in cluster.controllers)
    cluster.run_verb("restart", "controller0")
    client.write_value(1)
    start_client(agent.get_uri("db")).write_value(1)


def test_disk_that_a_guest_fails_to_add_in_an_outage_is_not_attached(start_cluster, start_agent, start_client):
    cluster = start_cluster(data=2, parity=1, disk_size="64MiB")
    for name in ("first", "db"):
        cluster.create_volume(name, "8MiB")
    agent = start_agent(cluster)
    guest = start_client(agent.get_uri("first"), "-uuid", str(uuid.uuid4()))
    for name in ("disk0", "disk1"):
        cluster.run_verb("pause", name)
    with pytest.raises(NbdError):
        guest.connect(agent.get_uri("db"))
    for name in ("disk0", "disk1"):
        cluster.run_verb("resume", name)
    wait_for_log(agent, ": detached ")
    assert run_json(cluster, "volume", "show", "db")["attachments"] == []
    guest.write_value(1)


@pytest.mark.parametrize("verb", ["kill", "pause"])
def test_request_fails_after_the_timeout_and_later_ones_succeed(cluster, start_agent, start_client, verb):
    client = start_client(start_agent(cluster, "--request-timeout", "2s").get_uri("db"))
    cluster.run_verb("kill", "controller1")
    cluster.run_verb(verb, "controller0")
    start_time = time.monotonic()
    with pytest.raises(NbdError, match="EIO"):
        client.write_value(1)
    assert time.monotonic() - start_time >= 2
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    assert client.read_values() == [0]


def test_write_of_a_closed_connection_is_not_repeated(cluster, agent, start_client):
    client = start_client(agent.get_uri("db")).connect(agent.get_uri("db"))
    stop_controllers(cluster)
    client.start_write(1)
    wait_for_log(agent, "the connection was lost")
    client.cut_connection()
    cookie = client.start_write(2, MIB)
    cluster.run_verb("restart", "controller0")
    client.wait_for_request(cookie)
    assert client.read_values() == [0]


@pytest.mark.parametrize("is_killed", [True, False])
def test_write_in_transit_overwrites_another_host_only_while_its_client_lives(cluster, start_agent, start_client,
                                                                              is_killed):
    """The stopped worker's kernel acknowledges every packet, so only the worker's answer to a probe can confirm it."""
    cluster.run_admin("volume", "set", "db", "--shared")
    with Relay(cluster.uri) as relay:
        agent = start_agent(None, "--controller", relay.address)
        client = start_client(agent.get_uri("db"))
        session = relay.hold_last_session()
        cookie = client.start_write(1)
        other_client = start_client(start_agent(cluster).get_uri("db"))
        agent.signal_worker(client.process.pid, signal.SIGSTOP)
        if is_killed:
            client.kill()
        other_client.write_value(2)
        session.is_held = False
        session.is_released.set()
        time.sleep(1)
        assert other_client.read_values() == [2]
        agent.signal_worker(client.process.pid, signal.SIGCONT)
        if is_killed:
            wait_until(lambda: not agent.list_workers(), "the worker's end")
        else:
            client.wait_for_request(cookie)
        assert other_client.read_values() == [2 if is_killed else 1]


def test_hosts_of_a_shared_volume_write_the_same_blocks(cluster, start_agent, start_client):
    """Each write needs a probe, whose answer lies behind the later writes."""
    cluster.run_admin("volume", "set", "db", "--shared")
    agents = [start_agent(cluster) for _ in range(2)]
    clients = [start_client(agent.get_uri("db")) for agent in agents]
    ranges = [(0, 4096), (MIB, 8 * MIB), (10 * MIB, 8 * MIB), (20 * MIB, 4096), (32 * MIB, 32 * MIB)]
    for _ in range(3):
        requests = [(client, client.start_write(index + 1, *byte_range))
                    for byte_range in ranges for index, client in enumerate(clients)]
        for client, cookie in requests:
            client.wait_for_request(cookie)
    for byte_range in ranges:
        assert clients[0].read_values(*byte_range) == clients[1].read_values(*byte_range) in ([1], [2])


def test_throttled_volume_keeps_its_connection(cluster, agent, start_client):
    """The controller reads nothing for longer than the agent waits for a packet."""
    cluster.run_admin("volume", "set", "db", "--max-bandwidth", "2MiB")
    client = start_client(agent.get_uri("db"))
    for cookie in [client.start_write(1, index * 12 * MIB, 12 * MIB) for index in range(2)]:
        client.wait_for_request(cookie)
    assert "leaving the controller" not in agent.log_path.read_text()


def test_client_writes_again_when_its_volume_is_no_longer_read_only(cluster, agent, start_client):
    client = start_client(agent.get_uri("db"))
    client.write_value(1)
    cluster.run_admin("volume", "set", "db", "--read-only")
    for _ in range(2):
        with pytest.raises(NbdError, match="EPERM"):
            client.write_value(2)
    assert client.read_values() == [1]
    cluster.run_admin("volume", "set", "db", "--no-read-only")
    client.write_value(3)
    assert client.read_values() == [3]


def test_worker_reads_changed_addresses(cluster, start_agent, start_client, work_directory):
    path = work_directory / "agent.toml"
    addresses = [urlsplit(controller["uri"]).netloc for controller in cluster.controllers]
    path.write_text(f"[sockets.default]\ncontrollers = ['{addresses[0]}']\n")
    client = start_client(start_agent(None, "--config", path).get_uri("db"))
    path.write_text(f"[sockets.default]\ncontrollers = {addresses}\n")
    cluster.run_verb("kill", "controller0")
    client.write_value(1)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_client_resumes_after_the_server_has_lost_power(namespace_cluster, start_agent, start_client, is_acknowledged):
    """No packet ends the connection, and the old one never gets a reset."""
    cluster = namespace_cluster
    cluster.run_verb("stop", "controller1")
    cluster.create_volume("db", "8MiB")
    agent = start_agent(cluster)
    client = start_client(agent.get_uri("db"))
    [connection] = run_json(cluster, "volume", "show", "db")["connections"]
    port = connection["peer_address"].rpartition(":")[2]
    cluster.run_verb("pause", "controller0")
    if is_acknowledged:
        cookie = client.start_write(1)
        # A connection to a disk can have the same source port.
        socket_filter = ["sport", urlsplit(cluster.controllers[0]["uri"]).port, "dport", port]
        wait_until(lambda: int(cluster.run_in_namespace("ss", "-Htn", *socket_filter).stdout.split()[1]) > 4096,
                   "the request in the controller's socket")
    cluster.run_in_namespace("nft", "add table inet outage; add chain inet outage input { type filter hook input "
                             f"priority 0; }}; add rule inet outage input tcp dport {port} drop; "
                             f"add rule inet outage input tcp sport {port} drop")
    if not is_acknowledged:
        cookie = client.start_write(1)
    cluster.run_in_namespace(BIN_DIRECTORY / "ecvol", "cluster", "restart", cluster.directory, "controller0")
    client.wait_for_request(cookie)
    assert client.read_values() == [1] and "the server sends no packets" in agent.log_path.read_text()


def test_pre_shared_key_selects_the_identity(start_cluster, start_agent, start_client, work_directory):
    keys_path, wrong_key_path = work_directory / "keys.psk", work_directory / "wrong.psk"
    keys_path.write_text(f"alice:{'ab' * 32}\nbob:{'cd' * 32}\n")
    wrong_key_path.write_text(f"alice:{'ef' * 32}\n")
    cluster = start_configured_cluster(
        start_cluster, work_directory / "ecvold.toml", f"tls.psk_file = '{keys_path}'\n"
        "identity.alice.volumes = ['db']\nidentity.bob.read_only_volumes = ['db']", "--standby")
    cluster.create_volume("db", "64MiB")
    alice, bob = (start_agent(cluster, "--tls-psk-file", keys_path, "--tls-user", name) for name in ("alice", "bob"))
    for agent, text in ((start_agent(cluster), "TLS"), (start_agent(cluster, "--tls-psk-file", wrong_key_path), "TLS")):
        assert text in run_program("qemu-img", "info", agent.get_uri("db"), expected_status=1).stderr
    writer, reader = start_client(alice.get_uri("db")), start_client(bob.get_uri("db"))
    assert reader.evaluate("connections[-1].is_read_only()")
    cluster.run_verb("kill", "controller0")
    writer.write_value(1, 0, 32 * MIB)
    assert reader.read_values(0, 32 * MIB) == [1]
    reader.kill()
    wait_until(lambda: ": detached " in bob.log_path.read_text(), "the detachment by an identity that may only read")
