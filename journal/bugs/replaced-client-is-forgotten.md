# A replaced client was forgotten

**Closed in 5.0.0 by [attachments](../attachments.md).** No list of candidates exists. A guest has its entry before its first request, and other clients cannot displace it (`test_idle_guest_keeps_its_volume_through_a_restart`). The rest of this file describes the deleted rule and its tests.

**Found by** the authors, who documented it as a limit.

**Symptom.** A client that another one had replaced wrote again.

| Case | Fix | Cost |
|---|---|---|
| The client stayed idle and without a connection while ten later writers were replaced too. A volume's attributes are bounded, so the oldest fence was dropped. | Older fences are kept as CRC-32C values of their names. Beyond 128 of those, the fence `*` refuses every new writer that sends no start notification. | Up to 700 bytes of attributes. After 139 killed programs with different labels, a volume needs `volume readmit`. |
| A guest had sent no start notification and had never written. The controller changed, and a second guest with its label wrote. Only start notifications were stored. | Every client with a label is stored as a candidate before its handshake ends, so the second guest's first write fences it. | One commit when such a client opens a single-writer volume, and one when it closes it; not measured. A migration to the first host then needs `volume readmit`, as it does if that guest had written. |
| That guest connected in an outage, so its entry was not stored. | A handshake or a start notification that needs a new entry is refused in an outage. A `tmp-` label needs none. | A guest cannot start while the set is unavailable. |
| Three later clients displaced its entry. | The hash of its name is stored instead, and the next controller turns it into a fence. | Such a client needs `volume readmit` after a change of controller, even if nobody has replaced it. |
| 64 later clients displaced it from memory too. | The displaced candidate is fenced. Clients with a `tmp-` label do not count, and are dropped once they have no connection. | Such a client needs `volume readmit` or a start notification before it writes. |
| The commit of its entry took over three quarters of `io_timeout`, and the handshake succeeded without it. | The handshake waits, and fails after 10 s. | A guest does not start while a commit takes that long. |
| That fix failed a start beside short-lived readers, as an independent tester (a model) showed: it waited until the whole record was unchanged. | A start, an eviction and a readmission wait for the first commit that follows their change (`test_guest_starts_while_other_clients_keep_changing_the_record`). | None |

**Rejected.** Keeping all names would fill the attributes after some tens of fences, and then refuse migrations too. A Bloom filter cannot end one fence, and refuses clients by chance.

**What remains.** A candidate is not stored if its label belongs to a
guest that sends start notifications. It may be that guest at its address for the other controller, which the guest's next start would fence.

**Tests**, in `tests/e2e/test_writer_fences.py`: `test_replaced_client_stays_fenced_after_eleven_later_writers`, `test_old_fence_outlasts_a_restart_and_ends_like_a_recent_one`,
`test_full_list_of_fences_admits_only_the_writer_and_new_guests`, `test_guest_without_start_notification_or_write_stays_replaced_after_a_restart` and
`test_address_at_which_a_guest_has_only_read_is_not_fenced_by_its_next_start`. In `tests/e2e/test_writer_processes.py`: `test_outage_refuses_*`, `test_guest_that_precedes_*`,
`test_programs_with_temporary_labels_*` and `test_handshake_waits_for_its_entry_*`.
`tests/e2e/test_writer_known_issues.py` has expected failures for the remaining cases.
