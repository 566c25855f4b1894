# A second key in a fleet's `disk_psk_file` keeps its controllers from starting

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** After the first step of the documented rotation, a rebooted server's controller exited with "disk_psk_file must have exactly one key".

**Cause.** `fleet configure` gives the disk servers and the controllers the same file. The former need both keys during a rotation, and the latter accept only one.

**Fix.** The controllers and the offline commands use the file's first key. The rotation appends the new key, moves it to the first line, and removes the old one, so a server can reboot at any step.
The agent still refuses to choose, because its keys are different identities.

**Tests.** `test_controller_starts_while_the_disk_servers_have_two_keys`, `test_controller_uses_the_first_key_of_its_file`.
