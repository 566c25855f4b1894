# A drive that held a write prevented every takeover

**Found by** the simulator's seed 97104501 on cd0e5467, traced by a model.

**How it showed.** A 3+2 set with a dead member had no controller for 0.7 s of simulated time. Two standbys then took over at once, and one term ended without a visible cause.

**Cause.** One drive answered reads, but held a request of the crashed controller and so refused reservations (L2). That refusal has the error code of a preemption, after which a takeover needs more than 2p promises (M5).
A set with at most 2p other members never has them.

**Fix.** Only the loss of a reservation that the standby had obtained is a preemption. A disk that refuses it counts like an unreachable one.

**Test.** `RivalStandbyTest.DiskThatHoldsAWriteIsNotTakenForAPreemption` failed without the fix.
