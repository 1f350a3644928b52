# Z2452. With a deadline, a join to no rows buys the whole table
Status: open
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DeadlinesTest.aJoinToNoRowsSendsNoBatch`

A survey is the plan cut off at the call, so it lacks the join that would stop the calls. It would have to keep that join's other side, across fragments. No fix was tried.
