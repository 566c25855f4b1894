# A fenced guest wrote again from another address

**Found by** an independent tester (a model) of the clients.

**Symptom.** An evicted guest's host reached the two controllers from different addresses. After a failover the guest overwrote its successor's data, and the successor was fenced.

**Cause.** A client's name contains its address, and any unknown name with the writer's label counted as the destination of a migration. A listener for IPv6 also wrote every IPv4 address differently.

**Fix.** If a label's guests send start notifications, a name without one is refused while a client with that label is fenced. IPv4 addresses have one form, also in stored records.
`ECVOL_HOST_ADDRESS` gives a host one name behind HAProxy.

**What remains.** A guest that sends no start notifications has, at a new address, the same bytes as the destination of a migration. Its host needs `ECVOL_HOST_ADDRESS` or a single address.

**Cost.** A running guest whose address changes while a former one is still fenced pauses until `volume readmit`. So does one that starts without a notification although its label has sent one before, because it sends the same bytes.

**Tests.** `test_replaced_guest_stays_refused_at_another_address` and `test_fence_applies_to_the_ipv6_form_of_an_ipv4_address` in `tests/e2e/test_writer_fences.py`.
