# An agent of 5.0.0 opened no volume of an upgraded fleet

**Found by** an independent test by a model, before a release.

**Symptom.** Each open failed after 20 s with `malformed attachment request`.

**Cause.** A fix had added the process to `find`, and the controller required it. Workers outlive an upgrade.

**Fix.** The field is optional.

**Test.** `AttachmentOptionTest.AcceptsTheFindOfRelease5`.
