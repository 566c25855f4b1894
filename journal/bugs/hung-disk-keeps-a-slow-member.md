# A slow member is kept after another disk has hung twice

**Found by** an independent test by a model, as a regression of [another fix](omission-read-ignores-eio.md). No release had it.

**Symptom.** In a 3+1 set without bad sectors, one disk was paused twice for 2 s while a client reread one MiB. Another disk was then throttled to 200 KB/s. It was not evicted, and writes waited for 22 and 50 s in two runs.

**Cause.** A block that is being read at two ends of a session is isolated (S6), also if the whole disk was silent. That alone made its member count as lost for 64 s in the decision to evict another one (S7).

**Fix.** Only a session that ends with an error during the read of an already isolated block counts. A timeout does not, and a successful read of that block resets the time. The reset alone would not suffice, because the block may never be read again.

**Cost.** A sector whose read silences its whole disk no longer keeps a slow member, so the reads before an omission can end that disk's sessions at each eviction.

**Test.** `SlowMemberDamageTest.MemberIsEvictedAfterAnotherDiskHasHungRepeatedly`. `MemberIsKeptBesideBlocksWhoseReadsEndTheSession` is unchanged.
