"""A replaced disk stays usable until its replacement is complete."""

from harness import verify_pattern, wait_until, write_pattern


def test_replacement_of_the_wrong_index_needs_confirmation_and_can_be_undone(cluster):
    uri = cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    cluster.run_admin("rebuild", "set", "--cap", "16KiB")
    cluster.run_admin("disk", "offline", 2)
    cluster.run_verb("kill", "disk1")
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 0, "the loss of member 1")
    wrong_command = ["disk", "replace", 2, cluster.disks[6]["uri"]]
    assert "only offline" in cluster.run_admin(*wrong_command, expected_status=1).stderr
    cluster.run_admin(*wrong_command, "--yes")
    assert cluster.get_status()["members"][2]["former_address"] == cluster.disks[2]["uri"]
    write_pattern(uri, 2)

    assert "--yes" in cluster.run_admin("disk", "cancel", 2, expected_status=1).stderr
    cluster.run_admin("disk", "cancel", 2, "--yes")
    cluster.run_admin("disk", "online", 2)
    cluster.run_admin("disk", "replace", 1, cluster.disks[6]["uri"], "--force")
    cluster.finish_rebuild()
    assert cluster.get_status()["members"][2]["address"] == cluster.disks[2]["uri"]
    verify_pattern(uri, 2)
    cluster.check_parity()
