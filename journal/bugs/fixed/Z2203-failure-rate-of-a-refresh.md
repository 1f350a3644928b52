# Z2203. A refresh takes the view's rows for its answers
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline
Test: `RefreshByRowsTest.aRefreshJudgesItsFailuresAsItsQueryDoes`

Under a limit of 1%, one refresh committed 50 failures of 100 answers, and another failed for 1 of 2,002. The answers behind the kept rows
were taken to be those rows times the call sites. A `CASE`, a NULL text, a model predicate or a join makes that wrong in either direction.

A refresh's state now has bounds on the true count (`AnswerCount`). A full refresh sets both. A later one adds its answers, and lowers the
least by all that the removed rows could have had. It fails if even the most is too few, and commits if even the least is enough. In between it runs the whole
query, on stored answers, which gives the exact verdict and count. An earlier release's state has no count, so its first refresh with failures under a limit does that once.

A count for each first file, as the report proposed, does not say how many answers a deleted row had. An exact count would need one for each source row, rejected ones included.

An independent tester (a model) then tried a few statements, and found no fault.
