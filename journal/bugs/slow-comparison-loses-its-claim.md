# Two backup jobs kept taking each other's claim

**Fixed.** Found by an independent test by a model.

**Symptom.** With 75 MiB at 1 MiB/s, the claim changed hands four times in 420 s and no backup was made, where one job alone needs 150 s. No data was wrong.

**Cause.** A job takes a claim that shows no progress for 60 s. A sender stored its progress once in 256 MiB, and otherwise only its writes counted, of which a comparison has none.

**Fix.** A sender stores its last progress again with the time, every 5 s while it waits for its requests. Those have their own timeout, so a hung sender still loses its claim. The count of writes is removed.
Counting the claim's reads would miss a verification of zeros against a hole, which reads only the source. The check that follows an unfinished send of 5.0.0 stores nothing, so it still has only 60 s.

**Cost.** One commit of the target's catalog in 5 s for each send.

**Test.** `test_sender_renews_its_claim_within_a_slow_window` fails without the fix. With it, both jobs of the original case exit with 0.
