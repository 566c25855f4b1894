"""Expected failures for the README's known issues of the writer rule. A failed assertion is a real failure."""

import errno

import pytest

from daemon_support import run_json
from raw_client import RawClient
from stored_set import load_images, start_on_images
from test_single_writer import HOSTS, restart_controller, send_start_notification, show_volume, write_value
from test_stored_states import upgrade_set_with_unwritten_guest
from test_writer_fences import (MAX_REPLACED_CLIENT_COUNT, deliver_late_first_write, start_proxied_guest,
                                wait_for_connection_count)
from test_writer_processes import (OTHER_HEAP_INDEX, check_write_access, end_source_after_close_of_destination,
                                   leave_fence_after_kill, open_qcow2_image, read_from_node, reconnect_guest,
                                   write_from_node)


@pytest.fixture
def uri(cluster):
    return cluster.create_volume("db", "4MiB")


def expect_wrong_refusal(reason):
    return pytest.mark.xfail(strict=True, raises=PermissionError, reason=reason)


def expect_wrong_admission(reason):
    return pytest.mark.xfail(strict=True, raises=UnexpectedWriteError, reason=reason)


class UnexpectedWriteError(Exception):
    pass


def check_write_refusal(client):
    if write_value(client, 2) == 0:
        raise UnexpectedWriteError


def check_node_write_access(client, node_index):
    if error := write_from_node(client, node_index):
        raise OSError(error, "the write failed")


@expect_wrong_admission("it looks like the exit of a guest whose second start was killed")
def test_idle_destination_on_the_host_of_its_source_keeps_the_volume(cluster, uri):
    source = start_proxied_guest(f"{uri}+vm1")
    assert write_from_node(source, 1) == 0
    read_from_node(start_proxied_guest(f"{uri}+vm1"), OTHER_HEAP_INDEX)
    source.close()
    wait_for_connection_count(cluster, 0)
    assert write_from_node(source := reconnect_guest(uri), 1) == 0
    source.disconnect()
    wait_for_connection_count(cluster, 0)
    check_write_refusal(RawClient(f"{uri}+other"))


@expect_wrong_admission("its label declares that it does not reconnect")
def test_idle_writer_with_a_temporary_label_keeps_the_volume(cluster, uri):
    writer = RawClient(f"{uri}+tmp-1")
    assert write_value(writer, 1) == 0
    restart_controller(cluster)
    check_write_refusal(RawClient(f"{uri}+other"))


@expect_wrong_admission("it looks like a failed start")
def test_destination_without_any_request_keeps_the_volume_after_a_proxy_close(cluster, uri):
    end_source_after_close_of_destination(cluster, uri, has_read=False)
    check_write_refusal(RawClient(f"{uri}+other"))


@expect_wrong_admission("release 3.0.0 stored the same record for an idle writer and an ended one")
def test_writer_from_before_the_upgrade_keeps_the_volume(start_cluster):
    cluster = start_on_images(start_cluster, load_images("3_guest"))
    cluster.run_verb("restart", "controller0")
    cluster.wait_for_state("healthy")
    assert run_json(cluster, "volume", "show", "first")["writer"] == "127.0.0.1"
    check_write_refusal(RawClient(f"{cluster.uri}/first+other"))


@expect_wrong_admission("release 3.0.0 stored the same record for an idle guest and an ended one")
def test_guest_from_before_the_upgrade_keeps_an_unprotected_volume(start_cluster):
    cluster = upgrade_set_with_unwritten_guest(start_cluster)
    check_write_refusal(RawClient(f"{cluster.uri}/db+other"))


@expect_wrong_admission("a resize stores only the writer as `growing_client`")
def test_guest_that_has_not_written_keeps_the_volume_through_a_grow_with_lost_connections(cluster, uri):
    read_from_node(start_proxied_guest(f"{uri}+vm1"), 1)
    wait_for_connection_count(cluster, 0)
    cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    reconnect_guest(uri).close()  # This is the new node.
    wait_for_connection_count(cluster, 0)
    read_from_node(old_node := reconnect_guest(uri), 1)
    old_node.disconnect()
    wait_for_connection_count(cluster, 0)
    check_write_refusal(RawClient(f"{uri}+other"))


@expect_wrong_admission("it looks like a second connection of the writer")
def test_second_program_without_a_label_is_refused(uri):
    writer = RawClient(uri)
    assert write_value(writer, 1) == 0
    check_write_refusal(RawClient(uri))


@expect_wrong_refusal("a candidate that leaves the bounded list must be fenced")
def test_guest_writes_after_64_later_clients(uri):
    guest, *_readers = (RawClient(f"{uri}+vm{index}") for index in range(65))
    check_write_access(guest)


@expect_wrong_refusal("it may be a client whose fence was dropped")
def test_guest_without_start_notifications_writes_after_many_killed_programs(uri):
    for index in range(MAX_REPLACED_CLIENT_COUNT + 2):
        assert write_value(RawClient(f"{uri}+job{index}"), 1) == 0
    check_write_access(RawClient(f"{uri}+vm1"))


