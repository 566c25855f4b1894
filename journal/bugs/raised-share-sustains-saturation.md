# The raised share keeps a set saturated

**Found by** a model's review of the deleted pacer tests.

**Symptom.** A simulated link carries 205 writes/s beside the rebuild's usual share. After any overload of a second, it carried only 144 for the rest of the rebuild.
So an open-loop load of 185 writes/s was throttled for good, with one of three seeds even without a change of the load.

**Cause.** A saturated set gave the rebuild a fixed 1.25 bytes for each byte of the tenants. That suits small requests that saturate a drive or a CPU. On a link it is two thirds of the capacity, which sustains the saturation.

**Fix.** The pacer [measures what the share costs the tenants](../pacer.md#the-cost-of-the-raised-share), and raises it only to a third of the scarce resource.

**Cost.** A load that the set carries only without the usual share is still throttled, because no backlog suspends that share (R5): 260 writes/s fall to about 200, where they fell to 144.
A measurement raises the share for a second in every 17, and a wrong one lowers it to the usual share for 2 s.

**Tests.** `PacerTest.RaisedShareDoesNotKeepTheSetSaturated`, `PacerTest.BacklogOnALinkLeavesTheRebuildNearItsUsualShare` and `SaturatedShareTest`.
