# A healthy drive could not be opened, rarely

**Found by** one failure of `test_set_survives_killed_servers_and_rebuilds_on_another_one`: `ecvol check` said "the drive helper failed: Connection reset by peer". An independent test by a model found the race in a C program.

**Cause.** The helper sends its reply and closes the socket at once. A non-blocking `recvmsg` on `SOCK_SEQPACKET` tests the queue and then the shutdown flag, so it can return 0 with the reply queued.
That this caused the one failure is inferred: the real `ecvol-diskd` showed none in 665,576 opens.

**Fix.** `receive_bytes` repeats the call once after a result of 0. The peer has closed by then, so the second result is final.

**Test.** `SocketMessageTest.ReceivesTheMessageOfAPeerThatClosesAtOnce` fails within 2 s without the fix.
