"""The set moves between its controllers: on request, back to rank 0, and to one that the clients reach."""

import time
from urllib.parse import urlsplit

import pytest

from harness import BIN_DIRECTORY, MIB, run_program, wait_until

# A standby then has 8 s to take over, and the next one waits for 0.8 s.
LONG_LEASE = "--controller-argument=--set=engine.lease_duration=2s"


def wait_for_service(cluster, rank):
    cluster.select_controller(rank)
    cluster.wait_for_state("healthy")


def wait_for_standby(cluster, rank):
    cluster.select_controller(rank)
    wait_until(lambda: "holds the lease" in (status := cluster.get_status())["reason"]
               and all(member["is_reachable"] for member in status["members"]), f"the standby of rank {rank}")


def drop_client_packets(cluster):
    port = urlsplit(cluster.controllers[0]["uri"]).port
    cluster.run_in_namespace("nft", "add table inet outage; add chain inet outage input { type filter hook input "
                             f"priority 0; }}; add rule inet outage input tcp dport {port} drop; "
                             f"add rule inet outage input tcp sport {port} drop")


def test_client_does_not_notice_a_hand_over(start_cluster, start_agent, start_client):
    cluster = start_cluster("--servers", 3, LONG_LEASE, data=2, parity=1, disk_size="128MiB")
    cluster.create_volume("db", "32MiB")
    client = start_client(start_agent(cluster).get_uri("db"))
    wait_for_standby(cluster, 1)
    assert "standby" in cluster.run_admin("controller", "hand-over", expected_status=1).stderr
    cluster.select_controller(0)
    cookies = [client.start_write(1, index * MIB, MIB) for index in range(16)]
    cluster.run_admin("controller", "hand-over")
    assert (cluster.get_status()["state"], cluster.get_status()["has_handed_over"]) == ("standby", True)
    for cookie in cookies:
        client.wait_for_request(cookie)
    assert client.read_values(0, 16 * MIB) == [1]
    wait_for_service(cluster, 1)

    term = cluster.get_status()["term"]
    cluster.run_verb("kill", "controller0")
    assert "no standby is ready" in cluster.run_admin("controller", "hand-over", expected_status=1).stderr
    assert cluster.get_status()["term"] == term


def test_set_returns_to_rank_0_unless_that_has_handed_it_over(start_cluster):
    cluster = start_cluster("--servers", 3, LONG_LEASE, "--controller-argument=--set=failback_delay=200ms", data=2,
                            parity=1, disk_size="128MiB")
    wait_for_standby(cluster, 1)
    cluster.select_controller(0)
    cluster.run_admin("controller", "hand-over")
    wait_for_service(cluster, 1)
    time.sleep(1)
    assert "lower rank" not in cluster.run_admin("events").stdout
    cluster.run_verb("restart", "controller0")
    wait_for_service(cluster, 0)
    cluster.select_controller(1)
    assert "lower rank" in cluster.run_admin("events").stdout


def test_standby_takes_over_from_a_controller_that_only_its_disks_reach(namespace_cluster, start_agent, start_client):
    cluster = namespace_cluster
    cluster.create_volume("db", "8MiB")
    client = start_client(start_agent(cluster).get_uri("db"))
    client.write_value(1)
    drop_client_packets(cluster)
    client.write_value(2)
    assert client.read_values() == [2]
    wait_until(lambda: cluster.get_status()["has_handed_over"], "the end of the first controller's term")


@pytest.mark.parametrize("namespace_cluster", [
    ["--servers", 5, "--data", 3, "--parity", 2, LONG_LEASE, "--controller-argument=--set=failback_delay=200ms"]
], indirect=True)
def test_set_returns_to_rank_0_only_when_the_hosts_reach_it(namespace_cluster, start_agent):
    cluster = namespace_cluster
    for name in ("controller0", "controller1"):
        cluster.run_verb("kill", name)
    wait_for_service(cluster, 2)
    drop_client_packets(cluster)
    start_agent(cluster)
    wait_until(lambda: cluster.get_status()["recent_host_count"] == 1, "the announcement at rank 2")
    for rank in (0, 1):
        cluster.run_in_namespace(BIN_DIRECTORY / "ecvol", "cluster", "restart", cluster.directory, f"controller{rank}")
        wait_for_standby(cluster, rank)
    # An agent announces its host at its start, and then every 10 s.
    start_agent(cluster)
    wait_until(lambda: cluster.get_status()["recent_host_count"] == 1, "the announcement at rank 1")
    time.sleep(1)
    cluster.select_controller(2)
    assert "lower rank" not in cluster.run_admin("events").stdout
    cluster.run_in_namespace("nft", "delete table inet outage")
    start_agent(cluster)
    wait_for_service(cluster, 0)


def test_idle_client_keeps_its_controller_while_another_one_asks_only_the_standby(start_cluster, start_client):
    cluster = start_cluster("--standby", LONG_LEASE, data=2, parity=1, disk_size="128MiB")
    client = start_client(cluster.create_volume("db", "8MiB"))
    term = cluster.get_status()["term"]
    end_time = time.monotonic() + 7
    while time.monotonic() < end_time:
        run_program("nbdinfo", "--size", f"{cluster.controllers[1]['uri']}/db", expected_status=1)
        time.sleep(0.2)
    assert (cluster.get_status()["state"], cluster.get_status()["term"]) == ("healthy", term)
    client.write_value(1)


@pytest.mark.parametrize("settings, expected_error", [
    (["rank=1"], "rank must be"),
    (["controllers=a:1,b:1", "http_listen=127.0.0.1:1", "rank=2"], "rank must be"),
    (["controllers=a:1,b:1"], "needs http_listen"),
    (["controllers=a:1,a:1", "http_listen=127.0.0.1:1"], "listed twice"),
    (["controllers=a", "http_listen=127.0.0.1:1"], "controllers: "),
])
def test_invalid_ranks_are_refused(settings, expected_error):
    arguments = [f"--set={setting}" for setting in settings]
    result = run_program(BIN_DIRECTORY / "ecvold", "--print-config", *arguments, expected_status=2)
    assert expected_error in result.stderr
