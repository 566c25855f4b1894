# Access rules and rate limits in ecvold

## Problem

Tenants must be confined to their volumes and slowed on request. The limits sit on the path of every request, and the
rules must change while thousands of connections stay open.

## Where the rules live

| Option | Verdict |
|---|---|
| In the catalog on the disks | A standby would share them for free, but they would become part of the frozen on-disk format, and keys would be stored beside the data. Not built. |
| In the configuration file, by name pattern | Chosen. A new volume `alice-7` needs no change. The cost is that both controllers need the same file. |

## Cost of a request

`VolumeExport` returns the volume's own task when no limit is set, so it adds no coroutine frame. Measured with ten
million writes to a volume that does nothing, three alternating runs, on a busy 32-core machine:

| Path | ns per request |
|---|---|
| The volume directly | 26.2, 25.9, 26.0 |
| Through the export, without a limit | 27.9, 28.1, 28.1 |
| Through the export, under a limit that is never reached | 99.2, 99.8, 84.3 |

## A queue instead of start times

The first idea gave each request a start time (the generic cell rate algorithm) and let it sleep until then. It was
dropped before it was built. A new request whose time has come can run before an older one whose timer has not fired
yet, and removing a limit lets new requests pass all sleeping ones. After a reconnect, the old connection's delayed
write could then overwrite a newer one. One FIFO queue for each volume keeps the order, and lets a reload or SIGTERM
release the waiting requests.

## Mistakes

- Both buckets were charged even while one had no limit. A limit that was set later started with that debt, which at
  1 byte/s stalled an end-to-end test.
- A reload applied any valid file. An empty one is valid, so reloading a truncated file would have disconnected every
  tenant and admitted anonymous clients from loopback. Switching authentication on or off now needs a restart.

Anonymous loopback access ends by default once credentials are configured, because HAProxy on the controller's host
makes every client come from loopback.
