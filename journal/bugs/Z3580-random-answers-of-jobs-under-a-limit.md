# Z3580. In a job or a materialized view, a LIMIT stops few calls beside a random answer
Status: open
Found by: its author (a model), while fixing Z410
Test: `MovedCallsTest.aViewsLimitStopsRandomAnswersThatAJoinHolds`; the fixed part: `MovedCallsTest.aJobsLimitStopsRandomAnswersThatAJoinHolds`

The remainder of [M8](M8-more-limits-that-stop-nothing.md). Such a statement never listed its [candidates first](../candidates-first.md). It finds the random answers that it has paid for by its plan's call sites and pieces,
so a new plan would make an unfinished job, or a view, buy them again. The rows are right.

**Fixed.** A job that 0.5.0 starts has a seed, which tells it from older ones, and takes the new form at that form's cost. `Pipeline.keepsPlan` holds the others to their plans.

**Open.** Materialized views, and jobs that 0.4.0 started. A view keys its answers across refreshes, and candidates only across runs. No fix was tried.
