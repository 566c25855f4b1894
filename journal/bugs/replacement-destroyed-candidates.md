# A replacement destroyed the values between which the operator had to choose

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The conversion of an old set listed a member's stale blocks as bad. After that member was copied or rebuilt, `bad-block resolve` refused them. With one parity, a wrong parity block cost all data of its row.

**Cause.** The mark of a contradicted block belonged to the disk, and was dropped with it. With one parity no single block is contradicted, so none got the mark.

**Fix.** The mark stays with the member. A copy gets the stored bytes, and the parity keeps the decoded value. A row with several ambiguous blocks keeps all stored blocks and is marked as intact,
for which `resolve --use stored` is accepted. After a rebuild only the decoded value exists, so both choices give it.

**Cost.** A copy reads each contradicted block by itself. With one parity, the resolved blocks of a row wait in the journal until its last one is resolved.

**Tests.** `CandidateTest.*` and `SingleParityCandidateTest.*`.
