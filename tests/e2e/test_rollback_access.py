"""What other tenants learn of a volume whose rollback is unfinished."""

import subprocess

from daemon_support import run_json
from harness import BIN_DIRECTORY, run_program, wait_until
from test_access import connect_client, make_psk_uri, psk_cluster  # noqa: F401


def test_refusal_during_a_rollback_reveals_nothing(psk_cluster, work_directory):  # noqa: F811
    cluster = psk_cluster
    writer = connect_client(make_psk_uri(cluster, "bob", "bob-db", work_directory / "keys.psk"))
    writer.pwrite(b"\1" * writer.get_size(), 0)
    cluster.run_admin("snapshot", "create", "secret", "bob-db")
    writer.pwrite(b"\2" * writer.get_size(), 0)
    writer.shutdown()
    for disk in cluster.disks:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "throttle", "200KB")

    def get_refusal(name):
        host, _, port = cluster.uri.removeprefix("nbd://").rpartition(":")
        return run_program("qemu-img", "info", "--object",
                           f"tls-creds-psk,id=tls,endpoint=client,username=alice,dir={work_directory}", "--image-opts",
                           f"driver=nbd,tls-creds=tls,host={host},port={port},export={name}",
                           expected_status=1).stderr.replace(name, "NAME")

    command = [BIN_DIRECTORY / "ecvol", "--socket", cluster.socket, "snapshot", "rollback", "bob-db/secret"]
    with subprocess.Popen(command):
        wait_until(lambda: run_json(cluster, "volume", "show", "bob-db")["rollback"], "the start of the rollback")
        cluster.run_verb("kill", "controller0")
    for disk in cluster.disks:
        run_program(BIN_DIRECTORY / "ecvol-disk", "control", disk["socket"], "throttle", "0")
    cluster.run_verb("restart", "controller0")
    assert run_json(cluster, "volume", "show", "bob-db")["rollback"] == "secret"
    assert get_refusal("bob-db") == get_refusal("bob-absent")
