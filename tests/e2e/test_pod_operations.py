"""The placement of volumes, the key rotation and the blank drives of a pod."""

import secrets

from fleet_support import Pod
from harness import BIN_DIRECTORY, run_ecvol, run_program, wait_until


def test_creation_in_a_set_without_redundancy_warns(start_cluster):
    pod = Pod(start_cluster, 3, 1, data=2, parity=1)
    pod.cluster.run_verb("kill", "disk1")
    wait_until(lambda: pod.list_sets()[0]["state"] == "degraded", "the absence")
    assert "set0 has no redundancy" in pod.run_fleet("volume", "create", "db", "--size", "8MiB").stderr


def test_controller_starts_while_the_disk_servers_have_two_keys(work_directory):
    path, key_path = work_directory / "fleet.toml", work_directory / "disks.psk"
    key_path.write_text(f"pod:{secrets.token_hex(32)}\n")
    path.write_text('credentials = "credentials"\ndisk_psk_file = "disks.psk"\n' + "".join(
        f'[servers.s{index}]\naddress = "127.0.0.{index}"\ndrives.7001 = "/dev/example"\n' for index in (1, 2, 3)))
    run_ecvol("certificate", "create-authority", work_directory / "authority")
    run_ecvol("certificate", "issue", "server", "--role", "server", "--authority", work_directory / "authority",
              "--output", work_directory / "credentials/server", "--address=127.0.0.1")
    plan = run_ecvol("fleet", "plan", "--data", 2, "--parity", 1, "--sets", 1, "--fleet", path).stdout
    path.write_text(path.read_text() + plan)
    run_ecvol("fleet", "configure", "s1", "--output", work_directory / "s1", "--fleet", path)
    command = [BIN_DIRECTORY / "ecvold", "--config", work_directory / "s1/set0.toml", "--print-config"]
    run_program(*command)

    key_path.write_text(key_path.read_text() + f"pod2:{secrets.token_hex(32)}\n")
    run_program(*command)


def test_drive_borrowed_for_a_dead_drive_is_not_given_to_a_rebooting_server(start_cluster):
    """The only blank drive is on server 7. A second set's member shows that server 4 answers."""
    pod = Pod(start_cluster, 8, 2, "engine.spare_timeout=2s", extra_disk_count=1, data=4, parity=3)
    pod.cluster.run_verb("kill", "server1")
    wait_until(lambda: pod.list_sets()[0].get("members", [{}, {}])[1].get("needs_spare"), "the drive timeout")
    pod.cluster.run_verb("kill", "disk4")
    wait_until(lambda: pod.count_log_lines("rebuild_started") > 0, "a rebuild")
    assert pod.count_log_lines("rebuild_started: member 1 ") == 0, "the member of the silent server is rebuilt"
    assert pod.count_log_lines("rebuild_started: member 4 ") > 0
