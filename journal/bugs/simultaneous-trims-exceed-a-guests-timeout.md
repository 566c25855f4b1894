# Trims of hundreds of guests at once can take over 30 s each

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** A 10+2 set served 40,000 requests/s. Then 300 further volumes each got one trim of 128 MiB, and every trim took 37 to 56 s.

**Cause.** The part of a trim outside whole extents passes through the journal as zeros. A lane serves all such requests in turn, so they all end late.

**Open.** No fix has been tried. The total work stays the same in any order, so a fix has to make it smaller.

**Test.** None: it needs a loaded set of the real size, and its duration depends on the machine.
