# An unwritable former disk stopped the set for good

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A read-only or full disk was replaced and stayed attached. When p other members died during the rebuild, the controller switched back to it, and no volume or command worked any more.

**Cause.** The switch began after a read-only probe. With k − 1 other members, its commit needs a write to both disks (M15).

**Fix.** The disk must first store a promise and a committed checkpoint with its state log. If it fails just after that, `ecvol adopt` accepts the replacement.

**Failed attempt.** A promise alone. A full disk accepts that write to allocated blocks, and refuses the state log.

**Cost.** About seven more round trips before a former disk returns, during which requests go on.

**Test.** `ReplacedDiskTest.UnwritableFormerDiskDoesNotBecomeTheMemberInAnOutage`.
