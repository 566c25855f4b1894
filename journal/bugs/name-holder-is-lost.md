# A client of a plain name reached a later volume

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a rename, a restart and a second rename, an idle QEMU read and overwrote a new volume that had taken its volume's name.

**Cause.** Holders were tracked by client and not by name, so a connection of the former name hid one of the new name. The entry was also stored after the handshake, which a crash or a rename
could precede, and was dropped silently if a list or the volume table was full.

**Fix.** Each connection holds the name that it opened. Its handshake waits for the entry, and fails if the volume has been renamed or the entry has no space. A volume's full list records `*`, which refuses every client.

The set's list of about 150 former holders drops no entry either. While it is full, a volume with holders is neither deleted nor renamed until the operator has declared them ended, which refuses no I/O.

**Rejected.** A `*` in the set's list would refuse the plain name of every volume after an ordinary deletion. A Bloom filter of the dropped names does the same once it is saturated, and cannot be cleared.

**What remains.** In an outage or with a damaged catalog the handshake does not wait, because reads must go on, so a crash can lose the entry.
The expected failure is `test_holder_that_connects_in_an_outage_outlasts_a_crash`. Nothing can be committed then, so the next controller sees the same disks whether or not that client has connected.

**Tried, and not kept.** The handshake was refused in an outage unless the client's entry was stored already. That refused the test's client, and 98 tests of the commands, the runbook and the daemon passed.
But P4 keeps the reads that an outage does not affect, and every one-off command that opens a plain name would lose them, which release 3.0.0 served. It also left the damaged catalog, and an entry whose
removal is being committed when the outage begins. The fault campaign was not run with it. Recording `*` after every crash instead would refuse each script that deletes and creates a volume.

**Cost.** Opening a volume without its identity takes one commit of the catalog. This is not measured. An entry leaves the set's list only by `volume readmit` on a later volume of its name, so a full list tends to stay full.

**Tests.** `test_client_of_the_new_name_stays_a_holder_when_one_of_the_former_name_ends`, `test_holder_is_stored_before_its_handshake_ends`,
`test_full_list_of_former_holders_refuses_a_deletion_and_forgets_no_client` and `test_holder_beyond_the_space_of_the_list_never_reaches_a_later_volume` in `tests/e2e/test_writer_fences.py`.
