"""An older copy of a member runs at another address that the controller knows."""

import shutil
import time

from harness import run_program


def test_older_clone_does_not_displace_unreachable_member(cluster):
    member_disk, extra_disk = cluster.disks[0], cluster.disks[6]
    for disk in (member_disk, extra_disk):
        cluster.run_verb("kill", disk["name"])
    shutil.copyfile(member_disk["file"], extra_disk["file"])
    cluster.run_verb("restart", member_disk["name"])
    cluster.wait_for_state("healthy")
    uri = cluster.create_volume("a", "16MiB")
    run_program("qemu-io", "-f", "raw", "-c", "write -P 7 0 16M", uri)
    cluster.run_verb("restart", extra_disk["name"])

    cluster.run_verb("kill", member_disk["name"])
    time.sleep(3)  # The controller searches the other addresses once per second.
    cluster.run_verb("restart", member_disk["name"])

    cluster.wait_for_state("healthy")
    assert cluster.get_status()["members"][0]["address"] == member_disk["uri"]
    run_program("qemu-io", "-f", "raw", "-c", "read -P 7 0 16M", uri)
