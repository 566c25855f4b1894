# One dead name server prevented every takeover

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** With disks given by host name and the first of two name servers down, each lookup took 5 s, and the standby never took over.

**Cause.** Each connection started its own lookup, waited for it for `absence_timeout`, and discarded a late result.

**Fix.** `HostResolver` runs one lookup for each address at a time, and keeps its result for twice the lookup's duration.

The first version kept the last success for ever, and used it if a new lookup took over 20 ms. An independent tester (a model) of that fix moved a name to
another host, and `disk replace --force` overwrote the disk at the old address. That version was never released.

**Cost.** While lookups are slow, the first connection after a pause waits for one.

**Test.** `HostResolverTest`. The class is new, so the failure without it was seen only in the tester's run.
