# Hung reads, and other outages of the check of 3.0.0

The [check](history-checker.md#the-check-of-version-300) left these faults open. Each number below is from one run on a busy machine.

## A sector that never answers

The only way to end a request was to end its session, after 4 s. While p members were lost that was an outage, and it took four of them to find the block.

| Option | Verdict |
|---|---|
| Replace only the connection | Not built. A flush covers only its own connection's writes, and a local drive would still hold the read. |
| Complete the read with a media error, and keep its buffers until the disk answers | Chosen. It needs nothing from the drivers. A later request on the same connection must have been answered, or a stalled connection would turn every block bad. |
| The same with a timeout of 1 s for one block | Seed 7100144 got a bad block from a disk that delayed single reads by up to 1.5 s. The timeout is now 2 s, and 3 s after a late answer. A larger read is split after 0.5 s, which marks nothing. |

With eight such sectors during a double rebuild, 133 and 179 requests had failed. With the timeout of 1 s, 13 failed, all of them reads of bad blocks. The
slowest reply took 2.6 s, and no session ended.

With that rule, 26 of 50,400 fresh seeds failed at 38d7d38, against 9 of 34,560 at 25495bc. Seven were traced to a disk that held arbitrary requests while p members
were lost: one held read made its row's blocks bad until they were read again. A read of one block is therefore repeated once, as a larger one is split. Of the 26 seeds,
three then still get such bad blocks. Repeating a block after its split as well cured none of them. Repeating after 0.5 s, in place of 1 s, made reads of slow disks miss the reply bound.

## Timeouts after media errors had ended

A window that could read a row again left its blocks marked until the repair had rewritten them. That repair is paced, and runs one window at a time during a rebuild.
Campaign 92011 had about 3,500 media errors on each of two members, and readers of those rows timed out for 17 s. A simulated set with slow repair writes shows the same
errors; the campaign itself was not traced. The blocks of a row with fewer than k valid ones now become valid as soon as they verify.

## A lone client that was fenced

A closed socket sends its remaining data and so is never silent. A longer observation would only move the threshold. The controller now sends it one probe byte, which
a closed socket answers with a reset.

## HAProxy under packet loss

Marking the active controller down closed no session, but half of the new connections then went to the standby. A longer `fall` would delay a failover, so a second
check now identifies the standby. The recording across machines counted each mark as an eviction, and now counts the changes that close sessions.

## Reads behind trims

Admission charged a trim of 32 MiB with 4 MiB, although it waits in the engine without memory. A volume's second trim was therefore not admitted, and held up the
reads behind it on its connection: for 14.8 s with 60 volumes, eight trims each and three CPUs. A trim now costs as much as a small request.
Trims below an extent still pass through the cache block by block.
