# ThreadSanitizer reports a race in a backup job

**Found by** CI on 38bff1a9, in `test_backup_unit_keeps_the_last_backups_and_continues_after_a_failure`. The report paired one thread's `socket()` with the `epoll_create1()` of a thread that had ended.

**Cause,** from the report and the sanitizer's design. liburing closes a ring with a raw system call, which the sanitizer does not see. It still ties that descriptor to the epoll instance that watched it,
and frees that state when another thread gets the same number. A backup job now starts and ends event loops concurrently, one for each send. The program has no race there.

**Fix.** A send uses no drive, so its loop has no ring. No other program ends a loop while another thread opens descriptors. Nothing is suppressed.
