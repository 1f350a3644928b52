# Z144. After one killed worker, a job commits without some of its rows
Status: fixed
Found by: an independent tester (a model), comparing SQL with PostgreSQL
Test: `MovedCallsTest.anAnswerThatASubqueryUsesIsComputedOnce`

**How it showed.** A lateral subquery looked up each ticket's label. After a worker was killed, the job wrote 15,919 of 16,000 rows. `CLEAR MODEL CACHE` beside such a
statement lost rows in the same way.

**Cause.** `DomainJoin` ran the outer side twice, call included, and joined the two runs on the answer. Where the outcome had been lost in between and the model then said something
else, the row found no partner. The plans of the test had two call nodes each.

**Fix.** If the outer values are answers, or are made of them, the outer rows are now computed once, with those answers, and shared. Doing so for a mere model predicate too
caused [Z292](Z292-cast-in-a-subquery-asks-about-every-row.md), so a predicate is shared only [where that is free](Z382-predicate-runs-twice-under-a-subquery.md).

**Cost.** Those rows are held in memory or on disk for their second reader.
