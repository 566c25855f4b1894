# A backup with a repeated name restored the older data

**Found by** an independent tester (a model) of the recipes.

**Symptom.** A second backup named `tuesday` exited with 0, and its restore returned the first one.

**Cause.** A regression of the staged backup: `qemu-img snapshot -c` accepts a name that exists, which the former QMP command refused, and the restore takes the first match.

**Fix.** The recipe refuses such a name before it changes the bitmap or the copy. That costs one more `qemu-img info`.

**Test.** `test_backup_with_the_name_of_an_earlier_one_is_refused`.
