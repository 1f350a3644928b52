# K21. A row that a model predicate rejects fails the statement
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aRowThatAModelRejectsRaisesNoError`; the fixed part: `MovedCallsTest.aResultIsNotComputedForARowThatAModelRejects`, `MovedCallsTest.aSortKeyStillFailsForARowThatAModelAccepts`

`SELECT to_date(day, ...) WHERE ai_filter(day, 'Is it a date?')` failed on a rejected row. So did sort and join keys, set-returning functions, scalar subqueries and
assignments. It was found a second time as M6. Model predicates are tested last, and a value waited for them only if it was on `Terms.needsItsGuard`'s short list.

**Fixed.** A value that goes only to the result, or to the rows that are written, now waits unless it cannot fail.

A key of `ORDER BY ... LIMIT` that divides or parses text no longer fails either. Rows whose key fails are sorted first, and raise their error if the model accepts them. Making a set-returning function wait for the predicate caused [Z290](fixed/Z290-cast-in-a-function-asks-about-every-row.md), and was undone.

**Open.** A join's key, a subquery, a set-returning function, and sort keys that fail in other ways, as `to_date` does. Testing the predicate early on the rows whose key fails would
put a second call node into every plan with a computed key, and so rule out a learned proxy there.

0.4.0 gave what is open here as a limit of the promises. That was no fix, and it is an open bug again.
