# Z3580. In a job or a materialized view, a LIMIT stops few calls beside a random answer
Status: open
Found by: its author (a model), while fixing Z410
Test: `MovedCallsTest.aJobsLimitStopsRandomAnswersThatAJoinHolds`

The remainder of [M8](M8-more-limits-that-stop-nothing.md). Such a statement never lists its [candidates first](../candidates-first.md). It finds the random answers that it has paid for by its plan's call sites and pieces,
so a new plan would make an unfinished job, or a view, buy them again. The rows are right.

**A fix would** record in each new job and view that it may take the new form. None was tried.
