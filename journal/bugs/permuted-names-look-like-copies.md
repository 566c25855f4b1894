# Permuted device names made every member look like a copy

**Finder.** An independent tester (a model) of local drives.

**Symptom.** A set was formatted by kernel names and configured with stable links. After a boot that permuted the kernel names, it had 0 of 6 members. The drives had no serial number in `device/serial`, as with loop devices and virtio.

**Cause.** Each drive was known under two names, of which neither was the recorded one. Only a serial number could show that they were one drive.

**Fix.** Two names of one device number are one drive, in the takeover and in the search for a member.

**Cost.** None.

**Test.** `test_set_starts_on_stable_links_after_its_recorded_names_are_permuted` fails without the fix. The same change in the search has no test.
