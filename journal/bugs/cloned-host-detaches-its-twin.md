# A cloned host detached the running guests of its twin

**Found by** the design of the agent. It was a documented limit of 5.0.0.

**Symptom.** Two hosts with one name and machine id removed each other's attachments every 10 s.

**Cause.** The sweep took every other boot id for an earlier boot of its own machine.

**Fix.** The listener records each boot id, and sweeps only those. It logs the others. Heartbeats at the controller were rejected without a trial: they would detach a twin that is cut off, and delay each start after a crash by their timeout.

**Test.** `test_entry_of_another_boot_is_swept_only_by_the_machine_that_had_it`.

**Cost.** A host without persistent `/var/lib` needs `volume detach --host` after a crash. The disk image of a running host still lists that host's boot, and containers of one kernel share a boot id, so those still need their own names.
