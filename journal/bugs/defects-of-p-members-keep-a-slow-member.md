# A slow member delays all writes if p other members each have a sector that stays unreadable

**Found by** an independent test by a model, on 5057e4d6. It is a regression from 5.0.0.

**Symptom.** Two disks of a 4+2 set each had one such sector, in different rows, and a third ran at 2 MB/s. Of 60 writes of 16 MiB, 19 ended within 30 s, and took up to 4.9 s. With one such sector all ended, within 0.14 s each. No request failed.

**Cause.** `can_tolerate_eviction` counts each member with a defective row as wholly lost, although no row has more than one bad block.

**Open.** No fix has been tried.

**Expected failures.** `SlowMemberDamageTest.MemberIsEvictedBesideDefectsInDifferentRows`.
