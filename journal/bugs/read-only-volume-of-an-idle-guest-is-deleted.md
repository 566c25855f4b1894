# `volume delete` deleted the read-only volume of a running guest

**Finder.** An independent tester (a model) of the attachments, with QEMU 7.2 and libvirt 9.0.

**Symptom.** A guest ran on a qcow2 clone whose template was unprotected. `volume delete` refused the template, which had one connection. After a restart of the controller it succeeded, and the guest's next read failed.

**Cause.** A reader had no attachment, so only its connection kept its volume. A worker reconnects only for a request. The same gap let a reader whose worker was killed reach a later volume of the same name, because it was no holder of the name (V6).

**Fix.** Every use through the agent is stored. A reader gets a read-only attachment in the same list, so deletion, names, the sweep and `volume detach` needed no new mechanism. The access rule skips it.

A template can have hundreds of readers, and a volume's entry must fit one block:

| Option | Result |
|---|---|
| An idle worker reconnects | Only shortens the interval |
| Entries like those of writers | About 70 bytes each, so 29 in 2 KiB |
| One entry for each host | The workers of a host share no state, and a killed worker would drop its reference while its guest runs. It needs files on the host, and a version against a late `detach`. |
| Ids derived from the process | Saves 6 bytes, but a late `detach` would remove the entry of a later `attach` |
| Readers grouped by host (chosen) | About 15 bytes each and 45 for a host, within 2 KiB |
| Refuse a reader beyond that | A guest could not start |
| One entry for all further readers (chosen) | Only the operator can end it, which is safe |

**Cost.** A reader's open and close each commit the catalog, and a new reader is refused through the agent wherever a new writer is. A direct `+ro` connection stores nothing.

**Tests.** `test_idle_reader_keeps_its_volume_through_a_restart`, `test_readers_beyond_the_list_keep_their_volume` and `test_reader_whose_worker_was_killed_reaches_no_later_volume_of_its_name` in `tests/e2e/test_agent.py`, and `AccessRuleCaseTest.Readers*`.
