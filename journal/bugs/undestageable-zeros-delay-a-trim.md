# Zeros in damaged rows slowed a trim, and the writes behind it

**Found by** the simulator's seed 63029455 at 79bfeab, run by a model.

**Symptom.** With media errors on more than p members, a write succeeded after 2.5 times the I/O timeout, and a volume's deletion timed out.

**Cause.** Both waited for trims that the takeover had resumed (V8). Zeros count against a quarter of the dirty budget until they are destaged, for at most one I/O timeout.
Those in damaged rows filled it, so each further part of a trim waited a quarter of the timeout for its admission.

**Fix.** Undestageable zeros leave that budget, as they leave the dirty budget (J15). With only that change from its last term on, the seed's write took 0.06 s.

**Test.** `HeldZerosTest.UndestageableZerosDelayNoOtherZeroWrite`, which fails without the fix.
