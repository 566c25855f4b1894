# Concurrent backups stored one guest's data in another's copy

**Finder.** An independent tester (a model) of the guests and the recipes.

**Symptom.** Two guests ran `back_up_disk` at once from one working directory. Both ended with status 0. One guest's changes went into the other's copy, and its own snapshot restored old data.

**Cause.** The recipe prepared the staging volume's header, which names the copy, in the file `staging.qcow2`. The recipes for the definition, the move, clones and LUKS had fixed file names too.

**Fix.** Headers are in files from `mktemp`, and the definition and the old volume's settings are in variables. `empty.qcow2` remains: it holds only a size.

**Cost.** None.

**Tests.** `test_backups_of_two_guests_can_share_a_working_directory` and `test_definitions_of_two_guests_can_share_a_working_directory` fail without the fix.
