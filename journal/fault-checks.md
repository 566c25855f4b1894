# Checks that do not trust the engine

## The problem

Three excuses hid faults of version 1.0.0. The history checker let a write of a closed connection take effect at any time. The campaign
and the simulator counted a member as lost whenever the controller's status said so, which excused the errors of a controller that drops
healthy disks. And no campaign corrupted a disk silently.

## Writes of a closed connection

| Rule for the checker | Verdict |
|---|---|
| The write takes effect before the close, or never | Too strict behind a proxy, which can still deliver it while an older connection is in use. |
| It takes effect before every overlapping request of a connection opened after the close, or never | Chosen. The history gains one event for each new connection. |

The first injector found nothing in 61 abandoned requests on version 1.0.0. It paced the socket, sent the write and closed, so the FIN
travelled in the write's own packet, and the server discards what it has not started when it sees the end of the stream. Two more bytes,
each sent with `MSG_EOR`, put the FIN in a later packet. The same programs then had 31 `late_write` violations after 19 abandoned requests.

## Availability

The simulator excused an error while more than p members were "lost", and a controller fault made all of them lost until the status showed
each one in sync. Now an error needs an injected fault that is current, or ended within the reply bound. A wrong first version counted disks
that the monitor had not seen yet as faulty, which excused the start of every run; two tests of the monitor itself caught it.

The check that a spare is used failed 8 of 600 seeds at first. The traces that were read showed a dead member that was being copied, and
needs no spare. One more seed in 5,000 used the spare and replaced it again within 6 ms, so the check reads the spare's superblock.

## What the new faults found

| Found by | Fault |
|---|---|
| Misdirected writes in the catalog of a 2+1 set | Both copies of a block can lie on one disk. If it loses the write twice, both parities decode the unwritten neighbour to the same wrong content, and the tie made the catalog count as damaged. |
| Six of 2,000 seeds, all 10+2 | The repair of a catalog row has 2k blocks. With a smaller maximum request it was never admitted, and every later change waited behind it. |

## A slow link in the benchmark

A queueing discipline on the loopback device would slow every program on the machine, and a network namespace needs root and would carry the
tenants' traffic too. So the disks share two first-in, first-out timelines in a mapped file. That has neither loss nor TCP's fairness between
connections, which only a recording across machines shows.
