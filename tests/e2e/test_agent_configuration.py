"""The agent's configuration file and command line."""

import pytest

from agent import AGENT
from harness import REPOSITORY, run_program


@pytest.fixture
def check_text(work_directory):
    def check_configuration(text, *arguments, name="default", expected_status=0):
        (work_directory / "agent.toml").write_bytes(text.encode())
        result = run_program(AGENT, "--listen", work_directory / f"{name}.sock", "--config",
                             work_directory / "agent.toml", "--check-config", *arguments,
                             expected_status=expected_status)
        return result.stdout + result.stderr
    return check_configuration


def test_shipped_file_is_valid(check_text):
    assert "controller: 127.0.0.1:10809\n" in check_text((REPOSITORY / "packaging/agent/agent.toml").read_text())


def test_socket_selects_its_table_and_the_command_line_overrides_it(check_text):
    text = ("\ufeffhost_name = 'a'\r\nrequest_timeout = 30\r\n\r\n[sockets.default]\r\ncontrollers = 'one:1'\r\n"
            "[sockets.other]\r\ncontrollers = [' two:2', '[::1]:3']\r\nrequest_timeout = '2m'\r\n")
    assert "controller: one:1\nTLS: no\nrequest timeout: 30 s" in check_text(text)
    assert "controller: two:2\ncontroller: [::1]:3\nTLS: no\nrequest timeout: 120 s" in check_text(text, name="other")
    output = check_text(text, "--controller", "four:4", "--host-name", "b")
    assert output.startswith("host: b ") and "four:4" in output and "one:1" not in output


@pytest.mark.parametrize("text, expected_message", [
    ("", "no table [sockets.default]"),
    ("[sockets.default]", "no `controllers`"),
    ("[socket.default]", "agent.toml:1: socket: expected tables named [sockets.NAME]"),
    ("[sockets.default]\ncontroller = 'a:1'", "agent.toml:2: controller: unknown key; expected one of: controllers"),
    ("[sockets.default]\ncontrollers = ['a']", "expected HOST:PORT"),
    ("[sockets.default]\ncontrollers = ['a:1', 'a:1']", "listed twice"),
    ("[sockets.default]\ncontrollers = [1]", "expected a string"),
    ("[sockets.default]\ncontrollers = a:1", "agent.toml:2: invalid TOML"),
    ("[sockets.default]\ncontrollers = 'a:1'\nrequest_timeout = 0", "not between 1s and 24h"),
    ("[sockets.default]\ncontrollers = 'a:1'\ncongestion_control = 'x'", "3: congestion_control: the TCP congestion"),
    ("[sockets.default]\ncontrollers = 'a:1'\nhost_name = 'a b'", "host name"),
    ("[sockets.default]\ncontrollers = 'a:1'\ntls_user = 'alice'", "needs a PSK file"),
    ("[sockets.default]\ncontrollers = 'a:1'\ntls_psk_file = 'missing.psk'", "cannot read PSK file"),
    pytest.param("#" * 2**21, "the limit is", id="large")])
def test_error_names_its_cause(check_text, text, expected_message):
    assert expected_message in check_text(text, expected_status=2)
