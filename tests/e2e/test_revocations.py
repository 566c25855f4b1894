"""A revocation lasts as long as the revoked process, whatever its agent and its connections do."""

import signal
import uuid

import pytest

from agent import ClientProcess, NbdError
from client_support import HOSTS
from daemon_support import run_json
from harness import verify_pattern, wait_until, write_pattern
from raw_client import RawClient
from test_admin_tls import RemoteSet

GUEST = ("-uuid", str(uuid.UUID(int=0xabc)))


def list_states(cluster):
    return [entry["state"] for entry in run_json(cluster, "volume", "show", "db")["attachments"]]


def kill_worker(agent, client):
    agent.signal_worker(client.process.pid, signal.SIGKILL)


def rename_host(agent, client):
    agent.kill_listener()
    agent.command[agent.command.index("--host-name") + 1] = "renamed"
    agent.start_listener()
    kill_worker(agent, client)


def disconnect(_, client):
    client.disconnect()


def cut_connection(_, client):
    client.cut_connection()


@pytest.mark.parametrize("arguments", [(), GUEST])
@pytest.mark.parametrize("end_connection", [kill_worker, rename_host, disconnect, cut_connection])
def test_evicted_process_never_attaches_again(cluster, agent, start_client, arguments, end_connection):
    uri = cluster.create_volume("db", "8MiB")
    client = start_client(agent.get_uri("db"), *arguments)
    client.write_value(1)
    cluster.run_admin("volume", "evict", "db")
    write_pattern(uri, 2)
    end_connection(agent, client)
    # Each attempt follows the detach that the previous one may have caused.
    for _ in range(3):
        with pytest.raises(NbdError, match="policy"):
            client.connect(agent.get_uri("db"))
    assert list_states(cluster) == ["revoked"]
    client.kill()
    wait_until(lambda: not list_states(cluster), "the detach")
    verify_pattern(uri, 2)


@pytest.mark.parametrize("end_connection", [ClientProcess.disconnect, ClientProcess.cut_connection])
def test_operator_readmits_an_evicted_process_that_has_closed_the_volume(cluster, agent, start_client, end_connection):
    cluster.create_volume("db", "8MiB")
    client = start_client(agent.get_uri("db"))
    cluster.run_admin("volume", "evict", "db")
    end_connection(client)
    cluster.run_admin("volume", "detach", "--host", "host1")
    client.connect(agent.get_uri("db")).write_value(1)


@pytest.mark.parametrize("host", [HOSTS[0], ",".join(HOSTS[:2])])
def test_eviction_of_an_address_ends_its_direct_writers(cluster, host):
    uri = cluster.create_volume("shared", "8MiB")
    cluster.run_admin("volume", "set", "shared", "--shared")
    cluster.create_volume("db", "8MiB")
    cluster.run_admin("volume", "attach", "db", "--label", "node", "--address", ",".join(HOSTS[:2]))
    evicted, other = RawClient(uri, source_host=HOSTS[0]), RawClient(uri)
    cluster.run_admin("volume", "evict", "--host", host)
    with pytest.raises(ConnectionError):
        evicted.write_value(1)
    assert other.write_value(2) == 0 and list_states(cluster) == ["revoked"]


def test_host_with_an_identity_rule_changes_only_the_attachments_of_its_volumes(start_cluster, work_directory):
    remote_set = RemoteSet(start_cluster, work_directory)
    remote_set.reload_configuration('[identity.host]\nvolumes = ["web"]\nread_only_volumes = ["db"]\n')
    remote_set.cluster.create_volume("web", "8MiB")
    remote_set.run_as("host", "volume", "evict", "--host", "host2")
    remote_set.cluster.create_volume("db", "8MiB")
    for name, expected_status in (("web", 0), ("db", 1)):
        for arguments in (("attach", name, "--label", "a", "--address", "127.0.0.1"), ("evict", name),
                          ("detach", name, "--attachment", "a"), ("readmit", name)):
            remote_set.run_as("host", "volume", *arguments, expected_status=expected_status)
    assert "every volume" in remote_set.run_as("host", "volume", "evict", "--host", "host2", expected_status=1).stderr
