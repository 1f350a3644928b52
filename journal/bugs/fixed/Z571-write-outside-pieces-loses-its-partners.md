# Z571. After two idle workers are lost, a subquery outside a job finds nothing for some rows
Status: fixed
Found by: an independent tester (a model), on the fix of Z382
Test: `CopiedCallsTest.bothRunsAgreeThoughTwoWorkersWithNoTaskLeave`, `ReplacedAnswersTest.aQueryThatHasLostAHomeIsStoppedBeforeItGetsOtherOutcomes`

A `CREATE TABLE AS` with a model predicate and a counting subquery committed 0 for 3 in three runs of four. Two of four workers, which had none of its tasks, were killed and wiped before their answers were uploaded. With one lost, five runs were right.

It is what [Z382](Z382-predicate-runs-twice-under-a-subquery.md) leaves: the predicate runs twice, and such a statement runs again only if it loses a task. The first test shows the fault without real processes, and the second the two runs in the plan. The planner's fixes that failed are in that entry.

**Fix.** [The table of outcomes](../../one-outcome-for-a-statement.md) knows which workers have outcomes of the statement. Asking again in a shard whose home is lost now counts as losing a task.
