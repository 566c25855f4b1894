# A takeover during a switch reported a damaged catalog

**Found by** `test_member_moves_onto_a_hot_spare`, once at 1346043 and in one of 32 repetitions there.

**Symptom.** Requests to unmapped ranges failed at once after a failover, with only p corrupt members.

**Cause.** The new controller switched a finished copy while it loaded the catalog. The load then lacked three members' blocks, and did not wait for the switching one.
This is inferred from the events `copy_finished` and `catalog_damaged`, which had the same millisecond.

**Fix.** [The verified load](catalog-load-believes-stale-and-foreign-blocks.md) waits for an unreachable member that a doubtful block needs. 80 later runs of the campaign passed, which alone is weak evidence.

**Tests.** `CatalogEvidenceTest.LoadWaitsForTheSlowMembersThatItNeeds`. `DiskSwitchTest.NoRequestFailsDuringASwitchWhilePOthersAreCorrupt` excluded the first guess, the switch itself.
