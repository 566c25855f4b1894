"""Runs the commands of docs/images.md."""

import re
import secrets

import pytest

from daemon_support import fetch_url, run_json, start_configured_cluster
from guide_support import Guide
from harness import MIB, REPOSITORY


def read_counter(cluster, name, volume_name, operation):
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    [value] = re.findall(rf'volume_{name}_total{{.*volume="{volume_name}",operation="{operation}"}} (\d+)', metrics)
    return int(value)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_guide_for_images(start_cluster, work_directory, uses_tls):
    (work_directory / "keys.psk").write_text(f"host:{secrets.token_hex(32)}\n")
    settings = f"tls.psk_file = '{work_directory}/keys.psk'\nidentity.host.volumes = ['*']" if uses_tls else ""
    cluster, other_cluster = (start_configured_cluster(start_cluster, work_directory / f"ecvold{index}.toml", settings)
                              for index in range(2))
    tls_object = f"tls-creds-psk,id=tls0,endpoint=client,dir={work_directory},username=host" if uses_tls else ""
    guide = Guide(work_directory, ECVOL_SOCKET=cluster.socket, OTHER_SOCKET=other_cluster.socket, TLS_OBJECT=tls_object)

    def get_image(name, image_format, owner=cluster):
        return ["-f", image_format, guide.run_commands(f"ECVOL_SOCKET={owner.socket} get_image {name}").strip()]

    guide.run_section("Put a qcow2 image on a volume")
    with guide.run_guest(*guide.read_block_devices("data")):
        guide.run_requests(guide.guest_disk, "write -P 1 0 4M")
        guide.run_section("Snapshots")
        guide.run_section("Back up to another set")
        full_byte_count = read_counter(other_cluster, "bytes", "data-backup", "write")
        guide.run_requests(guide.guest_disk, "write -P 2 0 1M", "write -z -u 3M 1M")
        guide.run_section("Incremental backups")
        assert MIB <= read_counter(other_cluster, "bytes", "data-backup", "write") - full_byte_count < 2 * MIB

    guide.run_section("Revert to a snapshot")
    guide.run_section("Clones")
    guide.run_requests(get_image("clone1", "qcow2"), "read -P 1 0 4M", "write -P 3 0 4k", "read -P 3 0 4k")
    guide.run_requests(["-r", *get_image("template", "raw")], "read -P 1 0 4M")

    guide.run_section("Encryption")
    guide.run_requests(guide.get_luks_arguments(), "write -P 4 63M 1M")
    guide.run_requests(guide.get_luks_arguments(), "read -P 4 63M 1M")
    guide.run_commands('run_qemu_img convert -f raw -O raw "$(get_image private)" stored.img')
    assert b"\4" * 16 not in (work_directory / "stored.img").read_bytes()

    cluster.run_verb("kill", "controller")
    guide.run_section("Restore a backup")
    guide.run_requests(get_image("restored", "raw", other_cluster), "read -P 2 0 1M", "read -P 1 1M 2M",
                       "read -P 0 3M 1M")
    assert not any(guide.sections.values())


def test_documented_request_counts(cluster, work_directory):
    guide = Guide(work_directory, ECVOL_SOCKET=cluster.socket)
    guide.run_section("Put a qcow2 image on a volume")
    guide.run_section("Encryption")
    cluster.create_volume("plain", "8MiB")
    images = [("raw", "plain", ["-f", "raw", run_json(cluster, "volume", "show", "plain")["uri"]]),
              ("luks", "private", guide.get_luks_arguments()),
              ("qcow2", "data", ["-f", "qcow2", run_json(cluster, "volume", "show", "data")["uri"]])]

    def count_requests(name, arguments):
        start_counts = {kind: read_counter(cluster, "requests", name, kind) for kind in ("write", "zero")}
        guide.run_requests(["-t", "writethrough", *arguments], *(f"write {64 * index}k 4k" for index in range(100)))
        return [read_counter(cluster, "requests", name, kind) - count for kind, count in start_counts.items()]

    for image_format, name, arguments in images:
        cells = [image_format, *count_requests(name, arguments), count_requests(name, arguments)[0]]
        assert f"| {' | '.join(map(str, cells))} |" in (REPOSITORY / "docs/images.md").read_text()
