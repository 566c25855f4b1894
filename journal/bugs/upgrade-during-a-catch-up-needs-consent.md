# An upgrade after a former disk has returned in an outage needs consent (open)

**Finder.** An independent tester (a model) of the former disks.

**Symptom.** Under 3.0.0, a former disk returned while p members were dead. The controller was killed, and 4.0.0 waited for `recover --accept-data-loss` although the replacement was attached.

**Cause.** Format version 3 records that a member has lost fragments, but not which disks have them. Recovery read none of the member's other disks.

**Partial fix.** It now scans the member's alternates and the target of its copy, and names one that does not answer. Consent then gives up no record that is decodable with their fragments.
The wait remains, because the checkpoint cannot prove that the member had no further disk. `recover` can report that the consent is not committed yet while the outage lasts.

**Tests.** `UnlistedDiskJournalTest.StatusNamesTheReplacementUntilItIsScanned` failed without the scan. `UnlistedDiskJournalTest.TakeoverNeedsNoConsent` is an expected failure.
