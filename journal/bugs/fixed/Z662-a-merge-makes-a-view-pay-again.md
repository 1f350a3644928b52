# Z662. An automatic merge makes a view with calls on groups pay again
Status: fixed
Found by: an independent tester (a model), on automatic merges
Test: `AutoOptimizeTest.filesAreMergedWhereThatCostsNoWriterJobOrViewAnything`

`ViewReuse` looked for calls in a query's relations, and not in its select list. So the table under `SELECT k, ai_summarize(string_agg(s, ',')) ... GROUP BY k` was merged, and at temperature 1 the next refresh bought new answers for all three groups.

Calls in the select list are now judged as the others are.
