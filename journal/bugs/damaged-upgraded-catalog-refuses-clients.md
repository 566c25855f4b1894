# A damaged catalog of format version 1 refused every plain name

**Found by** an independent tester (a model) of the metadata. It was a regression of [the fix that stores holders despite damage](name-holder-is-lost.md).

**Symptom.** With one unreadable, unused catalog block at the first start after 1.0.0, every intact volume failed the handshake with "cannot record the client of the name".

**Cause.** One set held both the rows in doubt and those that only needed block headers. A damaged catalog stores no row of that set.

**Fix.** The unconverted rows have their own set. Storing a holder converts its whole row, which leaves the state of an interrupted conversion.
An unconverted row with an unconfirmed block stays in doubt, because a rewrite would override a returning member that could correct it.

**Cost.** None known.

**Test.** `test_damaged_catalog_of_format_version_1_records_the_holders_of_intact_volumes` in `tests/e2e/test_catalog.py`. It does not cover the unconfirmed row.
