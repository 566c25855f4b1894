# Values meant something that their users did not expect

**Found by** an independent test by a model, on cd0e5467.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `disk offline 010` took member 8 offline. | CLI11 reads a leading zero as octal. | Every integer argument of `ecvol` is decimal. | `test_index_with_leading_zeros_is_decimal` |
| `spare_timeout = 0`, meant as "never", spent every spare on absences of 0.3 s. | It meant "at once", whereas 0 disables `failback_delay` and the rate limits. | It is refused, because either meaning would surprise someone. | `test_spare_timeout_of_zero_is_refused` |
| `fleet volume create` silently chose a set without redundancy. | It prefers healthy sets, but takes another one if none has room. | It warns. | `test_creation_in_a_set_without_redundancy_warns` |

**Cost.** A configuration with `spare_timeout = 0` needs an edit.
