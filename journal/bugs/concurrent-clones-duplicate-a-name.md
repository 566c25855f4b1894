# Concurrent clones and renames put one name into two sets

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** Two `fleet volume clone` commands for one name both succeeded, in different sets.

**Cause.** Only `create` listed the sets again after its change.

**Fix.** `clone` and `rename` share that confirmation. A command that sees another set's volume undoes its change. Both may do so.

**Test.** `test_concurrent_commands_leave_a_name_in_at_most_one_set`.

**Cost.** A second listing of all sets.
