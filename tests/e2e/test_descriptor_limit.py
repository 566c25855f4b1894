"""Clients do not get the file descriptors that the disks need."""

import resource
from contextlib import suppress

from harness import BIN_DIRECTORY, run_program
from raw_client import RawClient

THREAD_COUNTS = {"foreground": 10, "destage": 7, "rebuild": 15}


def test_disks_return_although_their_connections_need_most_descriptors(start_cluster):
    settings = [f"--controller-argument=--set=resources.{role}_thread_count={count}"
                for role, count in THREAD_COUNTS.items()]
    cluster = start_cluster("--extra-disks", 0, *settings, data=10, parity=2)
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
    cluster.run_verb("restart", "disk0")
    cluster.wait_for_state("healthy")
    clients[-1].write_range(0, bytes(4096))
