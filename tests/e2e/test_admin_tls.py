"""The admin API over mutual TLS, its roles, and repeated requests."""

import http.client
import json
import ssl
from contextlib import closing

import pytest

from daemon_support import run_json, start_configured_cluster
from harness import MIB, find_free_port, run_ecvol, run_program
from snapshot_model import check_export, create_filled_volume, write_random


class RemoteSet:
    """A set with `admin_listen`, and one certificate for each role, which is named like the role."""

    def __init__(self, start_cluster, directory):
        self.directory, self.port = directory, find_free_port()
        run_ecvol("certificate", "create-authority", directory / "authority")
        for role in ("operator", "viewer", "host"):
            self.issue_certificate(role, role)
        self.issue_certificate("server", "server", "--address", "127.0.0.1")
        self.configuration = (f'admin_listen = "127.0.0.1:{self.port}"\n[tls]\n'
                              f'ca_file = "{directory}/server/ca-cert.pem"\n'
                              f'certificate_file = "{directory}/server/cert.pem"\n'
                              f'key_file = "{directory}/server/key.pem"\n')
        self.cluster = start_configured_cluster(start_cluster, directory / "set.toml", self.configuration,
                                                "--listen", f"127.0.0.1:{find_free_port()}")

    def issue_certificate(self, name, role, *arguments, authority="authority", **keywords):
        return run_ecvol("certificate", "issue", name, "--role", role, "--authority", self.directory / authority,
                         "--output", self.directory / name, *arguments, **keywords)

    def run_as(self, name, *arguments, **keywords):
        return run_ecvol("--socket", f"https://127.0.0.1:{self.port}", "--credentials", self.directory / name,
                         *arguments, **keywords)

    def send_request(self, name, operation, /, **arguments):
        """Returns the HTTP status and the document. A `name` of None presents no certificate."""
        context = ssl.create_default_context(cafile=self.directory / "authority/ca-cert.pem")
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        if name is not None:
            context.load_cert_chain(self.directory / name / "cert.pem", self.directory / name / "key.pem")
        with closing(http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=60)) as connection:
            connection.request("POST", f"/v1/{operation}", json.dumps(arguments).encode())
            response = connection.getresponse()
            return response.status, json.loads(response.read())

    def open_volume(self, name, volume_name, **keywords):
        for file_name in ("cert.pem", "key.pem"):
            if not (link_path := self.directory / name / f"client-{file_name}").exists():
                link_path.symlink_to(file_name)
        uri = f"{self.cluster.uri.replace('nbd:', 'nbds:')}/{volume_name}?tls-certificates={self.directory / name}"
        return run_program("nbdinfo", "--can", "write", uri, **keywords)

    def reload_configuration(self, added_text):
        (self.directory / "set.toml").write_text(self.configuration + added_text)
        self.run_as("operator", "reload")


@pytest.fixture
def remote_set(start_cluster, work_directory):
    return RemoteSet(start_cluster, work_directory)


def test_roles_limit_the_operations_and_changes_name_their_caller(remote_set):
    remote_set.run_as("operator", "volume", "create", "db", "--size", "8MiB")
    for name in ("viewer", "host", "server"):
        assert "db" in remote_set.run_as(name, "volume", "list").stdout
        remote_set.run_as(name, "health")
        assert "needs an operator" in remote_set.run_as(name, "volume", "delete", "db", expected_status=1).stderr
    assert remote_set.send_request("viewer", "volume/evict", name="db")[0] == 403
    endpoint = f"127.0.0.1:{remote_set.port}"
    run_ecvol("fleet", "status", f"https://{endpoint}", "--credentials", remote_set.directory / "viewer")
    assert f"https://{endpoint}" in run_ecvol("--socket", endpoint, "status", expected_status=1).stderr
    remote_set.run_as("host", "volume", "evict", "db")
    remote_set.cluster.run_admin("volume", "delete", "db")
    messages = [event["message"] for event in run_json(remote_set.cluster, "events")
                if event["type"] == "admin_request"]
    assert [message.split()[0] for message in messages] == ["volume/create", "volume/evict", "volume/delete"]
    assert " by operator (operator, 127.0.0.1:" in messages[0] and " by host (host, " in messages[1]
    assert " by uid " in messages[2]


def test_only_certificates_of_the_authority_are_accepted(remote_set, work_directory):
    run_ecvol("certificate", "create-authority", work_directory / "other")
    remote_set.issue_certificate("stranger", "operator", authority="other")
    assert "another authority" in remote_set.run_as("stranger", "status", expected_status=1).stderr
    for name in (None, "stranger"):
        with pytest.raises(OSError):
            remote_set.send_request(name, "volume/list")
    assert remote_set.send_request("operator", "volume/list") == (200, [])


