"""The Debian packages, unpacked into a temporary directory."""

import gzip
import os
import re

from harness import BIN_DIRECTORY, run_program


def check_agent_package(root):
    files = {f"/{path.relative_to(root)}" for path in root.rglob("*") if path.is_file()}
    assert set((root / "DEBIAN/conffiles").read_text().split()) == {path for path in files if path.startswith("/etc")}
    assert {path for path in files if path.startswith("/usr/bin")} == {"/usr/bin/ecvol-agent"}
    assert {f"/usr/lib/systemd/system/ecvol-agent@.{kind}" for kind in ("service", "socket")} <= files
    assert os.access(root / "etc/libvirt/hooks/qemu.d/ecvol", os.X_OK)
    run_program(root / "usr/bin/ecvol-agent", "--listen", "default.sock", "--config", root / "etc/ecvol/agent.toml",
                "--check-config")
    page = gzip.decompress((root / "usr/share/man/man1/ecvol-agent.1.gz").read_bytes()).decode().replace("\\-", "-")
    assert "ecvol-agent grow" in page and "--controller" in page


def test_packages_run_a_set_and_document_every_command(work_directory):
    run_program("cpack", "-G", "DEB", "--config", BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", work_directory)
    for package in work_directory.glob("*.deb"):
        run_program("dpkg-deb", "--raw-extract", package, work_directory / package.name.split("_")[0])
    check_agent_package(work_directory / "ecvol-agent")
    package_root = work_directory / "ecvol"
    assert "liburing" in (package_root / "DEBIAN/control").read_text()
    assert not (package_root / "usr/share/doc/ecvol/journal").exists()
    ecvol, cluster_directory = package_root / "usr/bin/ecvol", work_directory / "set"
    run_program(ecvol, "cluster", "up", cluster_directory, "--data", 2, "--parity", 1, "--disk-size", "256MiB")
    try:
        run_program(ecvol, "--socket", cluster_directory / "controller0.sock", "health")
    finally:
        run_program(ecvol, "cluster", "down", cluster_directory, "--delete")
    run_program(package_root / "usr/bin/ecvold", "--config", package_root / "usr/share/ecvol/ecvold.toml",
                "--print-config")

    version = run_program(ecvol, "--version").stdout.split()[1]
    assert f"\n## {version}\n" in (package_root / "usr/share/doc/ecvol/CHANGELOG.md").read_text()
    for name in ("ecvold", "ecvol-disk", "ecvol-diskd", "ecvol-bench"):
        assert run_program(package_root / "usr/bin" / name, "--version").stdout == f"{name} {version}\n"

    pages = {path.name: gzip.decompress(path.read_bytes()).decode().replace("\\-", "-")
             for path in (package_root / "usr/share/man/man1").iterdir()}
    assert sorted(pages) == sorted(f"{path.name}.1.gz" for path in (package_root / "usr/bin").iterdir())
    for text in ("ecvol disk replace", "--accept-data-loss", "ecvol cluster up", "--volatile-cache"):
        assert text in pages["ecvol.1.gz"]
    completion = 'source "$0"; COMP_WORDS=(ecvol disk repl); COMP_CWORD=2; _ecvol; echo "${COMPREPLY[@]}"'
    script_path = package_root / "usr/share/bash-completion/completions/ecvol"
    assert run_program("bash", "-c", completion, script_path).stdout == "replace\n"
    assert run_program("bash", "-c", completion.replace("disk repl", "cluster era"), script_path).stdout == "erase\n"
    for name in ("ecvold", "ecvol-diskd"):
        assert "\nSlice=ecvol.slice\n" in (package_root / f"usr/lib/systemd/system/{name}@.service").read_text()
    assert "\nCPUWeight=" in (package_root / "usr/lib/systemd/system/ecvol.slice").read_text()
    (work_directory / "disks.psk").write_text("pod:00112233445566778899aabbccddeeff\n")
    run_program(package_root / "usr/bin/ecvol-diskd", "--config", package_root / "usr/share/ecvol/diskd.toml",
                "--disk", "bay1", "--psk-file", work_directory / "disks.psk", "--check-config")
    assert (package_root / "usr/share/ecvol/grafana/ecvol.json").is_file()

    documents = list((package_root / "usr/share/doc/ecvol").rglob("*.md"))
    links = [(path, target) for path in documents
             for target in re.findall(r"\]\((?!\w+://)([^)#\s]+)[^)\s]*\)", path.read_text())]
    assert links and [(path.name, target) for path, target in links if not (path.parent / target).exists()] == []
