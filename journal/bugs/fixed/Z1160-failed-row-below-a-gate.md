# Z1160. A refused row just after the LIMIT fails a query whose EXISTS takes its answer
Status: fixed
Found by: its author (a model), while fixing Z364
Test: `MovedCallsTest.aFailedRowJustAfterTheLimitDoesNoHarmBelowAGate`, `MovedCallsTest.aFailedRowJustAfterTheLimitDoesNoHarmToAStream`

A gate asks the calls below it for more groups than its LIMIT lacks, and does not pass on a `PendingFailure` as the other operators do since [Z364](Z364-failed-row-just-after-the-limit.md).
So a failure in one of those spare groups fails the statement with 38000. So does one below a join that has spilled, or below an inner LIMIT; that last case was read, not run.

**Fix.** With [candidates first](../../candidates-first.md), a failure belongs to its row's trial, and is raised only when that is the next one wanted. That mends the first test, which had failed.

Plans that stream keep the side channel. A gate now ends its open group by the failed row's keys, a spilled join finishes its round, an inner LIMIT passes the row on, and the driver waits for every operator that still awaits answers.
A hidden error column would replace that channel, and was not built. The second test was not run before the fix, the spilled join has none, and no tester has tried either.
