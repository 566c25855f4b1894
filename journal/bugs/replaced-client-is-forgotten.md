# A replaced client can be forgotten (open)

**Found by** the authors, who documented it as a limit.

**Symptom.** A client that another one has replaced writes again. Both expected failures are in `tests/e2e/test_writer_fences.py`.

| Case | Why it is not fixed |
|---|---|
| The client stays idle and without a connection while ten later writers are replaced too (`test_replaced_client_stays_fenced_after_eleven_later_writers`). `fence_dropped` is logged. | Every killed program leaves a fence, each printed URI has a new label, and a volume's attributes are bounded. Keeping all fences would end with a volume that refuses every new writer. The fence of a client that has tried to write, or was evicted, is never dropped. |
| A guest has sent no start notification and has never written. The controller changes, and a second guest with its label writes (`test_guest_without_start_notification_or_write_stays_replaced_after_a_restart`). | Its reconnection has the same bytes as a migration to its host after that host has rebooted. Storing it as a candidate would refuse that migration. The printed settings send start notifications. |
