"""`ecvol disk` on real processes: which disks it refuses, spares, cancellation, confirmation and the list."""

from harness import verify_pattern, write_pattern


def test_member_of_another_running_set_is_refused_with_force(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    uri = other_cluster.create_volume("db", "8MiB")
    write_pattern(uri, 1)
    other_cluster.run_admin("disk", "offline", 1)
    for index in (0, 1):
        result = cluster.run_admin("disk", "replace", 0, other_cluster.disks[index]["uri"], "--force",
                                   expected_status=1)
        assert "in use by a running controller" in result.stderr
    other_cluster.run_admin("disk", "online", 1)
    other_cluster.wait_for_state("healthy")
    assert other_cluster.get_status()["members"][0]["disconnect_count"] == 0
    verify_pattern(uri, 1)
