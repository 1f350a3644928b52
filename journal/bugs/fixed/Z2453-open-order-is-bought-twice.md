# Z2453. With a deadline, rows in an open order are bought twice
Status: fixed
Found by: an independent tester (a model), on stored answers and deadlines
Test: `DeadlinesTest.rowsInAnOpenOrderAreBoughtOnlyInBatches`

A job asked about an unordered `string_agg` of 1,000 groups. It bought 1,000 answers in batches and 1,000 live, since the pass that listed the calls and the pass that wrote rows joined the texts in different orders.
Sending such jobs live would have doubled the price of every `DISTINCT ON`. `SameRowsForBatches` settles the ties instead, as [joins with recall](Z2655-recall-over-ties.md) do. That costs those jobs a sort by origin.

No tester has tried to break the fix yet.
