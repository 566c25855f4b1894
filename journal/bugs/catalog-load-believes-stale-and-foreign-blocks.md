# The catalog's load believes stale and foreign blocks

**Found by** two independent testers (models), of the volumes and of disk damage.

**How it showed.** After one lost write on a reused disk, the next start took that disk's old volume table, deleted a volume and zeroed it, with health OK.
After lost writes of one member, beside p members that were absent or answered after 170 ms, a start took the old extent map: data read as zeros, and appeared in another volume.

**Cause.** The load ran before the checksum log was loaded, and ignored the entries. The intact block header of the highest generation won, and a stale or foreign block has an intact one.

**Fix (V4).** A takeover loads the checksum log first. A block with an entry is used only if it matches that of either copy. Confirmed blocks of one copy are sources for decoding the other.
If a block is undecided, the load reads every block again and waits for slow members. Without an entry, the content must rest on two members, because the two copies alone are no
two witnesses: one member can hold the block in one copy and the parity that decodes it in the other. Otherwise the recovery waits for a member or for `ecvol recover --accept-data-loss`.
Rows of format version 1 are exempt from that wait, or a degraded old set could not start.

**Options.** The array's reader would have verified the blocks too. It gives a row up as a whole and cannot use the other copy, so the catalog kept its own.

**Cost.** A takeover serves only after the log is loaded, where it used to accept writes earlier. A full log of 1 GiB took about 0.7 s on 26 CPUs in `checksums.md`, and takes 9 s over 1 Gbit/s. The takeover was not measured again.

**Tests.** `CatalogEvidenceTest.BlockOfAnotherSet*`, `StaleBlock*`, `BlockWithoutAnEntry*` and `LoadWaitsForTheSlowMembers*`.
