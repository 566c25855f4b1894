"""The space of snapshots, and their number, through the command line."""

import pytest

from daemon_support import run_json
from format_reader import SetReader
from harness import BIN_DIRECTORY, MIB, wait_until
from snapshot_model import check_export, create_filled_volume, list_states, restart_controller, write_random
from stored_full_snapshot_set import DATA_SIZES, EXTENT_SIZE, SIZES, STORED_SUFFIX
from stored_set import GEOMETRY, MEMBER_COUNT, load_images, read_images, start_on_images


def get_health_code(cluster):
    return cluster.get_status()["health"]["code"]


def overwrite_volume(cluster, name, size):
    content = bytearray(size)
    write_random(f"{cluster.uri}/{name}", 0, size, content)
    check_export(f"{cluster.uri}/{name}", content)


def start_upgraded_set(start_cluster):
    cluster = start_on_images(start_cluster, load_images(STORED_SUFFIX))
    restart_controller(cluster)
    wait_until(lambda: get_health_code(cluster) == "SNAPSHOTS_UNPROTECTED", "the warning")
    wait_until(lambda: run_json(cluster, "volume", "show", "sparse")["snapshot_space_bytes"] > EXTENT_SIZE,
               "the reservation")
    volumes = run_json(cluster, "volume", "list")
    assert [volume["name"] for volume in volumes if volume["has_unprotected_snapshots"]] == ["large"]
    return cluster


def test_full_set_keeps_a_snapshot_by_default_and_refuses_the_next(cluster):
    _, content = create_filled_volume(cluster, "db", 8 * MIB)
    cluster.run_admin("snapshot", "create", "monday", "db")
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    overwrite_volume(cluster, "db", 8 * MIB)
    restart_controller(cluster)
    overwrite_volume(cluster, "db", 8 * MIB)
    check_export(f"{cluster.uri}/db/monday", content)
    assert "--snapshot-reserve" in cluster.run_admin("snapshot", "create", "tuesday", "db", expected_status=1).stderr


def test_reserve_of_a_new_volume_is_consent_and_an_expiry_shows_in_health(cluster):
    cluster.run_admin("volume", "create", "db", "--size", "8MiB", "--snapshot-reserve", "2MiB")
    overwrite_volume(cluster, "db", 8 * MIB)
    cluster.create_volume("filler", cluster.get_status()["free_bytes"])
    cluster.run_admin("snapshot", "create", "monday", "db")
    refusal = cluster.run_admin("volume", "set", "db", "--snapshot-reserve", "auto", expected_status=1)
    assert "no space" in refusal.stderr
    overwrite_volume(cluster, "db", 8 * MIB)
    assert list_states(cluster) == {"db/monday": "expired"}
    assert get_health_code(cluster) == "SNAPSHOTS_EXPIRED"
    cluster.run_admin("snapshot", "delete", "db/monday")
    cluster.run_admin("volume", "set", "db", "--snapshot-reserve", "auto")
    assert get_health_code(cluster) == "OK"
    assert not run_json(cluster, "volume", "show", "db")["has_snapshot_reserve"]


def check_stored_snapshot(cluster, name):
    check_export(f"{cluster.uri}/{name}/monday", (b"\1" * DATA_SIZES[name]).ljust(SIZES[name], b"\0"))


def test_snapshot_of_release_5_stays_protected_where_the_space_has_existed(start_cluster):
    cluster = start_upgraded_set(start_cluster)
    overwrite_volume(cluster, "sparse", SIZES["sparse"])
    restart_controller(cluster)
    wait_until(lambda: run_json(cluster, "volume", "show", "large")["has_unprotected_snapshots"], "the survey")
    assert run_json(cluster, "volume", "show", "sparse")["snapshot_space_bytes"] == 3 * EXTENT_SIZE
    overwrite_volume(cluster, "large", SIZES["large"])
    assert list_states(cluster) == {"large/monday": "expired", "sparse/monday": "ready"}
    check_stored_snapshot(cluster, "sparse")


def test_snapshot_of_release_5_gets_its_space_once_that_is_free(start_cluster):
    cluster = start_upgraded_set(start_cluster)
    cluster.run_admin("volume", "delete", "sparse", "--with-snapshots")
    wait_until(lambda: get_health_code(cluster) == "OK", "the reservation")
    wait_until(lambda: cluster.get_status()["freeing_bytes"] == 0, "the zeroing")
    cluster.create_volume("rest", cluster.get_status()["free_bytes"])
    overwrite_volume(cluster, "large", SIZES["large"])
    check_stored_snapshot(cluster, "large")


def test_documented_format_reads_packed_snapshots(start_cluster):
    cluster = start_cluster(**GEOMETRY | {"disk_size": 64 * MIB})
    uri, content = create_filled_volume(cluster, "db", 16384)
    contents = {}
    for index in range(14):
        name = f"{'x' * 90}-2027{index * 7:03}" if index != 12 else "other"
        cluster.run_admin("snapshot", "create", name, "db")
        contents[f"db/{name}"] = bytes(content)
        write_random(uri, index % 4 * 4096, 4096, content)
    cluster.run_admin("snapshot", "delete", contents.popitem()[0])
    cluster.run_verb("stop", "controller0")
    reader = SetReader(read_images(cluster)[:MEMBER_COUNT])
    assert reader.state.feature_flags & 16
    assert reader.read_volumes() == {**contents, "db": content}


@pytest.mark.cpu_bound
@pytest.mark.skipif(BIN_DIRECTORY.parent.name in ("asan", "tsan"), reason="a sanitizer alone outlasts the lease")
def test_snapshot_of_4096_volumes_keeps_the_term(start_cluster):
    cluster = start_cluster("--standby", disk_size="8GiB")
    cluster.create_volume("empty", 4096)
    cluster.run_admin("volume", "freeze", "empty")
    for start in range(0, 4095, 819):
        cluster.run_admin("volume", "clone", "empty", *(f"vm{index}" for index in range(start, start + 819)))
    term = cluster.get_status()["term"]
    for name in ("monday", "tuesday", "wednesday"):
        cluster.run_admin("snapshot", "create", name, "--all")
    status = cluster.get_status()
    assert (status["term"], status["snapshot_count"]) == (term, 3 * 4095)
