# The writer's record failed writes

**Found by** independent testers (models) of the clients, the volumes and the operator's tools.

**Symptom.** A client's first write failed in a short outage, after a pause of the controller, with a long list of identities, in a set of 4,096 volumes, and with a damaged catalog.

**Cause.** The record was committed like an operator's change, with its deadline, and shared the space of the settings. A damaged catalog refused an eviction too.

**Fix.** The record is changed in memory and stored by a task that retries. A write that waits for it fails only in an outage, after three quarters of `io_timeout`, and a pause does not count.
The lists of identities are limited to half of the attributes' space, and the record of a guest no longer holds its label three times. If the catalog still refuses the record, it stays in effect in memory, also
across a reload of the proxy, and `volume evict` and `volume readmit` work on it.

**What remains.** A write is refused if it needs a fence that cannot be stored, until the former writer exits or is evicted. Otherwise a change of controller would let that writer overwrite its successor.
It takes a damaged catalog, or thousands of volumes with long names and long TLS identities.

**Cost.** Lists of over 1,536 characters are refused. Stored ones stay.

**Tests.** `test_first_write_only_waits_in_a_short_fault`, `test_longest_settings_leave_space_for_a_migration` and `test_guests_with_long_names_migrate_in_a_full_set` in `tests/e2e/test_writer_fences.py`,
and `test_eviction_lets_a_successor_write_while_the_catalog_is_damaged` in `tests/e2e/test_catalog.py`.
