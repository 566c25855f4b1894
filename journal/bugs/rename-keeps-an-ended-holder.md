# A client that disconnected after a rename stayed a holder of the former name

**Found by** an independent tester (a model) of the guests.

**Symptom.** A program had a volume open by its plain name during a rename, and exited properly. Its host was then refused at the next volume of that name, until `volume readmit`.

**Cause.** A rename moves the holders to the set's list, and the catalog could edit that list only through a volume that has the name.

**Fix.** A volume's editor also gets the entries that the volume itself has retired. The end of a client's last connection removes its entry under the same condition as without a rename: the controller has seen all of its connections.

An independent tester (a model) of this fix found two faults in it. A close by an undeclared proxy removed the entry too, and QEMU reconnected to the next volume; now every connection must end with `NBD_CMD_DISC`
(`test_close_without_a_disconnect_command_keeps_the_former_name`). And the first of two disconnects recorded the client as a holder of the new name.

**Cost.** One commit of the catalog at that disconnect.

**Tests.** `test_proper_disconnect_after_a_rename_*`, `test_former_name_is_held_until_the_last_disconnect` and `test_disconnect_after_a_rename_keeps_*` in `tests/e2e/test_writer_processes.py`.
