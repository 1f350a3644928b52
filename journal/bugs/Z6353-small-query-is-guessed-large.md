# Z6353. A lost worker fails a small query
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `LastReportsTest.soIsOneWhoseCallsThePlannerHasOverestimated`

A lost worker fails a small query with 40001 if the planner overestimates what its filter keeps. Run it again.

**Cause.** Rows are held for a replay only if the planner's guess of the calls is small.

No fix has been tried.
