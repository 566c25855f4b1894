# In a wide set such as 28+4, the scrub of a corrupt disk delays requests by up to 30 s

**Found by** an independent test by a model, on cd0e5467.

**Symptom.** One disk of a 28+4 set had wrong bytes in unused rows of the checksum table. A scrub delayed requests by 12 to 31 s, beyond systemd's watchdog. In a later run, reads took up to 5.6 s and the scrub had not ended after 60 s.

**Cause.** No checksum points to the wrong block of such a row, so `RowVerifier` decodes all 35,960 subsets of 28 blocks, on a foreground thread.

**Open.** No fix has been tried. The search could end at a codeword that all but one of the blocks agree with, if that is provably the only one.

**Test.** None: the fault is CPU time, which the simulator does not model.
