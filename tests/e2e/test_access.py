"""TLS, identities, export modes and rate limits, with libnbd and QEMU as clients."""

import secrets
import shlex
import time

import nbd
import pytest

from client_support import QemuClient, attach_manually
from daemon_support import run_json, start_configured_cluster
from harness import MIB, find_free_port, run_program, wait_until

IDENTITY_RULES = """
[identity.alice]
volumes = ["alice-*"]
read_only_volumes = ["image"]
[identity.bob]
volumes = ["bob-*"]
"""
BLOCK = b"\1" * 4096


def connect_client(uri, is_listing=False):
    client = nbd.NBD()
    client.set_uri_allow_local_file(True)
    client.set_opt_mode(is_listing)
    client.set_strict_mode(0)  # The server has to refuse what libnbd would refuse by itself.
    client.connect_uri(uri)
    return client


def list_exports(uri):
    names = []
    connect_client(uri, is_listing=True).opt_list(lambda name, description: names.append(name))
    return sorted(names)


def assert_refused(uri):
    with pytest.raises(nbd.Error):
        connect_client(uri)


def write_keys(path, *user_names):
    path.write_text("".join(f"{name}:{secrets.token_hex(32)}\n" for name in user_names))


def make_psk_uri(cluster, user_name, volume_name, key_path):
    return f"nbds://{user_name}@{cluster.uri.removeprefix('nbd://')}/{volume_name}?tls-psk-file={key_path}"


@pytest.fixture
def psk_cluster(start_cluster, work_directory):
    write_keys(work_directory / "keys.psk", "alice", "bob", "carol")
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       f"tls.psk_file = '{work_directory}/keys.psk'\n{IDENTITY_RULES}")
    for name in ("alice-db", "bob-db", "image"):
        cluster.create_volume(name, "4MiB")
    return cluster


def test_encrypted_backlog_behind_a_write_that_awaits_confirmation_is_received(psk_cluster, work_directory):
    """The second write ends within a TLS record that straddles the end of a buffer of 1 MiB."""
    host, _, port = psk_cluster.uri.removeprefix("nbd://").rpartition(":")
    client = QemuClient(
        f"driver=nbd,server.type=inet,server.host={host},server.port={port},export=alice-db,tls-creds=tls0",
        work_directory / "qemu.txt",
        arguments=["--object", f"tls-creds-psk,id=tls0,endpoint=client,dir={work_directory},username=alice"])
    try:
        for value in range(1, 7):
            run_program("nbdinfo", "--map", make_psk_uri(psk_cluster, "alice", "alice-db", work_directory / "keys.psk"))
            for command in (f"aio_write -P {value} 0 1M", f"aio_write -P {value} 1M 1M", "aio_flush",
                            f"read -P {value} 0 2M"):
                assert client.is_successful(command)
    finally:
        client.process.kill()


def test_psk_identity_reaches_only_its_own_volumes(psk_cluster, work_directory):
    def make_uri(user_name, volume_name="", key_path=work_directory / "keys.psk"):
        return make_psk_uri(psk_cluster, user_name, volume_name, key_path)

    client = connect_client(make_uri("alice", "alice-db"))
    client.pwrite(BLOCK, 0)
    assert client.pread(4096, 0) == BLOCK
    assert run_json(psk_cluster, "volume", "show", "alice-db")["connections"][0]["identity"] == "alice"
    listings = [list_exports(make_uri(name)) for name in ("alice", "bob", "carol")]
    assert listings == [["alice-db", "image"], ["bob-db"], []]
    assert connect_client(make_uri("alice", "image")).is_read_only()

    assert_refused(make_uri("bob", "alice-db"))
    assert_refused(make_uri("carol", "alice-db"))
    write_keys(work_directory / "wrong.psk", "alice")
    assert_refused(make_uri("alice", "alice-db", work_directory / "wrong.psk"))
    assert_refused(f"{psk_cluster.uri}/alice-db")
    with pytest.raises(nbd.Error):
        list_exports(psk_cluster.uri)


def test_printed_qemu_settings_work_with_a_psk(psk_cluster, work_directory):
    psk_cluster.run_admin("volume", "attach", "bob-db", "--label", "vm1", "--address", "127.0.0.1")
    text = run_json(psk_cluster, "volume", "show", "bob-db", "--label", "vm1")["qemu_arguments"]
    words = shlex.split(text.replace("\\\n", "").replace("/etc/pki/qemu", str(work_directory)))
    run_program("qemu-io", "--object", words[1], "--image-opts", words[3],
                "-c", "write -P 2 0 1M", "-c", "read -P 2 0 1M")


