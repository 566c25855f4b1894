# A controller failed requests at the instant at which it resumed

**Found by** the simulator's seeds 61000779, 61009370, 62002034, 62004337 and 63007648, run by a model.

**Symptom.** Requests and commands got `UNAVAILABLE` within a millisecond after a pause of the controller, although every disk was reachable or a successor was serving.

| Cause | Fix |
|---|---|
| After one request has expired in an outage, the others fail at once. That state outlasted a pause in which the disks had returned. | It is suspended for `absence_timeout` after a pause. |
| The server dates a request in a stalled socket from the start of the stall, so a new request was already expired. | A request that starts in that time expires no earlier than its end. |
| A pause aged the waiting requests if it began in any outage, also in the milliseconds of one reconnection beside p lost members. | It does so only after the controller has run for `absence_timeout` in that outage. |
| Changes of volumes, checkpoints and the wait for a recovery had plain deadlines. | The same pauses postpone them. |
| Each term measures only its own pauses. A controller that was paused, deposed and then took over again failed the waiting requests in its new recovery. | That wait runs in steps, each of which counts with its planned duration. |

The third cause may explain the 539 requests that once failed around a pause of a 28+4 set with p members lost. That run was not repeated.

**Unchanged.** A request that waited in a longer outage, and whose timeout has passed in the pause, still fails at the resumption. P4 owes it that error (`PauseDuringOutageTest`).

**A lead that was no fault.** A request with invalid arguments does not make its volume's queue time count: the NBD server refuses it before the admission.

**Cost.** If the outage continues, requests that arrive in the second after a pause get their errors after 3.4 s, and no longer at once.

**Tests.** `PausedOutageTest.*` and `PausedCommandTest.*`. All but `RequestsFailAtOnceAgainIfTheOutageContinues`, which guards P4, fail without the fixes.
