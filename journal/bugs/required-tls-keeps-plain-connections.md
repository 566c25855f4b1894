# Requiring TLS left unencrypted connections open

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a reload that set `tls.required`, an unencrypted connection still wrote.

**Cause.** Only the handshake checked the setting. Open connections are checked against the access policy, which did not know it.

**Fix.** The access policy requires TLS too, so the reload revokes those connections.

**Cost.** None.

**Test.** `test_reload_that_requires_tls_closes_unencrypted_connections` in `tests/e2e/test_access.py`.
