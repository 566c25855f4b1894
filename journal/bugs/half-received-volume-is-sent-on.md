# A half-received volume is sent on as a verified backup

**Found by** an independent test by a model.

**How it showed.** A vault's own backup ran while it received one. The second site got a verified mix of two days.

**Cause.** Only the sender interpreted the stored progress. The controller served the volume and took snapshots of it.

**Fix.** While a [claim](../send-claims.md) is in the stage `copying`, the catalog refuses a snapshot, and the exports refuse every other client. A read-only direct client of a backup's volume gets its newest backup instead.
The copy waits for a snapshot that was accepted before. `send.incomplete` cannot be sent.

**Cost.** After an interruption the volume stays closed until the send is repeated, a rollback, or `snapshot abandon-send`. `snapshot create --all` leaves it out.

**Tests.** `test_half_received_volume_is_neither_served_nor_copied` and `test_readers_of_a_backup_volume_get_its_last_backup_during_a_send`.
