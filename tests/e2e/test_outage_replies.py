"""A standby that cannot end an outage does not delay its errors (P4)."""

import itertools
import time

import pytest

from agent import NbdError
from harness import BIN_DIRECTORY, MIB, run_program


@pytest.mark.parametrize("dead_count, fault", [
    (0, ("no-space", "on")), (2, ("no-space", "on")), (0, ("io-error", "16MiB", "240MiB", "persistent"))])
def test_error_of_an_outage_comes_from_the_controller(start_cluster, start_agent, start_client, dead_count, fault):
    cluster = start_cluster("--standby")
    cluster.create_volume("db", "64MiB")
    agent = start_agent(cluster, "--request-timeout", "40s")
    client = start_client(agent.get_uri("db"))
    client.write_value(1, 0, MIB)
    for index, disk in enumerate(cluster.disks[:3]):
        if index < dead_count:
            cluster.run_verb("kill", f"disk{index}")
        else:
            run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], *fault)
    error_count = 0
    # The journal takes writes until it needs its failing disks.
    for index in itertools.count():
        start_time = time.monotonic()
        try:
            client.write_value(2, index % 60 * MIB, 65536)
        except NbdError as error:
            assert "EIO" in str(error)
            error_count += 1
        # A held error takes up to the request timeout. The campaign checks the exact bound.
        assert time.monotonic() - start_time < 20
        if error_count == 3:
            break
