# An earlier discard makes the loss of a row's intact blocks final

**Status.** Open. It loses data, and breaks A7. No fix was attempted for lack of time.

**Finder.** An independent tester (a model) of the discards, with real processes.

**Symptom.** In a 4+2 set, one data block of each of 16 rows had been discarded. The three other data blocks got transient media errors, and a read marked them. The controller crashed, the checksum log had transient errors too,
and `recover --accept-data-loss` gave the log up. After all errors had ended, the 48 blocks stayed bad through a scrub in 3 of 3 runs, and `bad-block resolve --use stored` refused.
In 2 of those runs, the controller had overwritten them on their disks without another discard. No fault had damaged their bytes. Nothing is lost without the earlier discard, the new media errors, or the log's errors.

**Cause (from reading the code).** The discard clears the row's intact mark, and `Window::has_intact_codeword` never sets it while the row has a lost mark. Without entries, parity confirms a lost block only in an intact row,
so it confirms none here, although all k + p blocks agree. `Window::set_entries` then gives the blocks `kLostEntry`. `are_unknown_blocks_given_up` takes that for the operator's discard, and `should_repeat_discard` stores placeholders.

**Most promising fix (untried).**

1. Record the consent for each block, separately from `kLostEntry`, and let `should_repeat_discard` and `can_extend_codeword` require it. This stops the overwrite. The row's `kDiscarded` mark, which a new loss clears, is close to that, but a full state log may omit it.
2. When a row whose placeholders and parity are stored gets a new loss, record its codeword as intact. Let parity confirm only the blocks without that consent, because a confirmed placeholder would be a wrong answer.

**Test.** `ReplayedBadRowTest.ParityRestoresTheBlocksBesideADiscardedBlock` is the expected failure: four blocks stay bad instead of the discarded one, which alone does if the log stays readable. It does not check the overwrite.
