# Ranked controllers, the hand-over and the light standby

## Problem

A spread set needs p + 1 controllers to survive p servers. On 12 network namespaces, release 4.0.0 showed four gaps:

- Two standbys raced in one of four takeovers, which costs up to one more lease.
- After a failover, one server kept two active controllers, and there was no command to move one.
- A controller that was cut off from its clients alone was never replaced: writes stopped for the 27 s of the test.
- A standby took 875 MiB and read 15 MB/s. A pod of 13 sets has 26 standbys.

## The order of the standbys

Each waits two fifths of a lease for every lower rank. The checkpoint records the active controller's rank, so that nobody waits for the controller that has just died.

## Moving a running set

| Option | Outcome |
|---|---|
| The active controller offers the set in its checkpoint, and a standby preempts it | Rejected by reading the code. It needs no connection between controllers, and costs nothing if no standby exists. But a busy controller reserves a lost disk again after 12 ms, sooner than a takeover can load a large state log. And the successor has to wait for the lease and replay the journal. |
| **The active controller stops cleanly, and stays back for four leases** | Chosen. It is the path of SIGTERM. The controller asks the standbys' monitoring listeners first, because a hand-over without a successor pauses the clients for 3 s. |

For the failback the active controller polls the lower ranks in the same way. That listener has no authentication, so it only informs: a false answer can cause a
pause, and no wrong result. A controller that has handed the set over is demoted until its restart. Otherwise the failback would undo the operator's command
after a minute, and return the set every minute to a controller that its clients cannot reach.

An independent test found that a restart ends that demotion while the controller may still be cut off, and that the failback then pauses the guests for 6.5 s.

| Evidence that the clients reach a standby | Outcome |
|---|---|
| The sweeps that agents already send | Rejected. A search ends its other attempts when the active controller answers. |
| One recent contact | Rejected. If some hosts reach the standby, it keeps the set, and the others wait for ever. A set without agents would never fail back. |
| **As many hosts as at the active controller** | Chosen. Each listener asks every controller for its readiness every 10 s, and a controller counts the addresses of the last 25 s. |

A count, unlike a list, shows no address on the monitoring listener. It is equal by accident only if another host reaches the standby and not the active controller.
A ready controller that too few hosts reach also blocks the failback to the ranks after it, because it would be the first to take over.

## A controller that its clients cannot reach

It may not reach its peers either, so this case goes through the disks. The checkpoint says that no client is heard, and a standby needs evidence of its own.

| Evidence that a client is heard | Outcome |
|---|---|
| Completed requests | Rejected. An agent asks the standbys whenever a reply takes 0.5 s, so one throttled volume would cause a failover. |
| An open connection | Rejected. After a silent cut it lasts 2 minutes. |
| **A packet on an open connection, or the handshake of an admitted client** | Chosen. Both ends send a keepalive every second. Handshakes count too, or a client that every controller refuses would move the set in circles. |

The standby requires handshakes over 2 s, because a new client of an idle set asks every controller once. With the client port dropped by nftables, the whole test of
one write takes 6.7 s, including the start of the agent.

This takeover does preempt a running controller. In a simulation with a rebuild and 2 ms of latency for the standby, 6 of 40 seeds failed to move the set in one attempt and in time. A controller
that hears no client therefore delays new sessions while it has lost more than p, and all 40 passed. Without the latency, the delay made no difference.

## The light standby

| 10+2 under one writer | Reads | Resident memory |
|---|---|---|
| Default | 16.4 MB/s | 1,069 MiB |
| Only the used blocks of each slot (computed) | 4.2 MB/s | |
| Also a poll every 250 ms instead of 47 ms while the heartbeats are steady | 0.80 MB/s | |
| Also no reserved buffers before the takeover | 0.80 MB/s | 28 MiB |

One block of each member at the full rate computes to 1.05 MB/s, so the rate had to fall. A standby dates the last heartbeat by the poll that saw it, so the takeover
comes up to 250 ms later. That is why only controllers with a `controllers` list do this. Their polls are simultaneous: under load a checkpoint is written every 20 ms, and a member that
is read before the others looks like an older copy.

## Results

The pauses are in [the manual](../docs/servers.md#which-controller-serves). The single runs were 1.39, 1.79 and 1.35 s for one killed server, 1.76, 2.12 and 2.23 s for two,
1.56, 1.51 and 1.66 s for two paused ones, and 0.62, 0.65 and 0.78 s for a hand-over. The failover of a spread set was not measured at the real size, nor on separate machines.
