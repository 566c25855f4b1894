# A starved foreground thread disconnects healthy local drives

**Found by** an independent test by a model, on 38bff1a9. It is a regression of 42c9f9fb, and was never released.

**How it showed.** One foreground thread was stopped for 6 s with ptrace. After 4 s, one to six healthy drives lost their sessions, and with more than p every volume got errors.

**Cause.** The kernel posts an io_uring completion on the thread that has submitted the request. Another thread [took the lane over](../hot-lanes.md), and recorded its heartbeats.
The stopped thread's requests therefore looked like ones that a drive had passed over.

**Fix.** A lane's requests age only while every foreground thread runs. The other threads still detect a silent disk meanwhile.

**Test.** `SilenceTest.StarvedSubmitterOfALaneCostsNoDiskItsSession`, with the mutation `S1-submitter`.
