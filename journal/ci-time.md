# The duration of CI

## The problem

`.ci/run` took 38 minutes on 32 CPUs, and 22 of them in the TSan build.

| Part | CPU seconds with an empty compiler cache |
|---|---|
| Each sanitizer build | 2,200 |
| clang-tidy (estimated from three of 368 files, at 15 to 29 s each) | 5,000 or more |
| ctest in release, ASan and TSan | 600, 2,600 and 5,300 |

The end-to-end tests took 200, 330 and 550 s in a good run, and 940 s under TSan in a bad one. pytest handed out runs of
consecutive tests, so the longest ones followed each other on one worker, and the very longest started last.

## Changes

| Change | Gain |
|---|---|
| TSan skips the memory accesses of the simulator, which has one thread | 7.2 to 3.8 CPU seconds for three tests |
| The builds, the lint and the simulator run together | No CPU waits for a preset's last test, which took 175 s under TSan. Not measured by itself. |
| The compiler cache uses relative paths | A new clone reuses the objects of another. Not measured by itself. |
| Each worker has four CPUs, takes one test at a time, and starts with a long one | Under TSan and beside other builds, every test but one ends within 6 minutes. |
| A signal ends the benchmark's prefill, and its `up` test uses smaller disks | 97 to 6 s and 97 to 22 s under TSan |

## What remains

The scale test of 20+4 disks of 30.72 TB ends last in every preset. Beside other builds it took 120 s in release and 550 s under ASan.
Its scrub zeroes the free space in steps of at most 1 GiB, at about 5 ms each under a sanitizer. The steps used to shrink whenever one took more than twice
the fastest so far, so CPU contention alone made the scrub eight times as slow in one run. The scrub now measures the round trip again with every 16th step.
A rebuild cannot do that, because its requests queue behind each other.

Running the end-to-end tests beside the builds would hide most of their time. It was not done, because their time limits would then depend on the
other load again. Scrubbing several members' journals at once was rejected too: one read in flight is what keeps a shared link's queue short.
