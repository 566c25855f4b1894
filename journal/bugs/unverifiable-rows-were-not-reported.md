# Health did not report rows that nothing can verify

**Finder.** An independent tester (a model) of upgrades and the operator's tools.

**Symptom.** After `recover` had given up the checksum log with p members dead, every sampled read failed. `health` exited with 1 and `MEMBER_DOWN`, and
`bad-block discard VOLUME` exited with 0 and changed nothing. No release had this state.

**Cause.** Only a rebuild marks such rows, and both commands looked only at marks.

**Fix.** The status has `checksums.has_unverifiable_rows`. Health is then critical, exits with 2 and names the command. The discard of one volume fails and names it too.

**Not covered.** `bad-block list` omits these blocks until a rebuild has marked them.

**Test.** `HealthTest.UnverifiableRowsCountAsFailingRequests` and `*FullLogRowTest.CorruptLogBlockBeside*`.
