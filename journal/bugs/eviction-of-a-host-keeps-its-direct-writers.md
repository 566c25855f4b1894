# The eviction of an address left its direct connections open

**Found by** an independent test by a model.

**Symptom.** `volume evict --host ADDRESS` succeeded, and that host kept writing a shared volume. The host as `volume list` prints it, with several addresses, matched nothing.

**Cause.** That form selected only attachments, and compared one address.

**Fix.** `EvictEvent` also carries the addresses.

**Test.** `test_eviction_of_an_address_ends_its_direct_writers` and `AttachmentTraceTest.EvictionOfAHostClosesOnlyItsDirectConnections`.
