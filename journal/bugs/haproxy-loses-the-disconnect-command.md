# A proper exit behind HAProxy counted as a lost connection

**Found by** an independent tester (a model) of the clients.

**Symptom.** Without any fault, a fifth of the migrations back to a host got `EPERM`, because the former source was still fenced.

**Cause.** HAProxy forwards `NBD_CMD_DISC` and resets the connection. The server read both in one pass, saw the failed socket, and never parsed the command.

**Fix.** When a connection is lost, the server looks for the command in all input that has arrived, also after a failed send. If the network loses the
command, the next start notification from that host [ends the fence](only-guest-is-fenced.md).

**Cost.** None.

**Tests.** `test_disconnect_command_counts_although_a_reset_follows` and `test_qemu_migrates_between_two_hosts_with_haproxy` in `tests/e2e/test_writer_fences.py`.
