# Version 5.0.0 opens a set with states that it cannot read

**Found by** a model's review of the changes since 5.0.0. No release has stored these states.

**How it showed.** By the code, 5.0.0 takes a table block with `all` or `ends` in a `trim` attribute for a damaged catalog. It also does not expect two entries of one row in an intent.

**Cause.** Both were added to version 5 without a flag. The third stored change of those commits, `refuted_term`, is a required field and needs none.

**Fix.** Bit 3 of `feature_flags` is committed before the first of either. Both occur only after a crash beside a row with more than p losses, so other sets can still go back to 5.0.0.

**Cost.** One more checkpoint for such a trim.

**Tests.** `*UndecidedTrimTest.SetsItsFeatureFlag*`, `HeldUndeterminedRowTest.RejournalingSetsItsFeatureFlag`.
