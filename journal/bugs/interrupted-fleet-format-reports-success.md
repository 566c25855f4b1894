# A repeated `fleet format` reports a set that can never start

**Found by** an independent test by a model.

**How it showed.** The command was killed when 7 of the 12 disks of a 10+2 set had their superblock. Its repetition said "exists as" and exited with 0, and the set stayed down.

**Cause.** A majority of superblocks counted as a set, although a controller needs k. With fewer, the format refused the disks as not blank.

**Fix.** A set that no controller has written exists only with k superblocks. With fewer, a format overwrites them if they name exactly the given addresses and all other disks are blank.

**Cost.** None.

**Test.** `FormatInputTest.OverwritesOnlyAFormatThatReachedFewerThanKDisks`.
