# A reboot during a rebuild failed reads

**Found by** an independent tester (a model) of 4.0.0.

**Symptom.** A 4+2 set restarted with four disks, one of them a replacement, and two drives were 8 s late. The controller admitted a waiting guest and failed its read, which pauses it. With three disks the guest waited.

**Cause.** A takeover needs k disks, in sync or not. The unit also reported its start after 3 s without any drive, so libvirt could start guests too early.

**Fix.** If its predecessor could serve, a controller with more than p lost members admits no client for up to `spare_timeout`. The unit waits too, and the disk servers of a machine start before it and stop after it.

**Rejected.** Counting only members that are in sync toward a takeover: the operator's commands need a controller, and the rebuilt rows would stay unreadable after a real loss.
Waiting at every takeover: a restart in a known outage would deny the readable blocks for a minute.

**Cost.** If more than p members fail together with the controller, their remaining blocks are readable only after that time.
An independent tester (a model) found that a restart during the wait ended it, so the checkpoints now record the wait.

**Second fix.** Disks that stopped a lease before their controller made a known outage, so the next boot did not wait, and guests got `EIO`. An outage now counts as known only after `spare_timeout`.
A restart in the first minute of a real outage therefore delays the readable blocks too. Waiting always would delete the field, but would delay every restart of a long repair.

**Tests.** `BootTest.*` and `ServiceNotifierTest.ReadinessWaitsForLateDrives*`. The order of the units is checked only by `systemd-analyze verify`, by hand.
