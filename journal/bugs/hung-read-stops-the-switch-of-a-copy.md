# The end of a copy stops the set while its local source holds a hung read

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** In a 4+2 set of loop devices with two dead members, one read hung on the source of a copy. When the copy ended, requests failed for 10 to 13 s. The data was intact.
That happened in two of seven runs. In a third, the read of the hung block itself failed, although the target had it. That was not traced.

**Cause.** The switch closes the source's session. With k - 1 other members it commits or reverts only after it has reserved the source again, which a local drive refuses while it holds a request of a closed connection (L2).

**Open.** No fix has been tried. The switch could wait until the source has no outstanding read. The test's write succeeds if the read ends after 1 ms.

**Expected failures.** `DegradedSetTest.HungReadOfALocalSourceFailsNoRequestAtTheEndOfItsCopy`.
