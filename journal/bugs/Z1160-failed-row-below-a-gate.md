# Z1160. A refused row just after the LIMIT fails a query whose EXISTS takes its answer
Status: open
Found by: its author (a model), while fixing Z364
Test: `MovedCallsTest.aFailedRowJustAfterTheLimitDoesNoHarmBelowAGate`

A gate asks the calls below it for more groups than its LIMIT lacks, and does not pass on a `PendingFailure` as the other operators do since [Z364](Z364-failed-row-just-after-the-limit.md).
So a failure in one of those spare groups fails the statement with 38000. So does one below a join that has spilled, or below an inner LIMIT; that last case was read, not run.

**A fix would** have the gate end its open group by the failed row's keys, and hold the failure as that of its next group.
