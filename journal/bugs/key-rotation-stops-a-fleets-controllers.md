# A second key in a fleet's `disk_psk_file` keeps its controllers from starting

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** After the first step of the documented rotation, a rebooted server's controller exited with "disk_psk_file must have exactly one key".

**Cause.** `fleet configure` gives the disk servers and the controllers the same file. The former need both keys during a rotation, and the latter accept only one.

**Open.** No fix has been tried. A controller could use the file's first key, which would change the rotation's steps.

**Expected failures.** `test_controller_starts_while_the_disk_servers_have_two_keys`.
