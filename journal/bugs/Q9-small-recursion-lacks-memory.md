# Q9. A recursive UNION of three rows fails because of other statements
Status: open
Found by: an independent tester (a model), while comparing SQL with PostgreSQL
Test: `AdmissionTest.aRecursionOfThreeRowsFindsMemoryBesideCursors`

**How it showed.** Beside 26 or more open cursors it failed with 53200, for want of 1 MB. `UNION ALL` worked.

**Cause.** `RecursionOperator.keep` has no minimum, so it is refused once the pool is four fifths full.

**A fix would** reserve with `Spilling.require`, as the other operators do. None has been tried.
