# Rare violations in the random runs of version 5.0.0

None showed a wrong answer or a loss within p. `ecvol-simulate --seeds SEED --trace` repeats a run only on the commit that shows it.

| Run | Violation | Cause | Fix and test |
|---|---|---|---|
| Seeds 91012151 on f9d537d8 and 95016474 on e5dc5c63 | P4: a reply takes 0.58 s and 0.55 s, of the 0.5 s that the simulator allows | Probably [the late end of an outage](late-end-of-an-outage-delays-a-reply.md) and [media errors beyond p](late-replies-during-long-media-errors.md) | Those of the two bugs. No directed test repeats these runs. |
| Seed 95011918 on e5dc5c63 | The overwrite of a bad block fails | The write had waited for space among the lane's held blocks, and a row left them 12 ms before its expiry. It first read its own row again, which counts as blocked. | It tries the admission before that read. No directed test repeats the run. |
| Seed 95011015 on e5dc5c63 | The verification's read is aborted | A standby decided to take over just before another one did, reserved the disks 4 ms later, and deposed the serving controller. | It gives up if the reserved disks show a term that it has not observed. `RivalStandbyTest.LateReservation*` |
| 2 of 2,000 races of two standbys on a 2+1 set, one of whose disks loses its writes | One controller never steps down | Each was preempted on one disk, and went on with k promises. The quorums shared only the faulty disk, so each committed a checkpoint that the other lacked. | A preempted takeover needs more than 2p promises, unless it displaces a running controller, which would preempt every attempt. `RivalStandbyTest.OneServes*` |
| 1 of 1,500 | Requests fail while a set without checksums recovers | A member was cut off just before the takeover, and so looked slow. The catalog's load waited for it for 10 × `absence_timeout`. | That wait ends with the member's first failed attempt. `TakeoverWaitTest.MemberThatFallsSilent*` |
| 1 of 1,000 | P5: a spare replaces a disk too early | After an outage a member held the tails while it reconnected, and was left out for that lag 0.4 ms after its session had begun. That time counted as its absence. | A member's stall is measured only within its session. `LateReconnectionTest.*` |

**Rejected for the 2+1 set.** Stepping down at a diverged disk with a higher term would let a copy of the set depose the controller (M11), and would come after both had served.
