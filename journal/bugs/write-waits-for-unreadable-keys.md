# In a full set, a write waited for several reads of unreadable keys

**Fixed.** Found by a random run (seed 7101043 on 7412fc3d), in which writes took 0.93 s of the 0.5 s that the simulator allows. No data was wrong.

**Symptom.** After a takeover in a full set, the first writes of a volume were late or failed if a key block of its newest log had hung sectors, or media errors in a set without checksums.

**Cause.** Such a read ends only at its timeout. The survey then read the block again to see whether it was discarded, did the same in each further extent, and released the writes only at its end. The load of the log's end also repeated its read after a write had asked it to go on.

**Fix.** The first read that damage holds up until its timeout releases the writes, and is not repeated for them.

**Cost.** Those writes may also duplicate readable keys that the survey has not reached, which [spends the reservation](unreadable-keys-spend-a-reservation.md).

**Test.** 12 of the 16 cases of `KeyReadTimeoutTest` fail without the fix. The seed passes on that commit with the fix alone.
