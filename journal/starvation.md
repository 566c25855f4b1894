# Writes that starve, and a rebuild that never ended

## The check that had become blind

Version 1.0.0 failed a write when its own volume had committed nothing for half a timeout. Under 300 volumes that trim at once this failed most
requests, so the engine came to count the progress of the whole set, and the simulated tenant's check followed it. That check could no longer see
one volume starve. Even so seed 93069 failed it at `21d333d`: the engine also counts trims of the journal as progress, and the check does not.

With the check for each volume restored, 1 of 3,000 seeds failed. The two seeds show three causes.

| Cause | Longest write of the directed test, against a bound of 0.5 s | Rule |
|---|---|---|
| Small writes take each freed segment, so a large one never gets its reservation. | 1.16 s | After an eighth of the timeout, the other writes wait for it. They still get one request in each such period. |
| A volume waits until its own dirty data is destaged, while volumes with less go on. | 1.28 s | After an eighth of the timeout, its own share no longer counts. |
| With p members lost and another very slow, each trim takes five or six of that disk's round trips. The trims extended every write. | 1.58 s | With more than p members lost or slow, only a volume's own commits extend its writes, as in version 1.0.0. |

The third rule turns a long wait into an error, which P4 asks for there. These alternatives were not chosen:

| Option | Verdict |
|---|---|
| Let the check follow the trims | Tried in `f53c1a3` and reverted: it is looser than the promise. |
| A reserve of the journal, from which overdue writes commit | Not built. The intents use up any reserve unless they leave it free too, and that would cost a small journal most of its pipeline. |
| Admit overdue requests beyond the dirty budget | Not built. 300 volumes would keep the cache above its budget, and every light tenant would then wait until it is overdue. |
| Only a volume's own commits whenever p members are lost | It would fail requests of an overloaded set that P7 covers. |

One test, in which 32 volumes wait in turn for several timeouts, cannot pass the check for each volume. There the next two commits of each other
volume count. One was not enough, because the lanes do not keep their rounds in step. About 23,000 seeds passed with the three rules.

## A deep queue for a full journal in an outage

With more than p members lost while k are reachable, the tails cannot move. Each write that waited above the admission's bounds then used a whole
timeout of its own: 2 of 32 queued writes had ended after 0.5 s. Now the first write that expires without space makes the others fail at once, until
the outage ends.

## Seed 18616

A rebuild window read a row of the checksum log while a second dead member still counted as unreachable, and a third had a media error. By the end of the
read that member was replaced, so the row was undecodable and got lost marks like a row of a volume. A lost block is exempt from its check. The
next controller therefore accepted the zeros in that row, found that their stamp differed, and read the row again, for ever. The destage waits for the
log, and the rebuild for the destage. Such a row is now discarded, and lost marks never exempt a row of the table.
