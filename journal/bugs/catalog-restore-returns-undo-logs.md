# `catalog restore` returns undo logs as volumes, and makes recovered volumes shared

**Found by** an independent test by a model.

**How it showed.** A lost volume with one snapshot came back as `recovered-1` and `recovered-2`, and the second began with the volume's old first block. Both admitted two writers at once.

**Cause.** Every owner id without an entry became a volume, and the new entry lacked the attribute that new volumes get.

**Fix.** An owner is a log if one of its first two extents has a key block with its id. The first version stopped there, and still returned the log of a snapshot after which nothing was written. An owner with only zeros in a single extent is therefore left out too,
once the lanes have destaged what they hold. Recovered volumes have one writer.

**Cost.** A lost volume with only zeros in its first extent, and no other extent, does not come back, like one that was never written. A log whose key blocks are unreadable still comes back as a volume.

**Test.** `CatalogDamageTest.RecoveredVolumeHasOneWriterAndItsUndoLogsAreFreed`.
