# Large writes to one volume

## Problem

Vitastor wrote one volume sequentially at 1,660 MB/s, and ecvol at 740. One foreground thread serves a volume, and it was saturated
while 25 other CPUs had little to do. Its profile at 0.66 GB/s:

| Work | Share |
|---|---|
| `sendmsg`: ten fragments for each 256 KiB part | 36% |
| `recvmsg`: the payload, and ten replies for each part | 26% |
| Copying the payload into blocks | 7% |
| Journal parity and checksums | 9% |

## Options

| Option | Verdict |
|---|---|
| Parts of 1 MiB | Not built. The profile gives about 1 GB/s, and the part size is in the journal's space reservation. |
| A volume's connections on several threads | Not built. Every small write would change threads twice. |
| Receive straight into blocks | Not built. It changes the export interface for 14%, which the helpers get as well. |
| **Helper threads copy, encode and send; the lane keeps the order and the commit** | Chosen |

A late fragment is repeated on the lane's own connections. A stalled helper still holds up the lane: records commit in order, and a fragment
counts only after the earlier ones on its member. That is why a lane with small writes uses no helper.

## Measurements

32 outstanding writes of 1,280 KiB to one volume of the reference set, 3 or 4 s each. Each row is one sitting.

| Machine | Without helpers, GB/s | With helpers, GB/s |
|---|---|---|
| Shared with other work; encoding and sending only | 0.60 | 1.78, 1.33, 1.41, 1.61 (2 to 5 helpers, 6 to 14 parts in flight) |
| The same, with the copy too | | 1.61, 1.62, 1.97 |
| Dedicated, on an overloaded host | 0.77 | 1.00, 1.28, 1.07 |
| Dedicated | 0.79 | 1.82 (10 parts in flight), 1.87 (6) |
| Dedicated, final rule, two sittings | | 1.65; 1.78 |

With fio, in one sitting against Vitastor: 1,890, 1,760 and 1,240 MB/s against 1,660, 1,720 and 1,800. The last of ecvol's runs lost
1.3 CPUs to the host. That is level, and not the factor of two that the project aims for.

The copy's own gain is within the noise; it removes 14% of the lane thread's profile. That thread is still saturated, mostly by
receiving the payload.

## Wrong guesses

- That every lane may use helpers. With 96 streaming volumes the four helpers became the bottleneck: 2.41 against 2.62 GB/s. Now only
  a lane with over a third of the dirty data uses them.
- That an overloaded destage would identify that case. The helpers kept the rate too low for an overload.
- That the helpers' destage connections would do. Two simulator tests failed, because they recognize a tenant's journal write by its
  traffic class. They were right: the class decides what a request queues behind. The helpers got foreground connections.

## Measured again for version 3.0.0

Three alternating pairs on a set of `ecvol-bench up`, in GB/s. The helpers stay, because on local drives they have CPUs of their own.

| The helpers' CPUs | Without helpers | With helpers |
|---|---|---|
| Shared with polling disks in other scheduling groups | 0.63, 0.82, 0.78 | 0.66, 0.62, 0.67 |
| Their own (four foreground threads) | 0.63, 0.73, 0.77 | 1.23, 1.50, 1.50 |
