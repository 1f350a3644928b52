# Z537. Sorting labels puts them out of step with another subquery's list
Status: open
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.soDoThoseOfAnotherSubqueryOnTheSameTable`; for the open part, `PromptsTest.soDoThoseBesideComputedLabels`

With `ARRAY(SELECT n FROM l)` as the labels, `ids[array_position(...)]` into `ARRAY(SELECT id FROM l)` gave another label's id, every time. [M1](M1-sorted-labels-tear-lists.md)'s fix kept lists in step only within one aggregate.

**Fix.** Lists that the query can pair, and whose aggregates read the same table through nothing but filters, now all take the order of the labels' column (`TableLists`). The five new cases, with those of Z534, failed before.

**Rejected.** Leaving the labels unsorted would help only for a table of one file, and would pay again in each run.

**Cost.** If two such lists both feed questions, one changes its order, and those answers are bought again.

**Open.** Labels that are computed, and lists from a join, a view, a `WITH` query or files. A computed label could fail on the rows of the other subquery.
