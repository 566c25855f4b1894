# A guest that wrote during a power loss resumes long after the controller's return

**Closed in 5.0.0** by `ecvol-agent`, which has timeouts of its own and reconnects without waiting for TCP (`test_client_resumes_after_the_server_has_lost_power`). The sysctl file and the test below are deleted.

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After an outage of 60 or 110 s, a guest with an unacknowledged write resumed 45 to 49 s after the controller's return, or 19 to 23 s behind
HAProxy. The guide promised about 5 s, which holds only for a guest without such a write.

**Cause**, from reading. Linux sends no keepalive while data is unacknowledged. Only a retransmission gets the reset, and their interval doubles up to 120 s.

**Fix.** `61-ecvol-retransmission.conf` limits the interval to 5 s with `net.ipv4.tcp_rto_max_ms`. Debian 12's Linux 6.1 lacks that key.

**Options for older kernels, none of them built.** HAProxy's `tcp-ut` also ends a connection whose window stays closed, which is how admission delays a client, so it would
disconnect rate-limited guests. A low `tcp_retries2` would end every connection of the host after a short outage. A restarted controller could reset the
connections that it had, but it would have to store their addresses, and QEMU's own interval between attempts grows to 16 s.

**Test.** `test_unacknowledged_request_is_retransmitted_within_5_seconds` in `tests/e2e/test_power_loss.py` passes with that file, and is an expected failure without it.
