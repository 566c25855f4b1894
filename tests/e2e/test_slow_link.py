"""A set in a network namespace of its own, whose processes share one rate-limited link."""

import time

import pytest

from harness import MIB, wait_until

LINK_BYTES_PER_SECOND = 25_000_000
VOLUME_SIZE = 200 * MIB


@pytest.mark.parametrize("pacer_arguments", [[], ["--floor", "800MB"]], ids=["default", "unreachable_floor"])
def test_rebuild_on_a_slow_link_keeps_the_lease_and_every_disk(namespace_cluster, pacer_arguments):
    cluster = namespace_cluster
    uri = cluster.create_volume("volume", VOLUME_SIZE)
    cluster.run_in_namespace("qemu-io", "-f", "raw", "-c", f"write -P 7 0 {VOLUME_SIZE}", uri)
    wait_until(lambda: cluster.get_status()["destage_backlog_bytes"] == 0, "an empty destage backlog")
    cluster.run_admin("rebuild", "set", *pacer_arguments)
    cluster.run_verb("kill", cluster.disks[0]["name"])
    cluster.wait_for_state("degraded")
    # The queue holds 3 s of traffic, so only the sender can keep it short.
    cluster.run_in_namespace("/sbin/tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate",
                             f"{LINK_BYTES_PER_SECOND}bps", "burst", "64k", "latency", "3s")
    initial_status = cluster.get_status()

    cluster.run_admin("disk", "replace", 0, cluster.disks[12]["uri"])
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        cluster.run_in_namespace("qemu-io", "-f", "raw", "-c", "write -P 7 0 4096", "-c", "read -P 7 1M 4096", uri)
    status = cluster.get_status()
    assert (status["state"], status["term"]) == ("rebuilding", initial_status["term"])
    for counter in ("disconnects", "request_timeouts"):
        assert status["counters"][counter] == initial_status["counters"][counter], counter
    assert status["members"][0]["rebuild"]["checkpoint_bytes"] > 0

    cluster.run_in_namespace("/sbin/tc", "qdisc", "delete", "dev", "lo", "root")
    cluster.finish_rebuild()
    cluster.run_in_namespace("qemu-io", "-f", "raw", "-c", f"read -P 7 0 {VOLUME_SIZE}", uri)
