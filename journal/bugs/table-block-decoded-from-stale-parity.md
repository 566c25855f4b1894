# Entries of the checksum table were given up although the disks held them

## A block that is decoded from stale parities passed its check

**Found by** seed 91002367 of the simulator, on f9d537d8. On 3+2, two rows of the table were written while both parity members were absent.
Four disks then had transient media errors, and the controller crashed. Afterwards all three data blocks were readable and right, but the rows were given up, and volume blocks stayed bad.

**Cause.** A window decodes a codeword from each choice of k blocks, and accepted each decoded block that passed its own check. That is sound for a keyed hash.
A table block has a CRC, which is linear like the code. The two parities of 3+2 are blind to a change whose first two data blocks are equal, with a suitable third.
So two stale parities and the current block 0 decode block 1 as its old content plus the change of block 0, which has the current write version and a valid CRC.
With block 1 present, it had two candidates and was unknown. With block 1 missing, the forged block counted as known.

**Wrong guess.** The first reading of the trace blamed the rule that needs k + 1 agreeing blocks. That rule does not apply to rows that check themselves. Printing the verdict showed that all stored data blocks had passed.

**Fix.** A CRC confirms a decoded block only if every decoded data block of that codeword passes. Readers already required that.

**Test.** `RowVerifierTest.StaleBlocksOfATableRowNeitherHideNorForgeABlock` tries every choice of missing, stale and current blocks in four geometries.

## An absent former disk did not count

**Found by** one of 250 random runs with a harsher load of disk commands. A table row with more than p losses was given up although a replaced disk, which later returned, had its block.

**Cause.** Only connected mirrors counted as a possible source, because most former disks are dead and the state `recomputing` then lasts. That made a loss final without consent.

**Fix.** Every mirror with a current block counts. The entries are still recomputed at once where their rows have a spare block. The other rows have bad blocks in either case, and the `bad-block discard` that those need also gives the table row up.

**Tests.** `TableMediaErrorTest.RepairKeepsTheEntriesOfAnAbsentFormerDisk`. Two tests expected the event `checksums_lost` before the discard, and now expect complete checksums after it.
One of them then lost its bad blocks under another schedule, because the log still held every lost entry and the merge restored them. It now empties the log first.
