"""What other tenants learn of a volume whose rollback is unfinished."""

import random

from daemon_support import run_json
from format_reader import BLOCK_SIZE
from harness import MIB, run_program
from send_support import damage_block
from snapshot_model import restart_controller
from test_access import connect_client, make_psk_uri, psk_cluster  # noqa: F401


def test_refusal_during_a_rollback_reveals_nothing(psk_cluster, work_directory):  # noqa: F811
    cluster = psk_cluster
    writer = connect_client(make_psk_uri(cluster, "bob", "bob-db", work_directory / "keys.psk"))
    content = random.Random(1).randbytes(writer.get_size())
    writer.pwrite(content, 0)
    cluster.run_admin("snapshot", "create", "secret", "bob-db")
    writer.pwrite(b"\2" * writer.get_size(), 0)
    writer.shutdown()
    # The rollback stops at the snapshot's copy of this block.
    damage_block(cluster, content[2 * MIB:2 * MIB + BLOCK_SIZE])
    assert "unreadable" in cluster.run_admin("snapshot", "rollback", "bob-db/secret", expected_status=1).stderr

    def get_refusal(name):
        host, _, port = cluster.uri.removeprefix("nbd://").rpartition(":")
        return run_program("qemu-img", "info", "--object",
                           f"tls-creds-psk,id=tls,endpoint=client,username=alice,dir={work_directory}", "--image-opts",
                           f"driver=nbd,tls-creds=tls,host={host},port={port},export={name}",
                           expected_status=1).stderr.replace(name, "NAME")

    for _ in range(2):
        assert run_json(cluster, "volume", "show", "bob-db")["rollback"] == "secret"
        assert get_refusal("bob-db") == get_refusal("bob-absent")
        restart_controller(cluster)
