# A hot lane on two threads

## Problem

One thread served a lane's sockets, admission, volumes and journal. Under Zipf 0.99 the hottest lane can have a third of all requests, and on Zen 3 that exceeded its thread: the skewed load had a p99.9 of 46 to 56 ms,
where the uniform one had 3. [Sharing the replies](task-sharing.md) moved only the sends.

## Options

| Option | Verdict |
|---|---|
| Fewer requests in flight for each connection | Rejected. It hides the queue in the socket, and limits reads too. |
| Move a volume to another lane | Not built. Recovery needs a volume's records in one journal, and one hot volume would still have one thread. |
| Move idle connections to other threads | [Built and removed](connection-balance.md) in 5.0.0. Busy threads pushed work to a stalled one, which looked idle, and a connection with a backlog could not return. |
| Run the lane in an event loop of its own, which another thread may take | Built in 9d02b949 and 42c9f9fb |

The connections stay on the owner's thread. The lane's loop has no thread: the owner runs its iterations between its own, so an even load changes no thread. Once it has not been polled for 80 µs more than
an iteration of another foreground thread takes, that thread takes it. Work is pulled for one iteration at a time, so a stalled thread receives none, which was the fault of the earlier attempt.
The engine's ordering is unchanged, because one thread at a time runs the loop.

## Measurements