def test_reload_adds_and_revokes_access_without_disturbing_others(psk_cluster, work_directory):
    key_path, path = work_directory / "keys.psk", work_directory / "ecvold.toml"
    alice = connect_client(make_psk_uri(psk_cluster, "alice", "alice-db", key_path))
    bob = connect_client(make_psk_uri(psk_cluster, "bob", "bob-db", key_path))
    key_path.write_text(key_path.read_text() + f"dave:{secrets.token_hex(32)}\n")
    path.write_text(path.read_text().replace("identity.bob", "identity.dave"))
    psk_cluster.run_admin("reload")
    wait_until(lambda: run_json(psk_cluster, "volume", "show", "bob-db")["open_count"] == 0, "the disconnection")
    with pytest.raises(nbd.Error):
        bob.pwrite(BLOCK, 0)
    alice.pwrite(BLOCK, 0)
    dave = connect_client(make_psk_uri(psk_cluster, "dave", "bob-db", key_path))
    assert dave.pread(4096, 0) == bytes(4096)

    # Two identities share a volume, and one of them loses it.
    path.write_text(path.read_text().replace('["bob-*"]', '["*"]'))
    psk_cluster.run_admin("reload")
    second_writer = connect_client(make_psk_uri(psk_cluster, "dave", "alice-db", key_path))
    path.write_text(path.read_text().replace('["*"]', '["bob-*"]'))
    psk_cluster.run_admin("reload")
    with pytest.raises(nbd.Error):
        second_writer.pwrite(bytes(4096), 0)
    assert alice.pread(4096, 0) == BLOCK


def test_reload_that_requires_tls_closes_unencrypted_connections(start_cluster, work_directory):
    key_path, path = work_directory / "keys.psk", work_directory / "ecvold.toml"
    write_keys(key_path, "alice")
    settings = f"tls.psk_file = '{key_path}'\naccess.anonymous = 'loopback'\n{IDENTITY_RULES}"
    cluster = start_configured_cluster(start_cluster, path, settings)
    plain_client = connect_client(cluster.create_volume("plain", "4MiB"))
    cluster.create_volume("alice-db", "4MiB")
    alice = connect_client(make_psk_uri(cluster, "alice", "alice-db", key_path))
    path.write_text(f"tls.required = true\n{settings}")
    cluster.run_admin("reload")
    with pytest.raises(nbd.Error):
        plain_client.pwrite(BLOCK, 0)
    alice.pwrite(BLOCK, 0)


def test_reload_of_an_empty_file_does_not_remove_authentication(psk_cluster, work_directory):
    client = connect_client(make_psk_uri(psk_cluster, "alice", "alice-db", work_directory / "keys.psk"))
    (work_directory / "ecvold.toml").write_text("")
    assert "needs a restart" in psk_cluster.run_admin("reload", expected_status=1).stderr
    assert_refused(f"{psk_cluster.uri}/alice-db")
    client.pwrite(BLOCK, 0)


def create_certificate(directory, role, common_name, authority=None):
    """Writes ROLE-key.pem and ROLE-cert.pem. Without an `authority` directory the certificate is a self-signed CA."""
    directory.mkdir(exist_ok=True)
    key_path, template_path = directory / f"{role}-key.pem", directory / f"{role}.info"
    usage = {"ca": "ca\ncert_signing_key", "server": "tls_www_server\nip_address = 127.0.0.1",
             "client": "tls_www_client"}
    template_path.write_text(f"cn = {common_name}\nexpiration_days = 2\nsigning_key\n{usage[role]}\n")
    run_program("certtool", "--generate-privkey", "--key-type", "ecdsa", "--outfile", key_path)
    signing = ["--generate-self-signed"]
    if authority:
        signing = ["--generate-certificate", "--load-ca-certificate", authority / "ca-cert.pem",
                   "--load-ca-privkey", authority / "ca-key.pem"]
    run_program("certtool", *signing, "--load-privkey", key_path, "--template", template_path,
                "--outfile", directory / f"{role}-cert.pem")


