"""The table of costs in docs/images.md. test_vm_recipes.py runs that page's commands."""

import re

import pytest

from daemon_support import fetch_url
from harness import REPOSITORY, run_program


def read_request_count(cluster, operation):
    metrics = fetch_url(cluster.controllers[0]["http_url"], "/metrics")[1]
    [value] = re.findall(rf'volume_requests_total{{.*volume="db",operation="{operation}"}} (\d+)', metrics)
    return int(value)


@pytest.mark.parametrize("image_format", ["raw", "luks", "qcow2"])
def test_documented_request_counts(cluster, agent, work_directory, image_format):
    header_path, key_path = work_directory / "header", work_directory / "key"
    key_path.write_text("key")
    cluster.create_volume("db", "128MiB")
    run_program("qemu-img", "create", "-f", "qcow2" if image_format == "qcow2" else "raw", header_path, "64M")
    if image_format == "luks":
        run_program("cryptsetup", "luksFormat", "--batch-mode", "--type", "luks1", "--pbkdf-force-iterations", 1000,
                    header_path, key_path)
    run_program("qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", header_path,
                agent.get_uri("db"))
    options = (f"driver={image_format},file.driver=nbd,file.export=db,file.server.type=unix,"
               f"file.server.path={agent.socket}{',key-secret=key' if image_format == 'luks' else ''}")

    def count_requests():
        start_counts = {kind: read_request_count(cluster, kind) for kind in ("write", "zero")}
        run_program("qemu-io", "--object", f"secret,id=key,file={key_path}", "-t", "writethrough", "--image-opts",
                    options, *(f"--cmd=write {64 * index}k 4k" for index in range(100)))
        return [read_request_count(cluster, kind) - count for kind, count in start_counts.items()]

    cells = [image_format, *count_requests(), count_requests()[0]]
    assert f"| {' | '.join(map(str, cells))} |" in (REPOSITORY / "docs/images.md").read_text()
