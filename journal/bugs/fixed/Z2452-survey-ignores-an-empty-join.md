# Z2452. With a deadline, a join to no rows buys the whole table
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DeadlinesTest.aJoinToNoRowsSendsNoBatch`, `GeneratedDeadlinesTest`

A survey is the plan cut off at the call, so it lacked the join that would stop the calls.

Before each round, `NeededSurveys` walks down the plan. At a join that would drop the round's rows if its other side were empty, it runs that side to its first row. A side with calls is run whole, and only once its own rounds have ended. Surveys that no path reaches are left out. Rounds keep their keys, so unfinished jobs find their orders. If the side has rows after all when the job runs, the calls are bought live.

The generator first had `(SELECT count(*) ...) > 0`, with which two seeds made 1 and 7 more calls under a deadline. Their totals show that the count stopped its calls early, as an `EXISTS` does, which varies with timing. It now has a sum. The other 119 of 120 seeds passed in one run.

**Cost.** Each such side is read once more. The first test was an expected failure before. The finder's script passes. What is left is [Z3524](../Z3524-calls-race-an-empty-join.md). No tester has tried this.
