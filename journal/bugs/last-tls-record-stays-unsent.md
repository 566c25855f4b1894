# The NBD client left the last TLS record of a write unsent

**Found by** one failure of `DiskContractTest.StreamsAReadInOrder/DriveServer`, in `scripts/test` from a fresh clone.

**Symptom.** A write of 4 MiB over TLS got no reply in 30 s. Both ends slept with empty sockets, and the client had sent about 3 KB too few.
That client serves the agent, and the controller's connections to disk servers. The next request on the connection would have sent the rest.

**Cause.** The channel keeps the part of a record that a full socket refuses. When the socket became writable again, the client looked only at its own queue, which was empty by then. The server had always asked the channel too.

**Fix.** `OutputQueue::has_unsent_bytes` counts unsent ciphertext as output, for the client, the server and its probes.

**Test.** With 24 instances of that test at a time, 24 of 24 loops hung within 20 s before the fix, and 19 of 24 within 8 s on cd0e5467. None of 1,569 runs hung with it.
`TlsTest.SendsTheLastRecordWhereverTheSocketFills` hangs without the fix. It needs a Unix socket, because TCP on loopback drains a small send buffer within the call. Only its client has a small buffer.
