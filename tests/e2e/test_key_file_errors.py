"""An unusable key file is a configuration error, after which systemd does not restart the controller."""

import pytest

from harness import BIN_DIRECTORY, run_program


@pytest.mark.parametrize("arguments", [["--print-config"], []])
@pytest.mark.parametrize("content", [None, "alice:not-hexadecimal\n"])
def test_unusable_key_file_exits_with_2(work_directory, content, arguments):
    key_path = work_directory / "keys.psk"
    if content:
        key_path.write_text(content)
    result = run_program(BIN_DIRECTORY / "ecvold", "--listen", "127.0.0.1:0", "--socket", work_directory / "admin.sock",
                         "--set", f"tls.psk_file={key_path}", *arguments, "nbd://127.0.0.1:1", expected_status=2)
    assert str(key_path) in result.stderr
