"""What the operator sees of drives that fail, are replaced, or return as an older copy."""

import json
import shutil
from pathlib import Path

from daemon_support import run_daemon
from harness import find_free_port, run_ecvol, verify_pattern, wait_until, write_pattern


def test_member_that_keeps_disconnecting_is_reported_copied_and_named_afterwards(start_cluster):
    cluster = start_cluster(disk_size="64MiB")
    uri = cluster.create_volume("volume", "8MiB")
    write_pattern(uri, 1)

    def is_failing():
        cluster.run_verb("kill", "disk1")
        cluster.wait_for_state("degraded")
        cluster.run_verb("restart", "disk1")
        cluster.wait_for_state("healthy")
        return cluster.get_status()["health"]["code"] == "MEMBER_FAILING"
    wait_until(is_failing, "the warning")
    assert "tolerates 1 more disk failure" in cluster.run_admin("health", expected_status=1).stdout

    cluster.run_admin("disk", "add-spare", cluster.disks[6]["uri"])
    wait_until(lambda: cluster.get_status()["counters"]["completed_copies"] == 1, "the copy")
    wait_until(lambda: cluster.get_status()["health"]["code"] == "OK", "the end of the warning")
    cluster.empty_cache()
    verify_pattern(uri, 1)
    last_row = cluster.run_admin("disk", "list").stdout.splitlines()[-1]
    assert last_row.split()[1:3] == [cluster.disks[1]["uri"], "replaced"] and last_row.endswith("was member 1")
    assert json.loads(cluster.run_admin("disk", "list", "--json").stdout)["former_drives"][0]["member_index"] == 1


def test_older_copy_of_every_disk_is_served_only_without_the_members_file(start_cluster, work_directory):
    cluster = start_cluster("--extra-disks", 3, data=2, parity=1, disk_size="64MiB")
    write_pattern(cluster.create_volume("volume", "8MiB"), 1)
    members, backups = cluster.disks[:3], cluster.disks[3:]

    def copy_disks(sources, targets):
        cluster.run_verb("down")
        for source, target in zip(sources, targets):
            shutil.copyfile(source["file"], target["file"])
        for disk in members:
            cluster.run_verb("restart", disk["name"])

    socket_path, port = work_directory / "set.sock", find_free_port()
    addresses, uri = [disk["uri"] for disk in members], f"nbd://127.0.0.1:{port}/volume"

    def get_decision():
        status = json.loads(run_ecvol("--socket", socket_path, "status", "--json").stdout)
        return status["state"] in ("healthy", "unavailable") and status["outage_cause"]

    copy_disks(members, backups)
    with run_daemon(socket_path, *addresses, port=port):
        assert wait_until(get_decision, "the takeover") == "none"
        write_pattern(uri, 2)
        members_path = Path(socket_path).with_suffix(".members.json")
        wait_until(members_path.exists, "the members file")
    copy_disks(backups, members)
    with run_daemon(socket_path, *addresses, port=port):
        assert wait_until(get_decision, "the refusal") == "copied_set"
    members_path.unlink()
    with run_daemon(socket_path, *addresses, port=port):
        assert wait_until(get_decision, "the takeover") == "none"
        verify_pattern(uri, 1)
