"""The hook's check of a migration, called as libvirt calls it. test_vm_recipes.py runs it under libvirt."""

import subprocess

import pytest

from harness import BIN_DIRECTORY, REPOSITORY

GUEST_UUID = "11111111-2222-3333-4444-5555555555ab"


@pytest.mark.parametrize("job, uses_volume, is_admitted", [
    ("async='migration in' phase='prepare' flags='0x119'", True, False),
    ("async='migration in' phase='prepare' flags='0x139'", True, True),
    ("async='migration in' phase='prepare' flags='0x119'", False, True),
    ("async='start' flags='0x0'", True, True)])
def test_hook_admits_a_migration_only_with_suspend(work_directory, job, uses_volume, is_admitted):
    (work_directory / f"incoming.{GUEST_UUID}{'.1-1' if uses_volume else ''}").touch()
    (work_directory / "vm 1.xml").write_text(
        f"<domstatus>\n  <job type='none' {job} asyncStarted='1'>\n  </job>\n</domstatus>\n")
    result = subprocess.run([REPOSITORY / "packaging/agent/libvirt-hook", "vm 1", "started", "begin", "-"],
                            input=f"<domain>\n  <uuid>{GUEST_UUID}</uuid>\n", capture_output=True, text=True,
                            env={"PATH": f"{BIN_DIRECTORY}:/usr/bin", "ECVOL_AGENT_DIRECTORY": work_directory,
                                 "ECVOL_LIBVIRT_STATE_DIRECTORY": work_directory}, check=False)
    assert (result.returncode == 0) == is_admitted and ("--suspend" in result.stderr) != is_admitted
