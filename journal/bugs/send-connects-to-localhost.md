# A send to a remote set connects to this machine

**Found by** a code review by a model, which reproduced it.

**How it showed.** `--to https://HOST:PORT` sent its data to 127.0.0.1 if the target listened on 0.0.0.0.

**Cause.** A wildcard listener was taken for a local one. A first fix demanded `--to-address` for every https:// address, which also refused the sets that had worked without it.

**Fix.** The host of the admin address replaces a wildcard. The advice to name an agent follows only a failed connection.

**Cost.** None.

**Test.** `SnapshotSenderTest.WildcardListenerIsOnTheHostOfTheAdminAddress`.
