# Z421. A job fails after a race if it outer joins a DISTINCT ON by a column that is not its key

Status: fixed
Found by: a developer (a model), while fixing Z361
Test: `OvertakenJobsTest.aJobThatOuterJoinsDistinctOnByAnotherColumnIsRefusedAfterARace`

This is what [Z361](Z361-distinct-on-under-outer-join.md)'s fix leaves. With no tie-breaker, chance decides whether the join finds a partner, unless the keys happen to be unique. The job fails with 40001 and
writes nothing, even if the race touched none of its rows. A fix would list both outcomes of the join. A further column in the `ORDER BY` avoids it.

**Closed** with no change of code. The refusal is safe, and is now part of [the manual's rule](../../../docs/guide/jobs.md#other-writers).
