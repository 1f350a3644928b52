# Q9. A recursive UNION of three rows fails because of other statements
Status: fixed
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `AdmissionTest.aRecursionOfThreeRowsFindsMemoryBesideCursors`

**How it showed.** Beside 26 or more open cursors it failed with 53200, for want of 1 MB. `UNION ALL` worked.

**Cause.** `RecursionOperator.keep` has no minimum, so it is refused once the pool is four fifths full.

**Before the fix** the test failed with "the rows that a recursive UNION has seen needs 1 MB".

**Fix.** It reserves with `Spilling.require`, as the other operators do, so its first 16 MB are never refused. That costs nothing.