def test_only_hosts_open_volumes_until_they_are_restricted_or_revoked(remote_set):
    remote_set.cluster.create_volume("db", "8MiB")
    remote_set.open_volume("host", "db")
    for name in ("operator", "viewer", "server"):
        remote_set.open_volume(name, "db", expected_status=1)
    remote_set.reload_configuration('[identity.host]\nvolumes = ["web-*"]\n')
    remote_set.open_volume("host", "db", expected_status=1)
    remote_set.reload_configuration('[access]\nrevoked_identities = ["host", "viewer"]\n')
    remote_set.open_volume("host", "db", expected_status=1)
    assert "revoked_identities" in remote_set.run_as("viewer", "status", expected_status=1).stderr
    remote_set.reload_configuration("")
    remote_set.open_volume("host", "db")


def test_snapshots_are_sent_to_an_https_address_through_an_agent(remote_set, cluster, start_agent):
    uri, content = create_filled_volume(cluster, "db", 4 * MIB)
    host_directory = remote_set.directory / "host"
    agent = start_agent(remote_set.cluster, f"--tls-ca-file={host_directory}/ca-cert.pem",
                        f"--tls-certificate-file={host_directory}/cert.pem", f"--tls-key-file={host_directory}/key.pem")

    def send_snapshot(role, name, *arguments, **keywords):
        return cluster.run_admin("--credentials", remote_set.directory / role, "snapshot", "send", f"db/{name}",
                                 "--to", f"https://127.0.0.1:{remote_set.port}", *arguments, **keywords)

    cluster.run_admin("snapshot", "create", "first", "db")
    assert "needs an operator" in send_snapshot("viewer", "first", "--to-address", agent.socket,
                                                expected_status=1).stderr
    assert "--to-address" in send_snapshot("operator", "first", expected_status=1).stderr
    assert "in full" in send_snapshot("operator", "first", "--to-address", agent.socket).stdout
    write_random(uri, MIB, 4096, content)
    cluster.run_admin("snapshot", "create", "second", "db")
    assert "since first" in send_snapshot("operator", "second", "--to-address", agent.socket).stdout
    check_export(agent.get_uri("db/second"), content)


def test_request_with_an_id_can_be_repeated_after_a_restart(remote_set):
    def send_twice(operation, **arguments):
        for _ in range(2):
            assert remote_set.send_request("operator", operation, request_id="r1", **arguments)[0] == 200

    def get_error_code(operation, **arguments):
        return remote_set.send_request("operator", operation, **arguments)[1]["error"]["code"]

    send_twice("volume/create", name="db", size_bytes=2**23)
    remote_set.cluster.empty_cache()
    send_twice("volume/create", name="db", size_bytes=2**23)
    other_requests: list[dict[str, str]] = [{}, {"request_id": "r2"}, {"request_id": "r1", "identities": "alice"}]
    for arguments in other_requests:
        assert get_error_code("volume/create", name="db", size_bytes=2**23, **arguments) == "ALREADY_EXISTS"
    send_twice("volume/freeze", name="db")
    send_twice("volume/clone", template="db", names="a,b")
    identity = run_json(remote_set.cluster, "volume", "show", "a")["identity"]
    assert get_error_code("volume/rename", name=identity, new_name="b", request_id="r1") == "ALREADY_EXISTS"
    send_twice("volume/rename", name=identity, new_name="c")
    assert get_error_code("volume/delete", name="c", request_id="r1") == "INVALID_ARGUMENT"
    assert get_error_code("volume/delete", name="other-set:1", request_id="r1") == "NOT_FOUND"
    send_twice("volume/delete", name=identity)
    for operation in ("disk/add-spare", "disk/remove-spare"):
        send_twice(operation, address=remote_set.cluster.disks[6]["uri"])
    assert sorted(volume["name"] for volume in run_json(remote_set.cluster, "volume", "list")) == ["b", "db"]


def test_authority_is_never_overwritten_and_keys_are_private(work_directory):
    authority = work_directory / "authority"
    run_ecvol("certificate", "create-authority", authority)
    key = (authority / "ca-key.pem").read_text()
    assert "already" in run_ecvol("certificate", "create-authority", authority, expected_status=1).stderr
    command = ("certificate", "issue", "--role", "host", "--authority", authority, "--output")
    run_ecvol(*command, authority, "h1", expected_status=1)
    run_ecvol(*command, work_directory / "h1", "h1,OU=ecvol-operator", expected_status=1)
    for _ in range(2):
        run_ecvol(*command, work_directory / "h1", "h1")
    (authority / "ca-cert.pem").unlink()
    run_ecvol("certificate", "create-authority", authority, expected_status=1)
    assert (authority / "ca-key.pem").read_text() == key
    assert [path.stat().st_mode & 0o777 for path in (authority / "ca-key.pem", work_directory / "h1/key.pem")] == [
        0o600, 0o600]
