"""Which volumes `snapshot backup` takes as its target, and what it sends of a volume that a send has left partial."""

import re

import pytest

import backup_support
import stored_send_set
from backup_support import run_backup, run_observed_backup
from daemon_support import run_json
from harness import MIB
from snapshot_model import (BLOCK_SIZE, check_export, create_filled_volume, list_states, open_export,
                            restart_controller, write_random)
from stored_set import load_images, start_on_images


@pytest.fixture
def vault(start_cluster):
    return start_cluster()


def test_job_takes_an_empty_volume_only_after_an_operators_send(cluster, vault):
    _, content = create_filled_volume(cluster, "db", MIB)
    uri = vault.create_volume("db", MIB)
    [refusal] = run_backup(cluster, vault, "db", expected_status=1)
    assert "--prefix" in refusal["error"]["message"] and list_states(cluster) == {}
    check_export(uri, bytes(MIB))
    cluster.run_admin("snapshot", "create", "first", "db")
    cluster.run_admin("snapshot", "send", "db/first", "--to", vault.socket)
    [report] = run_backup(cluster, vault, "db")
    check_export(f"{vault.uri}/{report['name']}", content)


def test_job_leaves_a_volume_that_is_created_between_its_plan_and_its_send(cluster, vault, monkeypatch):
    create_filled_volume(cluster, "db", MIB)
    monkeypatch.setattr(backup_support, "READ_ONLY_OPERATION", re.compile("status"))
    operations = []

    def create_target(operation):
        operations.append(operation)
        # The plan has loaded the source, and found no target.
        if operations[-3:] == ["backup/create-snapshots", "volume/show", "volume/show"]:
            vault.create_volume("db", MIB)
        return False

    assert run_observed_backup(cluster, vault, create_target, "db")[0] == 1
    check_export(f"{vault.uri}/db", bytes(MIB))


@pytest.mark.parametrize("keeps_backup", [True, False])
def test_job_leaves_a_former_target_that_a_client_has_trimmed(cluster, vault, keeps_backup):
    create_filled_volume(cluster, "db", 16 * MIB)
    [report] = run_backup(cluster, vault, "db")
    with open_export(f"{vault.uri}/db") as handle:
        handle.trim(16 * MIB, 0)
    if not keeps_backup:
        vault.run_admin("snapshot", "delete", report["name"])
    assert run_json(vault, "volume", "show", "db")["allocated_bytes"] == 0
    run_backup(cluster, vault, "db", expected_status=1)
    check_export(f"{vault.uri}/db", bytes(16 * MIB))


def abandon_send(cluster, vault, stage):
    """Returns the content of the only complete backup, and the source's later content."""
    uri, old_content = create_filled_volume(cluster, "db", MIB)
    run_backup(cluster, vault, "db")
    new_content = bytearray(old_content)
    write_random(uri, 0, MIB, new_content)
    run_observed_backup(cluster, vault, lambda _: run_json(vault, "volume", "show", "db")["send_stage"] == stage, "db")
    vault.run_admin("snapshot", "abandon-send", "db")
    return old_content, new_content


@pytest.mark.parametrize("stage", ["copying", "verifying"])
def test_second_site_gets_no_abandoned_copy(cluster, vault, start_cluster, stage):
    site = start_cluster()
    old_content, new_content = abandon_send(cluster, vault, stage)
    restart_controller(vault)
    assert "abandoned" in vault.run_admin("volume", "show", "db").stdout
    [report] = run_backup(vault, site, "db", "--label", "offsite")
    check_export(f"{site.uri}/{report['name']}", old_content)
    run_backup(vault, site, "db", "--label", "offsite", expected_status=1)
    run_backup(cluster, vault, "db")
    assert not run_json(vault, "volume", "show", "db")["is_partial"]
    [report] = run_backup(vault, site, "db", "--label", "offsite")
    check_export(f"{site.uri}/{report['name']}", new_content)


@pytest.mark.parametrize("action", ["write", "rollback"])
def test_abandoned_copy_gets_backups_once_it_is_in_use(cluster, vault, start_cluster, action):
    site = start_cluster()
    _, content = abandon_send(cluster, vault, "verifying")
    vault.run_admin("snapshot", "create", "manual", "db")
    if action == "write":
        write_random(f"{vault.uri}/db", 0, BLOCK_SIZE, content)
    else:
        vault.run_admin("snapshot", "rollback", "db/manual")
    [report] = run_backup(vault, site, "db", "--label", "offsite")
    check_export(f"{site.uri}/{report['name']}", content)


def test_abandoned_send_of_release_5_fails_only_its_own_backup(start_cluster):
    cluster = start_on_images(start_cluster, load_images(stored_send_set.STORED_SUFFIX))
    restart_controller(cluster)
    cluster.run_admin("snapshot", "abandon-send", "vault.partial")
    arguments = ["vault.partial", "vault.complete", "--prefix", "site.", "--label", "offsite"]
    errors = [report["error"]["message"] for report in run_backup(cluster, cluster, *arguments, expected_status=1)
              if "error" in report]
    assert len(errors) == 1 and "vault.partial holds the partial copy of an abandoned send" in errors[0]
    write_random(f"{cluster.uri}/vault.partial", 0, BLOCK_SIZE, bytearray(BLOCK_SIZE))
    run_backup(cluster, cluster, *arguments)
