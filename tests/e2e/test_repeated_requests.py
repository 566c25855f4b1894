"""An admin request that is repeated with its `request_id` succeeds, and changes nothing a second time."""

import http.client
import json
import socket
from contextlib import closing

import pytest

from client_support import restart_controller, show_volume, wait_for_connection_count
from daemon_support import run_json
from harness import wait_until


@pytest.fixture
def cluster(start_cluster):
    started_cluster = start_cluster()
    started_cluster.create_volume("db", "8MiB")
    return started_cluster


@pytest.fixture
def send_request(cluster):
    def send(operation, request_id="r1", **arguments):
        with closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(cluster.socket)
            connection.request("POST", f"/v1/{operation}", json.dumps({"request_id": request_id, **arguments}))
            return json.load(connection.getresponse())
    return send


def list_snapshot_ids(cluster):
    return [snapshot["id"] for snapshot in run_json(cluster, "snapshot", "list")]


@pytest.mark.parametrize("selector", [{"volumes": "db"}, {"group": True}])
def test_repeated_rollback_keeps_later_writes(cluster, agent, start_client, send_request, selector):
    def roll_back(request_id):
        reply = send_request("snapshot/rollback", request_id, name="monday", **selector)
        assert "error" not in reply, reply
        return reply["remaining_bytes"]

    def read_values():
        client.connect(agent.get_uri("db+ro"))
        values = client.read_values()
        client.disconnect()
        wait_until(lambda: not show_volume(cluster)["attachments"], "the detachment")
        wait_for_connection_count(cluster, 0)
        return values

    cluster.run_admin("snapshot", "create", "monday", "db")
    while roll_back("r1") != 0:
        pass
    client = start_client(agent.get_uri("db"))
    client.write_value(1)
    client.disconnect()
    restart_controller(cluster)
    assert read_values() == [1] and roll_back("r1") == 0 and read_values() == [1]
    while roll_back("r2") != 0:
        pass
    assert read_values() == [0]
    cluster.run_admin("snapshot", "delete", "db/monday")
    assert roll_back("r2") == 0


@pytest.mark.parametrize("operation, selects_host", [("evict", False), ("evict", True), ("detach", True)])
def test_repeated_eviction_keeps_the_successor(cluster, agent, start_client, send_request, operation, selects_host):
    selector = {"host": agent.directory.name} if selects_host else {"name": "db"}
    start_client(agent.get_uri("db")).write_value(1)
    assert len(send_request(f"volume/{operation}", **selector)["attachments"]) == 1
    successor = start_client(agent.get_uri("db"))
    successor.write_value(2)
    restart_controller(cluster)
    assert send_request(f"volume/{operation}", **selector)["attachments"] == []
    successor.write_value(3)
    assert send_request(f"volume/{operation}", "r2", **selector)["attachments"] != []


def test_repeated_snapshot_requests_succeed_and_spare_a_later_snapshot(cluster, send_request):
    snapshots = send_request("snapshot/create", name="monday", all=True)
    restart_controller(cluster)
    assert [snapshot["id"] for snapshot in snapshots] == list_snapshot_ids(cluster)
    assert send_request("snapshot/create", name="monday", all=True)[0]["id"] == snapshots[0]["id"]
    assert send_request("snapshot/create", "r2", name="monday", all=True)["error"]["code"] == "ALREADY_EXISTS"
    for _ in range(2):
        assert send_request("snapshot/delete", name="monday", volumes="db") == {"snapshot_count": 1}
    assert send_request("snapshot/create", name="monday", all=True) == list_snapshot_ids(cluster) == []
    cluster.run_admin("snapshot", "create", "monday", "db")
    assert send_request("snapshot/delete", name="monday", volumes="db") == {"snapshot_count": 1}
    assert len(list_snapshot_ids(cluster)) == 1


def test_repeated_setting_keeps_a_later_one(cluster, send_request):
    def send_settings():
        assert send_request("volume/unprotect", name="db")["is_successful"]
        assert send_request("volume/set", name="db", max_iops=100)["is_successful"]

    send_settings()
    assert show_volume(cluster)["max_iops"] == 100
    cluster.run_admin("volume", "protect", "db")
    cluster.run_admin("volume", "set", "db", "--max-iops", 200)
    send_settings()
    assert (show_volume(cluster)["is_protected"], show_volume(cluster)["max_iops"]) == (True, 200)
