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

## Unity builds, and presets side by side

With 4.0.0, `.ci/run` had grown back to 2,385 s. The aim was 20 minutes without checking less.

| Change | Result |
|---|---|
| Each directory is compiled in unity files | A full release build takes 16 instead of 40 CPU minutes. The `per-file` preset keeps the other way. |
| clang-tidy reads the unity files | The whole lint takes 55 CPU minutes. It still found errors that were planted in included sources. |
| The real-time tests of the three presets run side by side, on disjoint CPUs | See below |

The first attempt gave every end-to-end test two CPUs, with 3, 5 and 8 workers for release, ASan and TSan. They took 11, 13 and 15 minutes, beside other load.
Release passed, but the tests of `ecvol-bench` failed under both sanitizers, because the benchmark leaves its whole set one CPU of two. A rebuild then did not end within 300 s,
and a disk process spun at its exit while LeakSanitizer traced it. With four CPUs, the tests that were repeated pass. No other test failed for lack of CPUs.

A sanitizer's worker therefore has four CPUs again, with 2, 3 and 4 workers. **That misses the 20 minutes:** the builds, the lint and the simulator took 756 s with a warm compiler cache, and the real-time tests take longer.
Giving four CPUs only to the benchmark's tests should save about five minutes, and has not been tried. The scale test of 20+4 took 808 s under TSan on two CPUs, and bounds any such split.

Unity files also link more than a program uses. `ecvol-bench` got the agent's instantiations of `std::regex`, which cpp-httplib then called. TSan does not see that library's guards of static variables, and reported races, so the matchers were suppressed.

## The suppression was too narrow

`test_record_machines.py` then failed once under TSan, with only a timeout to show. With the logs in the report, 3 of about 20 runs on loaded CPUs showed the cause:
the recorder's two status threads compiled cpp-httplib's regular expressions at the same time, through the instrumented `_Scanner`, which fills the cache of
`ctype::narrow`. TSan ended the recorder. Neither the agent nor a collision of addresses was involved.

`grow.cc`, the only user of `std::regex`, is now a library that only the agent links, and the suppression is gone. 60 of 60 runs passed, and `test_programs.py`
fails if the copy returns. Hiding the programs' `std::` symbols with a version script would be more general, and was not tried, because it could also hide data that libraries share.

## The simulator under TSan, and two classes of end-to-end tests

The run took 815 s for the builds, the lint and the simulator, and 1,190 s for the real-time tests under TSan. All figures below are from a machine
with a load of 50 to 110 on 32 CPUs, and gave an estimate of 22 to 25 minutes. **That was wrong: with the tests added since, the next runs took 34 and 40 minutes.**

| Change | Result |
|---|---|
| With its memory accesses ignored, the simulator's TSan build checked only the use of mutexes. The runtime does that for an uninstrumented program too, so it is preloaded into the release build. | Ten tests took 15.3 CPU seconds against 11.3 without it, and all 1,628 take about 2,400. The TSan build took over four times as long as the release build. A planted inversion in a small program was reported. |
| That run replaces the plain release run, and TSan no longer compiles the simulator's tests | Not measured by itself |
| The end-to-end tests that are not `cpu_bound` run on one worker per CPU instead of one per four | Under TSan, ten workers on ten CPUs that other builds also used passed them in 3,891 worker seconds. |
| Two expected failures compare sets of bytes | pytest printed the difference of two 4 KiB strings, as it does with `-v` or `CI=true`. That took 74 and 169 s. |

Sharing CPUs among all tests failed. With six workers on ten loaded CPUs under TSan, five tests failed, and they keep their own CPUs:

| Test | Failure |
|---|---|
| The campaign on 4+2 | Three replies took 5 to 8 s. |
| The campaign with a spare | The set was healthy after a switch, and the member became absent 0.3 s later, which refused the scrub. |
| The capped rebuild | No controller was killed in its 20 s. |
| The benchmark's headline and the demo | The offered load exceeded the capacity, and the rebuild hardly advanced. |

The modules that check a time limit or a lease keep theirs too, although they passed on shared CPUs.
Running the real-time tests beside the builds, with the builds at idle priority, was rejected for the same reason.
What remains is the simulator under ASan, the lint, and the scale test of 20+4, whose 517 s bound the `cpu_bound` run under TSan.

