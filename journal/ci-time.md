# Halving CI

`.ci/run` took 32 to 34 minutes on 32 cores, and every change waited for it. With 18 classes at a time it took **13 minutes 30 seconds**, in one run on an otherwise idle machine. That [proved too many](#eighteen-at-a-time-is-too-many). Eight at a time took 24.4 minutes, and now each class [takes cores by its kind](#cores-by-kind).
No test was dropped, and no test's limits, workload or seed changed.

## The problem

Maven starts a module's tests only after those of the modules that it builds on. So the acceptance tests waited for all the others, and then ran seven classes at a time.
The release check came last, alone. The first module that failed hid the results of those above it.

A first run gave each acceptance class a JVM of its own, and sampled the CPU time of its processes. Even the shortest class with a cluster took 41 s of CPU.
Starting one coordinator and two workers took 30 s of CPU before the first statement. So there were two costs: idle cores, and JVMs that load and compile the same classes again.

## One queue

`testing/runner` runs every test class, the linters and the release check from one queue, the longest first. Maven only builds, once and without the linters, in about 45 s.
The linters compile in another folder beside the tests.

| In the run of 13.5 minutes | Parts | Sum of their times | CPU time |
|---|---|---|---|
| Acceptance classes | 156 | 10,356 s | 15,892 s |
| Other test classes | 319 | 2,908 s | 4,287 s |
| Spotless, Error Prone and NullAway | 1 | 236 s | 387 s |
| The release check | 1 | 185 s | 307 s |
| Making the class archive | 1 | 50 s | 57 s |

The queue was not timed without the changes below. The cores were about 80% busy over the whole run, and the longest class, `ManualTest`, took 471 s. So more classes at a time would gain little, and the next gain must come from less CPU time.

These options were not built:

- **Two runs of Maven side by side,** one for the acceptance tests. The other modules would still wait for each other, and neither run could use the cores that the other leaves idle.
- **Compiling once with the linters.** They take about three minutes on two cores, since the modules form a chain. Every test would wait for that.

The runner must not lose a test. For the 293 classes that both had run, it and Surefire counted the same 4,858 tests and the same skips. `ScheduleReportTest` checks that a failed set-up,
a failed clean-up, a JVM that exits early and a failed check each fail the run. Surefire stays configured for IDEs and plain Maven.

Each part runs in a session of its own. Where Linux groups processes by session, a class with many busy threads then cannot starve one that has a deadline. That is a precaution, and was not measured.

## Eighteen at a time is too many

A later run at 18 met a host that took up to 12% of the virtual machine's time. The load was about 90 on 32 cores, long classes took twice as long, and four tests that had passed before failed:

| Test | How |
|---|---|
| `RecallJoinTest`, whose workers die | The query stopped waiting before the new workers were up |
| `DeadlinesTest`, a job that is dropped | Its batches were not created within 10 s |
| `DialectTest` | A recursion of 100,000 rounds, on the quick compiler, passed its time limit |
| `RealServersTest.jetty` | [Z5273](bugs/fixed/Z5273-jetty-counts-its-own-resets.md): 4,013 arrivals |

The cores had looked only 80% busy, but the longest classes are also those with deadlines, and they all start together. No test's limit was changed. The default became a class for every four cores, close to the seven of the
earlier arrangement, and `DialectTest` has both compilers again. That took 24.4 minutes, with most cores idle.

## Cores by kind

All four are acceptance tests in `full-compiler.txt`, which lists those of speed, faults and memory. Such classes are a quarter of the summed times. They now take four cores each and run first, so eight at a time as before.
Every other class takes two. That took **16 minutes 37 seconds** at f4751256, for 8,017 tests. The one earlier run took 21 minutes, with tests that hung until their time limits.

## Eight cores

On eight cores a run took 85 minutes of the 90 that are allowed, beside some other work. Its parts used 21,800 s of CPU, which is 45 minutes of all the cores. Each part had been given about twice the cores that it used.

Each now gets its measured CPU time over its duration, at least 0.75 cores, and its peak of memory. A class that tests a rate or a deadline gets 1.5 times that, from two to four cores.
Its margin no longer lies only in idle cores: its session has three times another's weight in the kernel's scheduler, so its peaks slow its neighbours instead. The weight's own effect was not measured.
Parts start strictly in order. Letting small ones overtake would fill the last core, but would leave the largest to the end. That was not tried.

The first run with this packing was split over two queues, of six cores and two, while other tests kept two or three cores busy. All 558 parts passed, in 59 minutes.
Alone on the machine, at c324405b, `.ci/run` took 45.4 minutes for 564 parts, with 16,886 s of CPU. Eleven tests failed there, for three causes in new code, and none for lack of time.
That is less CPU than the first measurement for more tests, so a part of the gain is the machine's.

Nothing was done to cut the CPU time of a part or of a node's start.

## Compiling only what changed

A run of one class cleaned and built everything, for 57 s of CPU. Maven's own incremental mode compiles a changed module whole, and then all that depend on it, so it was not tried.
`IncrementalBuild` compiles the changed files, and compares their classes without code and private members. Only where those differ does it compile their users.

| Before a test of a few milliseconds ends | Seconds |
|---|--:|
| Maven's clean build | 37 |
| Nothing has changed | 2 |
| A private method is added in `storage/store` | 3 |
| That method becomes public | 4 |

These are single runs. A user is found both in class files, which alone show an inferred type, and in sources, which alone show an import or a name that a new class shadows.
`IncrementalBuildTest` compares the jars with a clean build after each of 40 seeded edits. A run of all the tests still builds from nothing, so CI does not depend on this.

## Tests that had been eased

- `JobEndingsTest` has its limit of 10 s back. The whole class took 8 s on the busy machine, so the two minutes hid nothing that could be found.
- `JobAlarmsTest` repeated a wake-up until it worked. By reading, the single one could come while a cancelled run's thread still lived, and a new run waits for that. A real coordinator looks again every 300 ms, and the test's does not. The test now waits for that thread, and wakes it once.
- Z2021's four tests accepted any failed assertion. They now fail on wrong rows, and excuse only what was bought and when.
- `AnswerStoreTest` once timed out as it waited for a merge. By reading, a merge could start during a writer's first round, without that round's segment, which then stayed alone for ten minutes. Merges now wait for the round's commit. The race was not reproduced.
- A restored job of `Format4UpgradeTest` once sent two probes where one is expected, on an overloaded machine. A slow probe is sent again by design, and by reading this one may be its worker's first request. The test now makes another call first, and its assertion is unchanged.
- `bench faults --defaults` leaves the result cache on and `share_answers` unset. With seed 7001, two workers and two coordinators, it found no violation. The tests' clusters still run without that cache, since they repeat a query in order to run it.

## Cheaper JVMs

These are seconds of CPU, from single runs on a busy machine.

| | Starting three nodes | `OnlyNewTest` |
|---|---|---|
| Before | 30 | 77 |
| Only the quick compiler (`-XX:TieredStopAtLevel=1`) | 20 | 47 |
| Only an archive of loaded classes (CDS) | 20 | 64 |
| **Both** | 12 | 42 |
| Both, and compiling after 5 times as many calls | 11 | 43 |
| Both, and compiling after 20 times as many calls | | 49 |
| Both, after 5 times as many calls, and with less inlining | | 44 |

On 64 acceptance classes, the two changes together cut the CPU time from 8,489 s to 5,059 s. The archive is made at the start of each full run, from the classes that one short session loads.
The first 17 parts do not wait for it.

**Wrong guesses.** The quick compiler's own thread was then the largest cost, at 21%, so compiling less looked promising. The last three rows show that it gained nothing.
And the quick compiler is not always cheaper. `RecallJoinTest` took 626 s with it and 265 s with both compilers, probably because only the optimizing one turns the Vector API into vector instructions.
`OutsideInputsTest` took 965 s and 669 s. `RandomCallsTest` took about the same either way. `testing/runner/full-compiler.txt` keeps both compilers for such classes, and for those that test speed, memory or faults under load.

## Clusters are not shared

The design review proposed one cluster for many classes. With both changes above, starting a cluster costs about 12 s of CPU. Sharing it among a hundred classes would save
some 1,200 s of 21,000, or under a minute, and somewhat more by keeping nodes warm. But those classes define the same gateways, models and users, and change system settings. Each would need an edit, and one
class's leftovers could fail another. It was not tried.

## `@KnownBug` names its failure

Any exception used to satisfy the mark, so a test whose set-up had rotted still passed for its bug's. The mark now requires a regular expression that the failure must match. Each was written from a failure that was seen,
with one exception. The four short-deadline tests of [Z2021](bugs/Z2021-slow-worker-spoils-a-deadline.md) did not fail in those runs, and lateness can break any of their assertions, so they accept any failed assertion.
