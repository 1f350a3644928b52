# K22. Failed rows are counted once for each copy of the plan
Status: fixed
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `CopiedFailuresTest.rowsThatTwoCopiesReadAreFoundAcrossTasks`, `MovedCallsTest.aFailedTextCountsInTheReaderThatHadMostOfItsRows`, `MovedCallsTest.aFailedRowIsCountedOnceThoughASubqueryUsesItsAnswer`, `MovedCallsTest.aFailedRowIsCountedOnceBesideAnotherCallOfItsFunction`

**How it showed.** 10 of 100 rows failed. When a subquery used the answers, or a WITH query was read twice, the notice said "20 model calls failed and gave NULL".

**Cause.** The planner copies the outer rows with their call, and `CallOperator` counted in each copy.

**Fix.** `MarkCopiedCalls` finds the call sites whose arguments differ only by copied variables. Their tasks report a hash of each failed text with its rows, and `Tally` counts a text's rows in the copy that had most.

Counting in one copy only, as the report suggests, would miss failures: two readers of a WITH query can take different rows, and that count is right today.

`max_model_failure_rate` is unchanged. It divides failures by answers, and both count in each copy.

The first version also took a call that is written in each of two readers of a WITH query for one, and a tester saw 20 NULLs counted as 10. The second marked sites only if the statement had just one call of their function,
so the test with two counted 20 for 10. The binder now numbers each distinct call, and the number stays with it through the planner's rewrites. It takes no part in equality, so no plan changes.

**Many texts.** A task reported 4,096 distinct failed texts, and further ones counted in each copy. `CopiedFailures` now halves a sample of them by their hashes, and scales the share that is repeated.
That is exact at any size for copies that read the same rows or no common text. Otherwise it is an estimate, within 2,000 of 60,000 shared rows in the test.

**Defined, and not changed.** Rows with equal texts that two readers divide between them count as the larger part: 8 for 10 NULLs in the test. The manual now gives that as the column's meaning. The alternatives were worse:

| count | fault |
|---|---|
| Rows, by an id | The id would have to be carried through joins and groups |
| Distinct failed inputs, at the homes of the table of outcomes | 1,000 equal rows under a subquery would count 1, where today's 1,000 is right. Homes also miss the failures that askers decide, and count the chunks of a long text |
| The rows of the copy that met a text first | It differs from run to run |
