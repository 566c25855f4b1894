"""A set in a network namespace of its own, whose processes share one rate-limited link."""

import json
import subprocess
import time

import pytest

from harness import BIN_DIRECTORY, MIB, Cluster, check_logs, run_program, wait_until

LINK_BYTES_PER_SECOND = 25_000_000
VOLUME_SIZE = 200 * MIB


class NamespaceCluster(Cluster):
    """The admin sockets are files, so only the programs that use TCP have to enter the namespace."""

    def __init__(self, directory, process_id):
        super().__init__(directory)
        self.prefix = ["nsenter", "--target", process_id, "--user", "--net", "--preserve-credentials"]

    def run_in_namespace(self, *command):
        return run_program(*self.prefix, *command)

    def start_in_namespace(self):
        self.run_in_namespace("/sbin/ip", "link", "set", "lo", "up", "mtu", 9000)
        result = self.run_in_namespace(BIN_DIRECTORY / "ecvol", "cluster", "up", self.directory, "--json", "--standby",
                                       "--disk-size", "128MiB")
        description = json.loads(result.stdout)
        self.disks, self.controllers = description["disks"], description["controllers"]
        self.select_controller(0)


@pytest.fixture
def namespace_cluster(memory_directory):
    # The namespace lives until this process's input is closed and the nodes have stopped.
    with subprocess.Popen(["unshare", "--map-root-user", "--net", "sh", "-c", "echo ready; cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None
        if not holder.stdout.readline():
            pytest.skip("network namespaces are unavailable")
        cluster = NamespaceCluster(memory_directory / "cluster", holder.pid)
        try:
            cluster.start_in_namespace()
            yield cluster
            check_logs(cluster.directory.glob("*.log"))
        finally:
            cluster.delete_nodes()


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