def test_certificate_identity_needs_the_configured_authority(start_cluster, work_directory):
    trusted, foreign, anonymous = (work_directory / name for name in ("trusted", "foreign", "anonymous"))
    for directory in (trusted, foreign):
        create_certificate(directory, "ca", "Test authority")
        create_certificate(directory, "client", "alice", directory)
    create_certificate(trusted, "server", "127.0.0.1", trusted)
    anonymous.mkdir()
    for directory in (foreign, anonymous):
        (directory / "ca-cert.pem").write_text((trusted / "ca-cert.pem").read_text())
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", f"""
[tls]
certificate_file = "{trusted}/server-cert.pem"
key_file = "{trusted}/server-key.pem"
ca_file = "{trusted}/ca-cert.pem"
{IDENTITY_RULES}""", "--listen", f"127.0.0.1:{find_free_port()}")
    for name in ("alice-db", "bob-db"):
        cluster.create_volume(name, "4MiB")

    def make_uri(directory, volume_name):
        return f"{cluster.uri.replace('nbd:', 'nbds:')}/{volume_name}?tls-certificates={directory}"

    connect_client(make_uri(trusted, "alice-db")).pwrite(BLOCK, 0)
    assert list_exports(make_uri(trusted, "")) == ["alice-db"]
    assert_refused(make_uri(trusted, "bob-db"))
    assert_refused(make_uri(foreign, "alice-db"))
    assert_refused(make_uri(anonymous, "alice-db"))


def test_read_only_export_refuses_every_change(start_cluster, work_directory):
    path = work_directory / "ecvold.toml"
    cluster = start_configured_cluster(start_cluster, path, "")
    uri = cluster.create_volume("image", "4MiB")
    writer = connect_client(uri)
    writer.pwrite(BLOCK, 0)
    path.write_text("volume.image.read_only = true")
    cluster.run_admin("reload")
    reader = connect_client(uri)
    for change in (lambda: writer.pwrite(bytes(4096), 0), lambda: reader.pwrite(bytes(4096), 0),
                   lambda: reader.zero(4096, 0), lambda: reader.trim(4096, 0)):
        with pytest.raises(nbd.Error):
            change()
    assert reader.pread(4096, 0) == BLOCK


def test_new_connection_of_an_attachment_discards_the_delayed_writes_of_the_older_one(start_cluster, work_directory):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml",
                                       "[volume.db]\nsingle_writer = true\nmax_iops = 20")
    cluster.create_volume("db", "4MiB")
    uri = attach_manually(cluster)
    old_client = connect_client(uri)
    assert not old_client.can_multi_conn()
    for _ in range(20):
        old_client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), 0)
    new_client = connect_client(uri)
    new_client.pwrite(b"\2" * 4096, 0)
    with pytest.raises(nbd.Error):
        old_client.pwrite(BLOCK, 0)
    assert new_client.pread(4096, 0) == b"\2" * 4096


@pytest.mark.parametrize("rule, request_size", [("max_iops = 40", 4096), ("max_bytes_per_second = '10MiB'", MIB // 4)])
def test_limit_covers_all_connections_of_a_volume(start_cluster, work_directory, rule, request_size):
    cluster = start_configured_cluster(start_cluster, work_directory / "ecvold.toml", f"[volume.'slow*']\n{rule}")
    uri = cluster.create_volume("slow", "4MiB")
    start_time = time.monotonic()
    for _ in range(5):
        client = connect_client(uri)
        for _ in range(5):
            client.pwrite(bytes(request_size), 0)
            client.pread(request_size, 0)
    # 50 requests at 40 per second, less the initial burst.
    assert time.monotonic() - start_time > 1.1


def test_reload_and_sigterm_release_delayed_requests(start_cluster, work_directory):
    path = work_directory / "ecvold.toml"
    cluster = start_configured_cluster(start_cluster, path, "volume.db.max_bytes_per_second = '1B'")
    client = connect_client(cluster.create_volume("db", "4MiB"))
    client.pwrite(BLOCK, 0)
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), 4096)
    client.poll(300)
    assert not client.aio_command_completed(cookie)
    path.write_text("")
    cluster.run_admin("reload")
    wait_until(lambda: client.aio_command_completed(cookie) or client.poll(50) < 0, "the write after the reload")

    path.write_text("volume.db.max_bytes_per_second = '1B'")
    cluster.run_admin("reload")
    client.pwrite(BLOCK, 0)
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), 8192)
    client.poll(300)
    cluster.check_parity()
    wait_until(lambda: client.aio_command_completed(cookie) or client.poll(50) < 0, "the write during the stop")
