# The recipe for a move had four gaps

**Finder.** An independent tester (a model) of the guests and the recipes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an interruption just past `job-complete`, `back_up_to_file` stored the old volume with status 0 | `cancel_move` left the node `disk0` open | It calls `finish_move` | `test_cancelling_a_completed_move_closes_the_old_volume` |
| Behind HAProxy, the moved guest did not start again | The page gave both sets one `--address` | `show_volume` selects each set's proxy | `test_each_definition_has_the_proxy_of_its_set` |
| A read-only volume became writable | That setting was not copied | The move refuses such a volume | `test_move_creates_no_writable_copy_of_a_read_only_volume` |
| After a move and `virsh managedsave`, every start failed | libvirt saves the running domain's old arguments | None is possible in ecvol. The page forbids a save, as it does a migration. | None |

**Failed attempt.** The move first made the new volume read-only at its end. Its test hung, because making a volume read-only closes the writable connection, and QEMU waits to reconnect.

**A regression of the fix.** `finish_move` first asked the old set for the volume's name, so after a failover there it left `disk0` open, with the same stale backup.
Another independent tester (a model) found that. It now closes the node first. `test_move_closes_the_old_disk_although_its_controller_does_not_answer` fails without that.

**Cost.** A read-only volume must be copied with `qemu-img`.
