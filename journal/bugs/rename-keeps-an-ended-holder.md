# A client that disconnected after a rename stayed a holder of the former name

**Found by** an independent tester (a model) of the guests.

**Symptom.** A program had a volume open by its plain name during a rename, and exited properly. Its host was then refused at the next volume of that name, until `volume readmit`.

**Cause.** A rename moves the holders to the set's list, and the catalog could edit that list only through a volume that has the name.

**Fix.** A volume's editor also gets the entries that the volume itself has retired. The end of a client's last connection removes its entry under the same condition as without a rename: the controller has seen all of its connections.

**Cost.** One commit of the catalog at that disconnect.

**Tests.** `test_proper_disconnect_after_a_rename_*`, `test_former_name_is_held_until_the_last_disconnect` and `test_disconnect_after_a_rename_keeps_*` in `tests/e2e/test_writer_processes.py`.
