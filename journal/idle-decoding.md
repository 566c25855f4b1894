# Decoding on threads that would poll

## Problem

On local drives the rebuild under the main load reached 1.5 to 2.3 GB/s on Emerald Rapids. The host's speed drifted within a minute: a strip of 64 KiB took 72 to 88 µs to decode.
The pacer stood at its largest limit, and the ten background threads were saturated. The eight foreground threads polled for about 2.9 of their cores.

## Method

A temporary build switched variants between the rebuilds of one running set, with 2 GiB disks, 150,000 writes/s and 50,000 reads/s. A figure is one rebuild of 0.6 to 1.5 s, from the kill of the disk on.
The guests have 32 vCPUs, and had at most 0.02 CPUs of steal unless stated otherwise. No run had a read-back. The load is uniform unless stated otherwise.

## Options

| Option | Verdict |
|---|---|
| One foreground thread fewer | Not measured. The busiest lane has no time to spare under a skewed load. |
| Whole windows on foreground threads | Not built for local drives. A window submits twenty commands at once, and its thread must be chosen by an estimate of its load. |
| **A polling thread takes one row of any window that waits to be decoded** | Chosen. A busy thread never polls, so it needs no estimate, and a request waits for one row at most. The window's own thread still decodes whatever is left. |

A helper that loses its CPU delays one window. The simulator has no polling, so unit tests and the end-to-end tests cover the helpers.

## Each change by itself

Emerald Rapids, before the even home write rounds, with 15 MiB in flight. Four or five rebuilds each, in turn.

| Variant | GB/s | Write p99, ms |
|---|---|---|
| None | 1.80, 2.31, 1.91, 1.95, 2.23 | 0.90, 0.82, 0.97, 0.97, 0.84 |
| No spacing while the limit doubles. The rows below include it. | 1.93, 2.37, 1.99, 1.86, 2.40 | 4.3, 0.84, 0.92, 0.95, 0.88 |
| The decoder also prefetches one page ahead into the second-level cache | 1.98, 2.46, 2.34, 2.43 | 1.25, 0.88, 0.98, 0.95 |
| Foreground threads decode 4 rows at a time | 2.35, 2.69, 2.63, 2.47, 2.34 | 1.08, 1.03, 0.98, 1.00, 1.08 |
| **One row at a time** | 2.40, 2.59, 2.61, 2.55 | 0.97, 0.92, 1.00, 0.98 |

The prefetch took a strip from 72–88 µs to 64–80. The foreground threads did about four fifths of the decoding.

With those changes, the even rounds and the shared replies:

| Variant | Uniform: GB/s; write p99, ms | Skewed |
|---|---|---|
| No helpers | 2.21, 2.30, 2.11, 2.23, 2.59; 0.84, 0.72, 0.90, 0.72, 0.77 | 2.69, 2.56, 2.64, 2.58, 2.70; 0.64, 0.74, 0.69, 0.61, 0.64 |
| Helpers, and six windows for each thread | 2.44, 2.46, 2.36, 2.76, 2.74; 1.02, 1.00, 0.93, 0.79, 0.75 | |
| Helpers, and four windows | 2.46, 2.31, 2.52, 2.38, 2.75; 0.82, 0.80, 0.80, 0.92, 0.66 | 2.74, 2.77, 2.79, 2.76, 2.81; 0.82, 1.70, 0.66, 0.70, 0.67 |
| **That, and [a quarter of the goal for the sockets](pacer.md#the-goal-and-the-sockets)** | 2.44, 2.38, 2.49, 2.38, 2.72; 0.75, 0.80, 0.77, 0.79, 0.69 | 2.80, 2.82, 2.80, 2.76, 2.78; 0.66, 0.72, 0.61, 0.69, 0.79 |

The limit is 3.07 GB/s, the replacement's timeline. These short rebuilds include about 50 ms for the start and the end.

## Zen 3

**The helpers gain nothing there, because the emulator is the limit.** Its large commands were 2.8 ms late at the p90, and the rate was 1.35 GB/s with 5 MiB in flight and 1.51 with 15.
With the emulator's pages copied one after another, the idle rebuild rose from 2.05 to 2.75 GB/s. The skewed load then had 1.48 to 1.81 GB/s at 1.8 to 2.6 ms, against 1.42 to 1.55 at 1.1 to 1.5.
That is a change of the bed, and no better under load, so it was not kept.

## Wrong guesses

- That the pacer limited the rate. On quiet hosts of both types it stood at its largest limit, and a goal of 100 ms gained at most 5%.
- That its reaction to steal only loses rate. At about 1 CPU of steal on Zen 3, a goal of 100 ms gave 1.35 GB/s at 4.7 ms, against 1.0 at 2.2.
- That streaming ten cold blocks through a foreground thread's cache would cost its requests much. At an equal rate the p99 was the same.
