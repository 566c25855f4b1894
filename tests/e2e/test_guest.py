"""A real Linux guest on volumes. Run through scripts/test-vm."""

import hashlib
import os
import re

import pytest

from guest import NBD_PROXY_HOST, Guest, VolumeGuest
from harness import SLOW_REBUILD, run_program, wait_until

pytestmark = pytest.mark.skipif("ECVOL_GUEST_IMAGE" not in os.environ, reason="run through scripts/test-vm")

AS_POSTGRES = "cd / && setpriv --reuid postgres --regid postgres --init-groups"
START_DATABASE = f"{AS_POSTGRES} pg_ctl --pgdata /mnt/db --log /run/postgresql/log --timeout 500 start"
# Prints each identifier to the second serial port after its transaction has committed.
LEDGER_WRITER = (r"seq 1 100000000 | sed 's/.*/INSERT INTO ledger VALUES (&, repeat(md5(&::text), 30)); \\echo &/' | "
                 "psql --quiet --set ON_ERROR_STOP=1 >/dev/ttyS1")
BALANCE_QUERY = ("SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers), "
                 "(SELECT sum(bbalance) FROM pgbench_branches), (SELECT sum(delta) FROM pgbench_history)")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--volatile-cache", SLOW_REBUILD, data=10, parity=2, disk_size="512MiB")


@pytest.fixture
def boot_guest(cluster, agent, work_directory):
    root_uri = cluster.create_volume("root", "1GiB")
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", os.environ["ECVOL_GUEST_IMAGE"], root_uri)
    guests: list[Guest] = []

    def boot_new_guest(*data_names):
        uris = [agent.get_uri(name) for name in ("root", *data_names)]
        guests.append(VolumeGuest(work_directory / f"guest{len(guests)}", uris, cluster.uri))
        guests[-1].wait_for_command("boot")
        return guests[-1]

    yield boot_new_guest
    for guest in guests:
        guest.cut_power()
    for guest in guests:
        assert not re.search("I/O error|EXT4-fs error", guest.read_console()), guest.read_console()


def get_commit_count(guest):
    return guest.second_serial_path.read_text().count("\n")


def wait_for_commits(guest):
    expected_count = get_commit_count(guest) + 300
    wait_until(lambda: get_commit_count(guest) >= expected_count, f"commit_count={expected_count}", timeout=300)


def query_row(guest, query):
    return guest.run_command(f'psql --no-align --tuples-only --command "{query}"').split("|")


def start_database_load(guest):
    guest.run_command("mkfs.ext4 -q /dev/vdb && mount /dev/vdb /mnt && install -d -o postgres /mnt/db")
    guest.run_command(f"{AS_POSTGRES} initdb --data-checksums --auth trust /mnt/db")
    # Small buffers and frequent checkpoints make the database read and write its table files during the faults.
    guest.run_command(r"printf 'shared_buffers=2MB\nmax_wal_size=32MB\n' >>/mnt/db/postgresql.conf")
    guest.run_command(START_DATABASE)
    guest.run_command("pgbench --initialize --scale 2 --quiet")
    guest.run_command("psql --command 'CREATE TABLE ledger (id int PRIMARY KEY, payload text)'")
    guest.run_command("pgbench --client 4 --time 3600 >/dev/null & pgbench_id=$!")
    guest.run_command(LEDGER_WRITER + " &")


def copy_and_check_file_system(uri, path, offset=0):
    run_program("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, path)
    run_program("/sbin/e2fsck", "-fn", f"{path}?offset={offset}")


def test_database_survives_disk_loss_rebuild_and_controller_crash(cluster, boot_guest, work_directory):
    data_uri = cluster.create_volume("database", "1GiB")
    guest = boot_guest("database")
    start_database_load(guest)
    wait_for_commits(guest)

    cluster.run_verb("kill", "disk3")
    cluster.wait_for_state("degraded")
    wait_for_commits(guest)
    checkpoint_bytes = cluster.start_slow_rebuild(3, cluster.disks[12]["uri"])
    wait_for_commits(guest)
    cluster.run_verb("restart", "controller")
    wait_for_commits(guest)
    assert cluster.get_status()["members"][3]["rebuild"]["checkpoint_bytes"] >= checkpoint_bytes
    cluster.finish_rebuild()
    wait_for_commits(guest)
    guest.run_command("kill -0 $pgbench_id")

    # The second boot has no cached page, and every stripe now depends on the rebuilt disk.
    guest.cut_power()
    commit_count = get_commit_count(guest)
    for node in ("disk0", "disk7"):
        cluster.run_verb("kill", node)
    cluster.run_verb("restart", "controller")
    cluster.wait_for_state("degraded")
    guest = boot_guest("database")
    guest.run_command(f"mount /dev/vdb /mnt && rm /mnt/db/postmaster.pid && {START_DATABASE}")
    assert query_row(guest, f"SELECT count(*) FROM ledger WHERE id <= {commit_count} "
                            "AND payload = repeat(md5(id::text), 30)") == [str(commit_count)]
    assert len(set(query_row(guest, BALANCE_QUERY))) == 1
    [pgbench_count] = query_row(guest, "SELECT count(*) FROM pgbench_history")
    assert int(pgbench_count) > 0
    guest.run_command("pg_amcheck --install-missing --heapallindexed postgres")
    guest.run_command(f"{AS_POSTGRES} pg_ctl --pgdata /mnt/db --timeout 500 stop")
    assert "Bad checksums:  0" in guest.run_command("pg_checksums --check /mnt/db")
    guest.run_command("umount /mnt && mount -o remount,ro /")
    copy_and_check_file_system(data_uri, work_directory / "database.img")
    copy_and_check_file_system(f"{cluster.uri}/root", work_directory / "root.img", offset=1024 * 1024)
    print(f"verified {commit_count} acknowledged ledger transactions and {pgbench_count} pgbench transactions")


def test_kernel_nbd_client_runs_ext4_through_disk_loss(cluster, boot_guest, work_directory):
    uri = cluster.create_volume("kernel", "256MiB")
    guest = boot_guest()
    guest.run_command(f"nbd-client {NBD_PROXY_HOST} /dev/nbd0 -name kernel")
    guest.run_command("mkfs.ext4 -q /dev/nbd0 && mount /dev/nbd0 /mnt && head -c 32M /dev/urandom >/dev/shm/data")
    expected_digest = guest.run_command("sha256sum </dev/shm/data").split()[0]
    guest.run_command("cp /dev/shm/data /mnt/deleted && dd if=/dev/shm/data of=/mnt/buffered bs=1M conv=fsync")
    guest.run_command("dd if=/dev/shm/data of=/mnt/direct bs=$((255 * 512)) oflag=direct status=none &")
    cluster.run_verb("kill", "disk5")
    guest.run_command("wait $! && rm /mnt/deleted && sync && fstrim /mnt && umount /mnt")
    guest.run_command("mount /dev/nbd0 /mnt && cmp /dev/shm/data /mnt/buffered && cmp /dev/shm/data /mnt/direct")
    guest.run_command("umount /mnt && nbd-client -d /dev/nbd0")

    image_path = work_directory / "kernel.img"
    copy_and_check_file_system(uri, image_path)
    for name in ("buffered", "direct"):
        run_program("/sbin/debugfs", "-R", f"dump {name} {work_directory / name}", image_path)
        assert hashlib.sha256((work_directory / name).read_bytes()).hexdigest() == expected_digest
