# A restored set reuses a volume's identity

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After an older copy of a set was restored, the printed URI of a volume from after the copy opened another tenant's new volume.

**Cause.** The identity was the set's UUID and a counter, which the copy takes back.

**Fix.** A new volume gets a random 32-bit nonce, which is the high half of the identity's number. Existing volumes keep their identity, and no new one equals it, except with a probability of 2^-32.

**Cost.** An entry of the volume table is 17 bytes longer.

**Test.** `CatalogTest.RestoredCopyOfTheSetReusesNoIdentity`.
