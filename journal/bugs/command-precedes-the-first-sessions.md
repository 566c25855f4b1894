# `disk replace` found too few members just after a takeover

**Found by** the script of an independent tester (a model) for an accepted loss of the extent map.

**Symptom.** The status of a restarted 10+2 set was `unavailable`, and `disk replace --accept-data-loss` failed with "9 members are reachable", although 11 disks were running.

**Cause.** A takeover reports more than p recorded losses at once, while its sessions are still starting. The command counted those members as unreachable.

**Fix.** Without a quorum, a change of membership waits for the first attempts to connect, for up to `absence_timeout`.

**Cost.** None.

**Test.** `DiskCommandTest.ReplacementWaitsForTheFirstSessionsOfATakeover`.
