# A consent was ignored just after the status asked for it

**Found by** an independent tester (a model) of the checksums.

**Symptom.** The newest superblock slots were unreadable. `recover --accept-data-loss`, run as soon as the status named it, failed after 4.5 s, and the set stayed unavailable. It worked 3 s later.

**Cause.** The first takeover attempt reported the loss, but only the second one, which includes slow and offline members, allowed a consent.

**Fix.** Any attempt that includes every member allows the consent. Another attempt reports only that the metadata is unreadable, and names no command.

**Tests.** `UnreadableStateLogTest.ConsentCountsAsSoonAsTheStatusAsksForIt`, `UnreadableMetadataTest.StatusAsksForConsentOnlyAfterAnAttemptWithEveryMember`.
