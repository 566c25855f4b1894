"""Backups from a set of a fleet."""

from fleet_support import Pod
from snapshot_model import list_states


def test_only_a_backup_takes_a_name_that_the_fleet_has(start_cluster, start_agent):
    pod, vault = Pod(start_cluster, 3, 2, data=2, parity=1), start_cluster()
    agent = start_agent(None, "--fleet", pod.path)
    pod.run_fleet("volume", "create", "db", "--size", "8MiB", "--set", "set0")
    backup = ["--set", "set0", "snapshot", "backup", "db", "--address", agent.socket]
    target = ["--to-set", "set1", "--to-address", agent.socket]
    pod.run_command("--set", "set0", "snapshot", "create", "first", "db")
    send = ["--set", "set0", "snapshot", "send", "db/first", "--address", agent.socket]
    assert "--volume" in pod.run_command(*send, *target, expected_status=1).stderr
    pod.run_command(*backup, *target, "--prefix", "copy.")
    volumes = pod.read_json("volume", "list")["volumes"]
    assert {volume["name"]: volume["set"] for volume in volumes} == {"db": "set0", "copy.db": "set1"}
    pod.run_command(*backup, *target)
    assert pod.run_fleet("volume", "find", "db").stdout.strip() == "set0"

    # This set is outside the fleet.
    pod.run_command(*backup, "--to", vault.socket, "--label", "vault")
    assert list(list_states(vault, "db").values()) == ["ready"]
