# An admin request that was repeated with its id failed, or ran again

**Found by** an independent test by a model, which sent each request twice.

**How it showed.** A repeated rollback erased the writes since the first, and a repeated eviction revoked the successor. `snapshot/create`, `snapshot/delete` and `volume/readmit` reported a made change as failed.

**Cause.** The controller recognized a repetition only from the state that a few operations leave, and only after a refusal.

**Fix.** A volume records the hashes of its last four requests. Rollbacks, evictions, detachments and the creation and deletion of snapshots store the record in the commit of their change, so a crash cannot separate them.
`volume/set`, `protect`, `unprotect` and `readmit` store it just afterwards.

A list in the controller's memory would not survive the failover that loses most replies. Demanding an attachment's id or a snapshot's nonce, as `volume/delete` demands an identity, would break callers, and a rollback has no such argument.

**Cost.** Up to 80 bytes of a volume's entry, only for requests with an id. If the volume table has no space, the change is made without its record, because an eviction or a deletion must not fail for it.

**Tests.** `tests/e2e/test_repeated_requests.py`.
