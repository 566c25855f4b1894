# A client of a plain name reached a later volume

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a rename, a restart and a second rename, an idle QEMU read and overwrote a new volume that had taken its volume's name.

**Cause.** Holders were tracked by client and not by name, so a connection of the former name hid one of the new name. The entry was also stored after the handshake, which a crash or a rename
could precede, and was dropped silently if a list or the volume table was full.

**Fix.** Each connection holds the name that it opened. Its handshake waits for the entry, and fails if the volume has been renamed or the entry has no space. A volume's full list records `*`, which refuses every client.

The set's list of about 150 former holders drops no entry either. While it is full, a volume with holders is neither deleted nor renamed until the operator has declared them ended, which refuses no I/O.

**Rejected.** A `*` in the set's list would refuse the plain name of every volume after an ordinary deletion. A Bloom filter of the dropped names does the same once it is saturated, and cannot be cleared.

**In an outage** nothing can be committed, so the next controller would not know a client that had connected meanwhile. Such a handshake is therefore refused, unless the client's entry is stored
and no removal of it is being committed (`test_outage_admits_only_the_stored_holders_of_a_name`). A one-off command needs the printed URI then, although release 3.0.0 served its plain name.
Recording `*` after every crash instead would refuse each script that deletes and creates a volume.

**A damaged catalog** stored nothing, and the handshake did not wait, so a crash or a lost connection lost the entry. Refusing every plain name was rejected, because that state lasts until an operator acts.
Now a volume's attributes are stored despite the damage, if its entry stays in its block and the load has omitted, doubted or corrected nothing in that row. The whole row is written, so no damaged row is touched.
That stores the writer and its fences too. Only the volumes of the other rows refuse a new holder, as in an outage. The tests are `test_holder_outlasts_a_crash_while_the_catalog_is_damaged` and
`test_damaged_row_of_the_catalog_admits_only_the_stored_holders_of_a_name` in `tests/e2e/test_catalog.py`.

**Cost.** Opening a volume without its identity takes one commit of the catalog. This is not measured. An entry leaves the set's list only by `volume readmit` on a later volume of its name, so a full list tends to stay full.

**Tests.** `test_client_of_the_new_name_stays_a_holder_when_one_of_the_former_name_ends`, `test_holder_is_stored_before_its_handshake_ends`,
`test_full_list_of_former_holders_refuses_a_deletion_and_forgets_no_client` and `test_holder_beyond_the_space_of_the_list_never_reaches_a_later_volume` in `tests/e2e/test_writer_fences.py`.
