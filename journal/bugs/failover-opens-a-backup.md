# A plain name selected a volume's backup

**Found by** an independent test by a model, on 5.0.0.

**Symptom.** While a volume's set failed over, an agent opened the backup of the same name in another set, and accepted writes to it. `fleet volume delete` deleted the backup.

**Cause.** One match won although a set had not answered, and nothing told a backup from its source.

**Fix.** A name needs an answer of every set, and never selects a volume that is marked as a backup. Two more kinds of answer counted as "absent": that of a damaged catalog, and any silence under `--ignore-down-sets`, which is meant only for the new name.

**Test.** `test_name_is_not_resolved_while_a_set_that_may_have_it_is_down`, `test_damaged_catalog_is_not_taken_for_one_without_the_name`, `test_ignored_set_may_have_the_volume_to_rename`, `test_plain_name_selects_no_backup` and `NameLookupTest`.

**Cost.** While one set is down, a first open by a plain name fails after 20 s in every set. [The decision](../name-resolution.md) has the alternatives.
