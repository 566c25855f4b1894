# A renamed spare is not followed (open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A spare returns at another listed address, as after a boot that renames devices. The health reports `SPARE_UNUSABLE`, and a dead member gets no spare.

**Cause.** A checkpoint records only a spare's address. It follows a spare only if that has exchanged addresses with a member.

**No fix was attempted.** A spare looks like a replacement that was claimed and never used, so the checkpoint would have to record its UUID.

**Workaround.** Run `disk remove-spare` with the old address and `disk add-spare` with the new one. Names in `/dev/disk/by-id` do not change.

**Test.** `SpareUseTest.SpareIsFollowedToAnotherListedAddress`, an expected failure.
