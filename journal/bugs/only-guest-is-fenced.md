# The only running guest was fenced

**Closed in 5.0.0 by [attachments](../attachments.md).** Names have no fences (`test_guest_migrates_back_and_forth_after_cancelled_migrations`). The rest of this file describes the deleted rule and its tests.

**Found by** an independent tester (a model) of the clients.

**Symptom.** A guest got `EPERM` after a failback, after a restart of the controller and two migrations, and on its open connection after `volume readmit`.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A start notification ended a fence only if the source had had no connection when it was replaced. | It ends the fence of every replaced client that has neither tried to write nor kept a connection. |
| The writer stayed in the stored order of started guests, and its predecessor was fenced even if a later process had that name. | A guest leaves that order with its first write, and a name that has started again is not fenced. |
| HAProxy reached each controller from another address, so one guest had two names. | `ECVOL_HOST_ADDRESS` gives a host one name. Without it, a name without a start notification replaces that of the only known process with its label. If there are several, it is refused, because it may be the fenced one. |
| `volume readmit` did not clear the mark of a superseded connection. | It does, and its next write [closes it](late-write-after-a-readmission.md). |

**Rejected.** The host's name in a PROXY header of version 2 needs no setting, but renames every client, so stored fences would no longer apply.

**What remains.** A guest without start notifications stays fenced on a host that it left without a connection, until `volume readmit`. Its return has the same bytes
as the reconnection of a replaced guest, which has to be refused (`test_idle_guest_that_was_replaced_stays_fenced`). Its expected failure is `test_guest_without_start_notifications_migrates_back_after_a_restart`.

A replaced guest that opens a connection after its fence, and exits without a write, stays fenced too. Another program with its name on its host sends the same bytes while the guest is
idle, and ending the fence would let that guest overwrite its successor.

**Cost.** A guest that its host starts automatically after a crash now takes the volume from its replacement, as one on any other host does.

**Tests.** `test_guest_migrates_back_after_a_restart`, `test_guest_follows_the_address_of_its_proxy` and
`test_readmission_applies_to_an_open_connection` in `tests/e2e/test_writer_fences.py`, and `tests/e2e/test_writer_model.py`.
