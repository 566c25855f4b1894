# One dead name server prevented every takeover

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** With disks given by host name and the first of two name servers down, each lookup took 5 s, and the standby never took over.

**Cause.** Each connection started its own lookup, waited for it for `absence_timeout`, and discarded a late result.

**Fix.** `HostResolver` runs one lookup for each address at a time, and keeps its last success. A connection waits 20 ms for a newer result, and then uses
the kept one. Using the kept one at once would make the first connection after every change of address go to the old one.

**Cost.** While lookups are slow, each connection takes 20 ms longer.

**Test.** `HostResolverTest.LateResultServesLaterConnectionsUntilANewerOneArrives`. The class is new, so the failure without it was seen only in the tester's run.