## The disk process that hung at its exit

That hang under LeakSanitizer recurred, and lack of CPUs was only its trigger. A cluster stopped a node with SIGTERM and then SIGCONT. If the sender was descheduled between them,
the SIGCONT discarded the SIGSTOP of LeakSanitizer's `PTRACE_ATTACH`, and the tracer waited without end. `ecvol-disk` hung in 4 of 25 exits with SIGCONT repeated after SIGTERM,
and in none of 25 with SIGCONT first, which is now the order.

## Counting CPU seconds

The run of 40 minutes spent 1,254 s on the builds, the lint and the simulator, and then 1,152 s on the real-time tests. The first phase was bound by the CPUs, with a tail of single tests of up to 678 s.
The second reserved all CPUs, but release and ASan ended after 743 and 563 s, and most tests wait for timers.

| Part | CPU seconds | Source |
|---|---|---|
| The simulator in release | 1,360 | Sum of the tests' durations |
| The same under ASan | 11,500 | Two tests took 8 to 9 times as long as in release |
| clang-tidy on 113 unity files, and on 603 single files | 3,000 and 3,600 | From one and two files |
| Three builds with an empty cache | 4,300 | Estimate |
| The real-time tests | 14,000 | Estimate. The scale test under TSan uses 2.7 CPUs. |

That is 20 minutes on 32 CPUs with perfect packing, so only overlapping the phases can come near the goal.

| Option | Result |
|---|---|
| The simulator and the lint run with `SCHED_IDLE` beside the real-time tests | Adopted, although it was rejected twice above. Those failures came from sharing CPUs at equal priority. TSan's timed tests have the least slack, and keep eight CPUs to themselves, which costs about 95 s. |
| `SwitchCrashTest` computes the status only after callbacks of the control thread, instead of after every event | 230 to 85 s in release, with the same crash points |
| The longest simulator tests start first, and one is split by its cases | The longest takes 26 instead of 46 s in release. |
| ASan records two frames of each allocation in the simulator | 5.6 to 4.9 s for one test. A planted leak is still reported. |
| A tagged field's header is moved with `memmove` instead of `std::rotate` | That call was 4% of a random run. The rest of the profile is flat: 9% block copies, 8% allocation, and no other function above 4%. |
| ASan at `-O2` | 18.7 against 19.4 s for three seeds, and a 7% longer build. Rejected. |
| A smaller quarantine, or no check of use after return | 14% and 21% faster, but they check less. Rejected. |
| Precompiled headers for the lint of single files | 5.7 to 4.0 s and 6.2 to 5.1 s. Not worth choosing a header for each file. |
| Huge pages, mimalloc or delayed template parsing for clang-tidy; huge pages for the simulator | At most 8% |

**The whole run has not been timed after these changes. The estimate is 19 to 22 minutes.** If a test fails only beside the idle-priority work, run `run_simulator_and_lint` before the real-time tests again.

## The first whole run

With a warm compiler cache and eight jobs of a sweep beside it, the builds took 191 s. TSan's timed tests then took 1,181 s, and the ASan simulator 1,298 s. The lint follows that and takes about 150 s. **The aim of 20 minutes is missed.**

## Intermittent failures

An independent test by a model traced the failures of 5.0.0's run. Two were bugs of the product: [the scrub](bugs/scrub-skipped-blocks-in-the-overlay.md) and [a helper's socket](bugs/false-end-of-a-helper-socket.md).

| Cause | Change |
|---|---|
| A merge could empty the checksum log after a test's last write (4 of 26 runs under TSan) | The test writes again, at most three times, and makes every comparison each time. |
| All groups shared one disk. With stalls of 1.5 s in `fsync`, 12 of 460 tests failed, and with 20 ms for each, a disk of 100 ms was no outlier. | The clusters are on tmpfs. The disk server's own tests stay on a disk. |
| A small `/dev/shm` silently selected the disk | The tests refuse to start. |
| `empty_cache()` returned during the replay's writes, and while a member caught up | It waits for both. |
| `find_free_port()` released an ephemeral port before its use | It locks a port below that range. |
| The run's last lines named only the groups | They name each test and its first error. |

Longer leases and absence timeouts for the tests without faults were not adopted. Only the disk had exceeded them, and they passed with 40% of each CPU taken in bursts of up to 300 ms.
