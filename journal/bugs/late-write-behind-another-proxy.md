# Behind a TCP proxy, a dead client's write takes effect late

**Open.** It is what remains of [an earlier bug](late-write-behind-a-proxy.md) for clients without `ecvol-agent`.

**Found by** the authors, and shown by an independent test by a model with a relay that holds requests.

**How it shows.** A proxy holds a client's write, and the client dies. Another client reads the block, or writes it on a shared volume. The held write then changes the block.

**Cause.** A direct client shows that it lives by acknowledging bytes, and a proxy does that in its place.

**No server can fix it without failing live clients.** [The argument](../attachments.md#what-no-rule-can-do) compares two runs in which the server receives the same packets: in one the writer has died, and in the other
it sent its write after the other client's reply. A model that had not written the argument has checked it, and looked for a way around it:

| Idea | Why it fails |
|---|---|
| Acknowledge the late write without running it, as the agent does with [an overwritten write](../repeated-writes.md) | That needs a proof that it was sent before the other write ended. Only the sender's clock gives one. In the second run it loses an acknowledged write. |
| Run it only after a further request of its client | A client with one request at a time sends none, and a proxy may hold several. |
| Close its connection, or reply with an error | This was built once. It [failed live clients](late-write-behind-a-proxy.md) without any fault: fio's jobs on a shared volume, and a writer beside a backup. |
| Refuse connections through a proxy | A proxy need not announce itself. |
| Send early bytes of the reply, and wait for the proxy to pass the reset on | This was built once, with 60 to 150 ms. A relay that adds 300 ms defeated it, and any other time has such a relay. |
| Send more than the proxy can buffer | A write's reply has a fixed size, and a proxy's buffer has none. |
| Request a TLS key update | A client owes it only before its next request, and a connection need not use TLS. |

**The proof in full.** It assumes that (1) NBD's transmission phase has no message to which a client must respond, (2) a proxy acknowledges bytes itself and may delay each direction, and a close, for any finite time,
(3) a client may wait for its reply before it sends more, and need not reconnect, and (4) a write carries no time of its sender. A and B have finished their handshakes, and A is behind the proxy.

1. In run 1, A sends a write of block x and dies. B reads x, or writes it on a shared volume, and gets its reply. The proxy then delivers A's write, and holds the close.
2. In run 2, B does the same first. A then sends the same write, which the proxy delivers at the same time as in run 1, and waits.
3. By (1) and (3), A sends nothing more in run 2, whatever the server sends. By (2) and (4), the server's input is the same in both runs until the proxy delivers the close.
4. Run 2 has no fault, so P7 requires a successful reply after some finite time t, and P3 that B then reads A's data.
5. If the proxy holds the close until after that read, the server does the same in run 1. B's next read then contradicts its own earlier read or write, which breaks P2.

**Avoidance.** Use the agent, whose answers to probes pass any proxy, or run `ecvol volume evict` before another client takes over.

**Tests.** `test_write_that_a_relay_holds_never_overwrites_a_newer_one[True]` and `test_read_of_another_client_fixes_the_outcome_of_a_held_write` are expected failures.
