# Repeating a write of a shared volume

## The problem

The agent repeats every write whose reply it lacks. With one writer that is harmless. With several, the original may have been read and overwritten, and the repetition then
[undoes an acknowledged write](bugs/shared-write-takes-effect-twice.md). A failover also loses whatever the controller knew about the original.

A cluster file system never has such a conflict, because a host keeps its lock until its write is answered. It needs the opposite: no error in a failover, although the other hosts keep writing.
It also has a case that looks like a conflict. Host 2 writes a block at the new controller and passes the lock, and host 1 sends its write to the old one, which hangs. That write must take effect.

## Options

These were decided by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Fail each unanswered write of a shared volume | Every failover pauses every busy guest, and `virsh resume` repeats the write anyway. |
| Store a request id in the journal record | Exact, but it changes the record format and the destage, and the ids would have to outlive the journal's tail. |
| Read the block before each write, and compare at the repetition | It doubles the latency, and is wrong if the other host restores the former data, as an unlock or a trim does. |
| Hold the other hosts' writes until the agent has confirmed the reply | A dead host would block the replay of its journal for ever. |
| A grace period after a takeover, in which only repetitions run | Two unanswered writes of one block need an order too, and an idle agent never notices a hung controller. |
| Drop a repetition if another host has written its range in this term | The first design. It loses the write of the cluster file system above. |
| **List the overwrites with a time, and store a flag before the first** | Chosen |

## The design

A write that another client has overwritten needs no effect, whether it had one or not: it can be ordered just before that write. So no conflict needs an error, as long as the agent learns of it.
It reads the range, and then asks which parts were overwritten. One part that was not, and that lacks its data, proves that the write never ran, and it is sent as a new one. Otherwise it succeeds unsent.

The read is needed even without a conflict. A repetition that rewrites its own data would count as an overwrite, and another host would drop a write that it had sent after reading that data.

The controller keeps each write until a probe's answer confirms its reply, which takes 10 ms. An overlapping write of another client waits for that, for at most 250 ms from the first one's start.
Only then is anything listed or stored. A new term begins as if each attachment had an unconfirmed write of the whole volume, so failovers need no rule of their own.

The 250 ms also separate the two cases that look alike. A write that was sent after the listed time never reached a controller that could commit it. One that was sent before that time plus 250 ms precedes the overwrite.
One of the two holds as long as the query's round trip and the clocks' drift, 2% in either direction, stay below 250 ms.

The stored flag means *repeatable*, not *overwritten*. Absent fields take no space, so clearing it succeeds in a full volume table, and an attachment that an older controller made is not trusted.
At first only the attachments of a shared volume got it. An independent test by a model then saw `EIO` in a failover after `volume set --shared`, so each attachment of an agent now has it, for 3 bytes.

A stopping controller reads no confirmations. At first a waiting write then contested the other host's, and an independent test by a model saw `EIO` under a cluster file system's load after SIGTERM. Such a write is now left to the successor.

## Costs

- A write that lacks its data fails with `EIO` in three cases. Its host missed a confirmation, another client wrote over an unconfirmed write, and the controller changed before the host returned; that includes missing a whole term.
  Or the others wrote over 131,072 ranges meanwhile. Or it was overwritten, sent close to the listed time, and its host stayed away for over 6 to 12 s.
- After a takeover, the first writes of a shared volume wait 250 ms and one commit of the catalog if an attachment has not reconnected. They fail while the volume's row of the catalog is damaged.
- Overlapping writes of different hosts run one at a time, with a round trip between them.
- A single writer pays one round trip before its repetitions, and one atomic load for each write.

## Not covered

A volume that becomes single-writer keeps its lists only for that term. A client without the agent that repeats its own writes, as QEMU's `reconnect-delay` does, makes new requests that no server can recognize.
