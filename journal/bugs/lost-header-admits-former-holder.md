# A lost catalog header admitted a former holder of a name

**Found by** an independent tester (a model) of the metadata.

**Symptom.** With more than p media errors in row 0 of both copies of the catalog, a client of a deleted volume read and overwrote the later volume of that name.

**Cause.** The header lists the former holders, and a lost header was taken for an empty list.

**Fix.** While the header is lost or older than other blocks, a plain name admits only the clients that the volume lists as its holders. They were checked against the complete list. The entry `*` admits no client then.

**Cost.** Other clients need `NAME@IDENTITY` until the header is readable. `catalog restore --accept-data-loss` also ends the refusal, and makes the loss of the list permanent, as the runbook says.

**Test.** `test_lost_header_admits_only_the_stored_holders_of_a_name` in `tests/e2e/test_catalog.py`.
