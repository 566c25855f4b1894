"""One tenant's load, stalled replies or connections cause no error and no outage for the others."""

import http.client
import json
import resource
import select
import socket
import time
from contextlib import closing, suppress

from daemon_support import list_event_types, run_json
from harness import BIN_DIRECTORY, MIB, run_program, wait_until
from raw_client import READ, TRIM, RawClient, encode_request


def get_volume_statistics(cluster):
    with closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(cluster.socket)
        connection.request("POST", "/v1/volume/statistics", "{}")
        return json.load(connection.getresponse())


def test_deep_queues_on_slow_disks_fail_nothing_and_do_not_block_a_light_tenant(start_cluster):
    cluster = start_cluster()
    heavy_uri, light_uri = cluster.create_volume("heavy", "64MiB"), cluster.create_volume("light", "4MiB")
    cluster.run_admin("volume", "set", "heavy", "--shared")
    light_client = RawClient(light_uri)
    RawClient(heavy_uri).write_range(0, b"\1" * 32 * MIB)
    light_client.write_range(0, b"\2" * 4096)
    cluster.empty_cache()
    light_client = RawClient(light_uri)
    clients = [RawClient(heavy_uri) for _ in range(32)]
    for disk in cluster.disks[:6]:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "latency", "105ms")
    start_time = time.monotonic()
    for client_index, client in enumerate(clients):
        client.socket.sendall(b"".join(encode_request(READ, (client_index * 64 + index) * 4096, 4096)
                                       for index in range(64)) + encode_request(TRIM, (32 + client_index) * MIB, MIB))
    assert light_client.read_range(0, 4096) == b"\2" * 4096
    for client in clients:
        assert len(client.receive_bytes(65 * 16 + 64 * 4096).replace(b"\1", b"")) == 65 * 16
    # The disks are slow, so the 2,048 reads reach them 256 at a time.
    assert time.monotonic() - start_time > 7 * 0.105
    statistics = {volume["name"]: volume for volume in get_volume_statistics(cluster)}
    assert statistics["heavy"]["overloaded_seconds"] > 0 == statistics["light"]["overloaded_seconds"]


def test_clients_that_read_no_replies_do_not_block_another_volume(cluster):
    frozen_clients = [RawClient(cluster.create_volume(f"frozen{index}", "32MiB")) for index in range(20)]
    client = RawClient(cluster.create_volume("db", "32MiB"))
    for frozen_client in frozen_clients:
        frozen_client.socket.sendall(encode_request(READ, 0, 32 * MIB) * 2)
    sockets = [frozen_client.socket for frozen_client in frozen_clients]
    wait_until(lambda: len(select.select(sockets, [], [], 0)[0]) >= 16, "the first replies")
    client.socket.settimeout(30)  # Half of the transfer timeout.
    client.write_range(0, bytes(MIB // 2))
    client.write_range(0, bytes(32 * MIB))


def test_clients_leave_descriptors_for_the_disks_and_the_admin_socket(start_cluster):
    cluster = start_cluster()
    uri = cluster.create_volume("db", "4MiB")
    resource.prlimit(cluster.controllers[0]["process_id"], resource.RLIMIT_NOFILE, (1024, 1024))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.run_verb("kill", "disk0")
    cluster.wait_for_state("degraded")
    wait_until(lambda: "connections_limited" in list_event_types(cluster), "the connection limit")
    clients = []
    with suppress(ConnectionError):
        while True:
            clients.append(RawClient(uri))
    assert 128 <= len(clients) < 1024
    cluster.run_verb("restart", "disk0")
    cluster.wait_for_state("healthy")
    clients[-1].write_range(0, bytes(4096))
    assert any("connections is reached" in event["message"] for event in run_json(cluster, "events"))


def test_disk_returns_while_clients_fill_a_low_descriptor_limit(start_cluster):
    cluster = start_cluster()
    uri = cluster.create_volume("db", "4MiB")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.run_verb("kill", "disk0")
    run_program("prlimit", "--nofile=1024:1024", BIN_DIRECTORY / "ecvol", "cluster", "restart", cluster.directory,
                "controller")
    cluster.wait_for_state("degraded")
    clients = []
    with suppress(ConnectionError, TimeoutError):
        while True:
            clients.append(RawClient(uri, timeout=20))
    assert 128 <= len(clients) < 1024
    cluster.run_verb("restart", "disk0")
    cluster.wait_for_state("healthy")
    clients[-1].write_range(0, bytes(4096))