@expect_wrong_refusal("it looks like the first write of a live destination")
def test_source_writes_after_the_late_first_write_of_its_killed_destination(cluster, uri):
    check_write_access(deliver_late_first_write(cluster, uri, proxy_header=b""))


@expect_wrong_refusal("it looks like an idle guest after a proxy's reload")
def test_guest_that_is_killed_behind_a_proxy_after_a_read_releases_the_volume(cluster, uri):
    read_from_node(start_proxied_guest(f"{uri}+vm1"), 1)
    wait_for_connection_count(cluster, 0)
    check_write_access(RawClient(f"{uri}+other"))


@expect_wrong_refusal("it looks like an idle destination after a proxy's reload")
def test_exit_after_a_cancelled_migration_behind_a_proxy_releases_the_volume(cluster, uri):
    end_source_after_close_of_destination(cluster, uri, has_read=True)
    check_write_access(RawClient(f"{uri}+other"))


@expect_wrong_refusal("an earlier process or a new node of the guest may be idle")
@pytest.mark.parametrize("cause", ["restart", "resize"])
def test_proper_exit_after_a_proxy_close_releases_the_volume(cluster, uri, cause):
    assert write_value(start_proxied_guest(f"{uri}+vm1"), 1) == 0
    wait_for_connection_count(cluster, 0)
    if cause == "resize":
        cluster.run_admin("volume", "resize", "db", "--size", "8MiB")
    (reconnect_guest(uri) if cause == "resize" else start_proxied_guest(f"{uri}+vm1")).disconnect()
    wait_for_connection_count(cluster, 0)
    check_write_access(RawClient(f"{uri}+other"))


@expect_wrong_refusal("it looks like a replaced guest that reads its header again after a migration")
@pytest.mark.parametrize("host", ["127.0.0.1", HOSTS[0]])
@pytest.mark.parametrize("sends_start", [False, True])
def test_guest_that_writes_before_its_start_notification_starts_after_a_kill(cluster, uri, host, sends_start):
    leave_fence_after_kill(cluster, uri)
    for node_index in (2 * OTHER_HEAP_INDEX, 3 * OTHER_HEAP_INDEX):
        guest = open_qcow2_image(uri, host)
        check_node_write_access(guest, node_index)
        if sends_start:
            send_start_notification(f"{uri}+vm1", host)
        assert [write_value(RawClient(f"{uri}+tmp-1"), 2), write_from_node(guest, node_index)] == [errno.EPERM, 0]
        guest.disconnect()
        wait_for_connection_count(cluster, 0)
        assert (show_volume(cluster)["writer"], show_volume(cluster)["fenced_clients"]) == (None, ["127.0.0.1+vm1"])


@expect_wrong_refusal("it looks like a replaced guest that reads its header again after a migration")
@pytest.mark.parametrize("cause", ["no_node", "killed_writer"])
def test_guest_that_writes_before_its_start_notification_starts_on_a_fenced_host(cluster, uri, cause):
    leave_fence_after_kill(cluster, uri)
    if cause == "no_node":
        check_write_access(open_qcow2_image(uri))
        return
    assert write_value(start_proxied_guest(f"{uri}+vm1", HOSTS[0]), 1) == 0
    wait_for_connection_count(cluster, 0)
    check_node_write_access(open_qcow2_image(uri), 2 * OTHER_HEAP_INDEX)


@expect_wrong_refusal("it looks like an idle destination after a proxy's reload")
def test_exit_after_a_killed_second_start_on_its_host_releases_the_volume(cluster, uri):
    guest = start_proxied_guest(f"{uri}+vm1")
    assert write_value(guest, 1) == 0
    read_from_node(start_proxied_guest(f"{uri}+vm1"), 1)
    wait_for_connection_count(cluster, 1)
    guest.disconnect()
    wait_for_connection_count(cluster, 0)
    check_write_access(RawClient(f"{uri}+other"))


@expect_wrong_refusal("the switch to one writer only reorders the known processes, and a later one follows them all")
@pytest.mark.parametrize("event", ["migration", "reboot", "takeover"])
def test_guest_that_wrote_to_a_shared_volume_keeps_it_through_its_next_start(cluster, uri, event):
    cluster.run_admin("volume", "set", "db", "--shared")
    guest = start_proxied_guest(f"{uri}+vm1")
    for index in range(2):
        read_from_node(start_proxied_guest(f"{uri}+killed{index}"), 1)
    wait_for_connection_count(cluster, 1)
    assert write_value(guest, 1) == 0
    cluster.run_admin("volume", "set", "db", "--single-writer")
    if event == "reboot":
        guest.disconnect()
        wait_for_connection_count(cluster, 0)
    new_process = start_proxied_guest(f"{uri}+vm1", "127.0.0.1" if event == "reboot" else HOSTS[0])
    if event == "migration":
        guest.disconnect()
        wait_for_connection_count(cluster, 1)
    if event == "takeover":
        restart_controller(cluster)
    check_write_access(reconnect_guest(uri) if event == "takeover" else new_process)
