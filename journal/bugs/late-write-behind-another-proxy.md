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

**Avoidance.** Use the agent, whose answers to probes pass any proxy, or run `ecvol volume evict` before another client takes over.

**Tests.** `test_write_that_a_relay_holds_never_overwrites_a_newer_one[True]` and `test_read_of_another_client_fixes_the_outcome_of_a_held_write` are expected failures.
