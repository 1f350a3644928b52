# Z3580. In a job or a materialized view, a LIMIT stops few calls beside a random answer
Status: fixed
Found by: its author (a model), while fixing Z410
Test: `MovedCallsTest.aViewsLimitStopsRandomAnswersThatAJoinHolds`, `MovedCallsTest.aJobsLimitStopsRandomAnswersThatAJoinHolds`

The remainder of [M8](M8-more-limits-that-stop-nothing.md). Such a statement never listed its [candidates first](../../candidates-first.md). It finds the random answers that it has paid for by its plan's call sites and pieces,
so a new plan would make an unfinished job, or a view, buy them again. The rows are right.

**Fixed in 0.5.0.** A job that 0.5.0 starts has a seed, which tells it from older ones, and takes the new form at that form's cost. `Pipeline.keepsPlan` held the others to their plans.

**Left then.** Materialized views, and jobs that 0.4.0 started. A view keys its answers across refreshes, and candidates only across runs. No fix was tried.

**Fix.** With [one key for all random answers](../../one-key-for-random-answers.md), both forms of a plan have the same keys. An older view lists no candidates while it looks for its earlier keys, which a refresh under `model_cache = 'off'` ends.
