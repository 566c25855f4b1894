# After a failed backup, the documented commands stored or restored wrong data

**Found by** independent testers (models) of the operator's tools and of the recovery procedures.

**Symptom.** A failed backup to a file overwrote the earlier file with an incomplete image. After a failed full backup to another set, an incremental one
succeeded and lacked most of the disk. After an incremental backup whose snapshot failed, the next one lacked its clusters.

**Cause.** The file was written whatever the job's result. The dirty bitmap existed before any backup had succeeded, and QEMU cleared it at the end of the job,
before the snapshot had made the copy durable.

**Fix.** The file is written under another name and renamed. The bitmap `changes` is used with `bitmap-mode: never`, and a second bitmap records the
writes since the job began. Only a stored snapshot replaces the first by the second. A full backup first removes the bitmap. So an interruption at any step leaves
either a bitmap that covers everything since the last snapshot, or none, which makes QEMU refuse an incremental backup.

Removing the bitmap after any failure would be shorter, but does not cover a shell that is interrupted between the job and the snapshot.

**Cost.** None at run time. The second argument of `back_up_disk` is now `full` or `incremental`.

**Tests.** `test_failed_backup_keeps_the_earlier_file` and `test_incremental_backup_after_a_failed_one_is_complete_or_refused` in
`tests/e2e/test_recipe_failures.py`. All four variants fail with the earlier pages.

**A further fault.** An independent tester (a model) of this fix created the copy again and failed its full backup at the first step. The old bitmap then gave an incomplete
incremental backup. A copy without a snapshot now takes none (`test_incremental_backup_into_a_new_copy_is_refused`).
